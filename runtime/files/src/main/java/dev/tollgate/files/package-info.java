/** Finds a file's other names, for the relay and Spark's extension. */
package dev.tollgate.files;
