package dev.tollgate.replica.raft;

import dev.tollgate.transport.RecentMedian;

/**
 * How long entries have lately waited for this replica's disk. It looks at the log and does not time the syncs, so it
 * also sees one that never ends. It counts in its own steps, so a pause of the process is not laid to the disk.
 */
final class SyncDelay {
    static final long STEP_MS = 20;

    /** Three seconds of steps. */
    private static final int WINDOW_STEPS = 150;

    /** Where the log ended at each of the last steps. */
    private final long[] ends = new long[WINDOW_STEPS];

    private final RecentMedian waitsMs = new RecentMedian(WINDOW_STEPS);
    private int next;

    /** Returns the milliseconds until the next step. */
    long step(long lastIndex, long syncedIndex) {
        int unsynced = 0;
        for (int i = 0; i < ends.length && lastIndex > syncedIndex; i++) {
            unsynced += ends[i] > Math.max(0, syncedIndex) ? 1 : 0;
        }
        waitsMs.add(unsynced * STEP_MS);
        ends[next] = lastIndex;
        next = (next + 1) % ends.length;
        return STEP_MS;
    }

    long millis() {
        return waitsMs.get();
    }
}
