package dev.tollgate.replica.raft.health;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Works out how long this replica waits for its disk and for a processor, from frequent samples. It looks at the log and
 * does not time the syncs, so it also sees one that never ends. It has no clock, thread or I/O.
 */
final class Delays {
    static final long STEP_MS = 20;

    private static final int MOST_ARRIVALS = 1000;

    /** The log was first seen to reach that index then. */
    private record Arrival(long index, long atMs) {}

    private final Queue<Arrival> unsynced = new ArrayDeque<>();
    private long seenIndex = -1;

    /** Counted in steps, so that a pause of the process is not laid to the disk. */
    private long nowMs;

    private long lastSyncMs;
    private long lateSumMs;
    private int wakes;
    private double lateMs;

    /** Call it after each sleep of {@link #STEP_MS}, with the time that the sleep really took. */
    synchronized void sample(long sleptMs, long lastIndex, long syncedIndex) {
        lateSumMs += Math.max(0, sleptMs - STEP_MS);
        wakes++;
        nowMs += STEP_MS;
        if (lastIndex != seenIndex && unsynced.size() < MOST_ARRIVALS) {
            seenIndex = lastIndex;
            unsynced.add(new Arrival(lastIndex, nowMs));
        }
        long longestMs = -1;
        // A new leader may have cut an entry off.
        while (!unsynced.isEmpty() && syncedIndex >= Math.min(unsynced.element().index, lastIndex)) {
            longestMs = Math.max(longestMs, nowMs - unsynced.remove().atMs);
        }
        if (longestMs >= 0) {
            lastSyncMs = longestMs;
        }
    }

    /** An idle disk keeps its last figure, since having nothing to write does not make it well. */
    synchronized long syncMs() {
        return Math.max(lastSyncMs, unsynced.isEmpty() ? 0 : nowMs - unsynced.element().atMs);
    }

    /** The mean since the last call, or the same again if there has been no sample. */
    synchronized double takeLateMs() {
        if (wakes > 0) {
            lateMs = (double) lateSumMs / wakes;
            lateSumMs = 0;
            wakes = 0;
        }
        return lateMs;
    }
}
