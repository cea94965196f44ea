/** Keeps rows between a plan's fragments, in Spark's own partitions and order, however many tasks compute them. */
package dev.tollgate.spark.rows;
