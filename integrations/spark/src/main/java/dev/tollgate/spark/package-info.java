/** Runs Spark SQL where Tollgate places it. {@link dev.tollgate.spark.PlanRule} puts a query's plan inside a {@link dev.tollgate.spark.run.PlacedExec}. */
package dev.tollgate.spark;
