/** Turns an engine's query log, as Trino's events or as CSV, into a trace. */
package dev.tollgate.analysis.querylog;
