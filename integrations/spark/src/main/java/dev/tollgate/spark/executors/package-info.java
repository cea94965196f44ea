/** Knows each site's executors, and holds tasks to a site and its cores. */
package dev.tollgate.spark.executors;
