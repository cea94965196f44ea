package dev.tollgate.replica.store;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Keeps what the latest searches of the index's pages found, so that one thread can wait for the disk on behalf of another. A
 * run never changes, so nothing here goes stale.
 */
final class SearchCache {
    /** More than the requests about old IDs that a leader lets wait. They take about 4 MB. */
    private static final int MOST_SEARCHES = 30_000;

    private record Search(HistoryFile run, IdKey key) {}

    /** The least recently used comes first. */
    private final Map<Search, Long> states = new LinkedHashMap<>(16, 0.75f, true);

    synchronized boolean has(IdRun run, IdKey key) {
        return states.get(new Search(run.listed(), key)) != null;
    }

    /** Returns an {@link IdState}. No lock is held while the disk is read. */
    long get(IdRun run, IdKey key) throws IOException {
        return run.mayHave(key) ? search(run, key) : IdState.UNKNOWN;
    }

    private long search(IdRun run, IdKey key) throws IOException {
        Search search = new Search(run.listed(), key);
        Long known;
        synchronized (this) {
            known = states.get(search);
        }
        if (known != null) {
            return known;
        }
        long state = run.search(key);
        synchronized (this) {
            states.put(search, state);
            if (states.size() > MOST_SEARCHES) {
                states.remove(states.keySet().iterator().next());
            }
        }
        return state;
    }
}
