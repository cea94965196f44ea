/** Holds the reads that no admitted plan makes, such as schema inference and RDDs of files, to their folders' rules. */
package dev.tollgate.spark.files;
