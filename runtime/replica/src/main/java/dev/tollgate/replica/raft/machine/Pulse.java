package dev.tollgate.replica.raft.machine;

/** How far the leader's thread has come, in turns begun and time computed, and how far the two that read the disk for it have. */
public record Pulse(long turns, long cpuNanos, Reads ofIndex, Reads ofRecords) {
    public record Reads(long ended, boolean anyIsUnderWay) {}
}
