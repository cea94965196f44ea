/** Sums of the history that a replica keeps, so that usage over any range is quick. */
package dev.tollgate.server.usage;
