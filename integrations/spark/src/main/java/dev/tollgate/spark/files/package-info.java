/** Holds what no admitted plan does, such as schema inference and the jobs of RDDs, to leases and to the folders' rules. */
package dev.tollgate.spark.files;
