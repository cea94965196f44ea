/** The most value that any scheduler could admit from a trace, even one that knew the whole trace in advance. */
package dev.tollgate.analysis.bound;
