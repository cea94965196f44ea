package dev.tollgate.replica.raft.machine;

/** How many turns the leader's thread has begun, and how long it has computed, in all. */
public record Pulse(long turns, long cpuNanos) {}
