/** Replays that measure the prices: against other policies, after a failover, and on stale figures. */
package dev.tollgate.benchmarks.prices;
