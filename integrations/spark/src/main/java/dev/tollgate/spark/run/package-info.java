/** Runs a plan under a lease. {@link dev.tollgate.spark.run.Statement} has it cut, {@link dev.tollgate.spark.run.Demand} makes Tollgate's query, and {@link dev.tollgate.spark.run.QueryRun} drives the rest. */
package dev.tollgate.spark.run;
