/** Runs a trace through the cluster's own decision code. */
package dev.tollgate.replay;
