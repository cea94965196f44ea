/**
 * Decides how a plan may be cut, and where its rows may go. It starts no job and asks Tollgate nothing. {@link
 * dev.tollgate.spark.plan.Steps} lists what is known to be safe, and {@link dev.tollgate.spark.plan.Cutter} applies it.
 */
package dev.tollgate.spark.plan;
