/** Learned sizes, which the Spark extension and the Trino router share. */
package dev.tollgate.sizing;
