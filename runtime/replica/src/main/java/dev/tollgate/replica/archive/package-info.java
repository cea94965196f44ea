/** Keeps a cell's history in an object store, and reads it back. */
package dev.tollgate.replica.archive;
