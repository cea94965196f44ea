package dev.tollgate.server.routing;

import org.jspecify.annotations.Nullable;

/**
 * IDs that this node has lately noted, in little memory whatever their number. It is a table of fingerprints in which a newer
 * ID takes an older one's place. So it may forget an ID, and must be used where that costs little. It mistakes one for
 * another only once in 500 million times. For the same reason, threads share it without a lock.
 */
final class RecentIds {
    private static final long KEPT_MS = 120_000;
    private static final int NEIGHBOURS = 8;

    private final int places;

    /** Null while nothing is being noted, so that such a node spends neither memory nor time on it. */
    private volatile int @Nullable [] fingerprints;

    private volatile long notedAtMs = Long.MIN_VALUE / 2;

    RecentIds(long bytes) {
        places = Math.toIntExact(bytes / Integer.BYTES);
    }

    void add(String id, long nowMs) {
        // Seldom written, since every thread reads it.
        if (nowMs - notedAtMs > KEPT_MS / 100) {
            notedAtMs = nowMs;
        }
        int[] table = fingerprints;
        if (table == null) {
            table = new int[places];
            fingerprints = table;
        }
        long hash = hash(id);
        table[placeOf(hash, table)] = (int) hash;
    }

    boolean contains(String id, long nowMs) {
        int[] table = fingerprints;
        if (table == null) {
            return false;
        } else if (nowMs - notedAtMs > KEPT_MS) {
            fingerprints = null;
            return false;
        }
        long hash = hash(id);
        return table[placeOf(hash, table)] == (int) hash;
    }

    /** Returns whether it was there. */
    boolean remove(String id) {
        int[] table = fingerprints;
        if (table == null) {
            return false;
        }
        long hash = hash(id);
        int place = placeOf(hash, table);
        if (table[place] != (int) hash) {
            return false;
        }
        table[place] = 0;
        return true;
    }

    /** Of a few neighbouring places, its own, or else a free one, or else the first. */
    private int placeOf(long hash, int[] table) {
        int first = (int) ((hash >>> 32) % places);
        int chosen = first;
        for (int step = NEIGHBOURS - 1; step >= 0; step--) {
            int place = first + step < places ? first + step : (first + step) % places;
            if (table[place] == (int) hash) {
                return place;
            }
            chosen = table[place] == 0 ? place : chosen;
        }
        return chosen;
    }

    /** {@link String#hashCode} has too few bits for a place and a fingerprint. */
    private static long hash(String id) {
        long hash = 0;
        for (int index = 0; index < id.length(); index++) {
            hash = (hash ^ id.charAt(index)) * 0x9E3779B97F4A7C15L;
            hash ^= hash >>> 29;
        }
        return hash;
    }
}
