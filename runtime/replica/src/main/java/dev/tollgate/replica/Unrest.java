package dev.tollgate.replica;

import java.util.HashMap;
import java.util.Map;

/** Tells from gaps in the other cells' news whether one of them is changing its leader, or has only just done so. */
final class Unrest {
    /** A leader sends news ten times a second. */
    private static final long GAP_MS = 300;

    /** Long enough for an election, and for the backlog that follows it. */
    static final long MEMORY_MS = 6000;

    private final Map<Integer, Long> heardAtMs = new HashMap<>();
    private long lastGapEndedAtMs = Long.MIN_VALUE / 2;

    synchronized void heard(int cell, long nowMs) {
        Long before = heardAtMs.put(cell, nowMs);
        if (before != null && nowMs - before > GAP_MS) {
            lastGapEndedAtMs = nowMs;
        }
    }

    /** A cell that stays silent is gone, and no reason to wait. */
    synchronized boolean calm(long nowMs) {
        return nowMs - lastGapEndedAtMs > MEMORY_MS
                && heardAtMs.values().stream().allMatch(atMs -> nowMs - atMs <= GAP_MS || nowMs - atMs > MEMORY_MS);
    }
}
