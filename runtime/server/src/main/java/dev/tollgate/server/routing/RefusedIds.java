package dev.tollgate.server.routing;

import org.jspecify.annotations.Nullable;

/**
 * The IDs that this node has lately answered with 429, so that it can tell their retries from new queries whatever the client.
 * It is a table of fingerprints in which a newer ID takes an older one's place. A retry that has lost its place passes for
 * new, which costs little, while a new query passes for a retry only once in 500 million times. For the same reason,
 * threads share it without a lock.
 */
final class RefusedIds {
    private static final long KEPT_MS = 120_000;
    private static final int NEIGHBOURS = 8;

    private final int places;

    /** Null while nothing is being refused, so that a node that keeps up spends neither memory nor time on it. */
    private volatile int @Nullable [] fingerprints;

    private volatile long refusedAtMs;

    RefusedIds(long bytes) {
        places = Math.toIntExact(bytes / Integer.BYTES);
    }

    void add(String id, long nowMs) {
        refusedAtMs = nowMs;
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
        } else if (nowMs - refusedAtMs > KEPT_MS) {
            fingerprints = null;
            return false;
        }
        long hash = hash(id);
        return table[placeOf(hash, table)] == (int) hash;
    }

    /** Of a few neighbouring places, its own or a free one, or else the first. */
    private int placeOf(long hash, int[] table) {
        int first = (int) ((hash >>> 32) % places);
        for (int step = 0; step < NEIGHBOURS; step++) {
            int place = (first + step) % places;
            if (table[place] == (int) hash || table[place] == 0) {
                return place;
            }
        }
        return first;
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
