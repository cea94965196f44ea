/** One self-contained page that compares policies on a trace with each other and with hindsight. */
package dev.tollgate.analysis.report;
