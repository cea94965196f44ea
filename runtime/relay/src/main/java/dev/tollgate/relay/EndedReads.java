package dev.tollgate.relay;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The reads of all queries that have lately ended at this relay. A reader that reads ahead has any number of them in its buffers
 * when a connection breaks, so only memory bounds how many are kept. Any thread may use it.
 */
final class EndedReads {
    static final int HEAP_BYTES_PER_READ = 384;

    /** Each request searches these, and no more reads can be open at one relay. */
    private static final int MOST_OF_ONE_FILE = 2048;

    /** A file as one query reads it. */
    record Key(long query, int nameHash) {}

    private final long mostKept;

    /** In both, the oldest comes first. */
    private final Map<RecentReads.Sent, Key> all = new LinkedHashMap<>();

    private final Map<Key, Deque<RecentReads.Sent>> byFile = new HashMap<>();
    private long queries;

    EndedReads(long heapBytes) {
        mostKept = heapBytes / HEAP_BYTES_PER_READ;
    }

    /** A number for the {@link Key}s of one more query. */
    synchronized long newQuery() {
        return queries++;
    }

    synchronized void add(Key file, RecentReads.Sent read) {
        all.put(read, file);
        Deque<RecentReads.Sent> ofFile = byFile.computeIfAbsent(file, absent -> new ArrayDeque<>(1));
        ofFile.addLast(read);
        if (ofFile.size() > MOST_OF_ONE_FILE) {
            forgetOldestOf(file);
        } else if (all.size() > mostKept) {
            forgetOldestOf(all.values().iterator().next());
        }
    }

    synchronized List<RecentReads.Sent> of(Key file) {
        Deque<RecentReads.Sent> ofFile = byFile.get(file);
        return ofFile == null ? List.of() : List.copyOf(ofFile);
    }

    private void forgetOldestOf(Key file) {
        byFile.computeIfPresent(file, (same, ofFile) -> {
            all.remove(ofFile.removeFirst());
            return ofFile.isEmpty() ? null : ofFile;
        });
    }
}
