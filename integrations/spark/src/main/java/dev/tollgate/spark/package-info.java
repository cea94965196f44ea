/**
 * Runs Spark SQL where Tollgate places it. {@link dev.tollgate.spark.PlanRule} puts a query's plan inside a {@link
 * dev.tollgate.spark.PlacedExec}. When that runs, {@link dev.tollgate.spark.Fragments} cuts the plan, {@link
 * dev.tollgate.spark.Demand} makes Tollgate's query, and {@link dev.tollgate.spark.QueryRun} drives the rest.
 */
package dev.tollgate.spark;
