package dev.tollgate.spark.relay;

import java.io.IOException;
import java.io.Serializable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the splits that one task will read before its reader comes to them. Spark reads one file after another, and each
 * takes several round trips in a row. Here they all take those round trips together, within a bound on memory.
 */
final class ReadAhead {
    private static final Logger LOG = LoggerFactory.getLogger(ReadAhead.class);
    private static final int MOST_SPLITS_OPEN = 48;
    private static final long LEAST_AHEAD_BYTES = 4 << 20;
    private static final long MOST_AHEAD_BYTES = 64 << 20;

    /** All tasks together hold this part of the heap for the splits that they are in, and at most as much for later ones. */
    private static final int HEAP_DIVISOR = 16;

    private static final Map<Long, ReadAhead> BY_TASK = new ConcurrentHashMap<>();

    /** The part of a file that one of Spark's readers takes. */
    record Split(FileAddress address, long start, long length, ReadPattern pattern) implements Serializable {
        private Key key() {
            return new Key(address.folder(), address.name(), start);
        }
    }

    /** Each scan reads a folder as an input of its own, so two scans of one file have different keys. */
    private record Key(RelayClient folder, String name, long start) {}

    private static final class Entry {
        final Split split;

        /** Set once it is among the next to be read, and done once its data is planned. */
        @Nullable
        Future<SplitBytes> planning;

        @Nullable
        SplitBytes bytes;

        Entry(Split split) {
            this.split = split;
        }
    }

    /** In the order in which they will be read. */
    private final Map<Key, Entry> entries = new LinkedHashMap<>();

    private final Map<RelayClient, Split> reached = new HashMap<>();
    private final Map<String, Future<OpenFile>> filesByUrl = new HashMap<>();
    private final long aheadBytes;

    private ReadAhead() {
        Runtime runtime = Runtime.getRuntime();
        int tasks = SparkEnv.get().conf().getInt("spark.executor.cores", runtime.availableProcessors());
        aheadBytes =
                Math.max(LEAST_AHEAD_BYTES, Math.min(MOST_AHEAD_BYTES, runtime.maxMemory() / HEAP_DIVISOR / tasks));
    }

    /** It lasts as long as the context that first asks for it. */
    static ReadAhead of(TaskContext task) {
        ReadAhead known = BY_TASK.get(task.taskAttemptId());
        if (known != null) {
            return known;
        }
        ReadAhead own = new ReadAhead();
        BY_TASK.put(task.taskAttemptId(), own);
        task.addTaskCompletionListener((TaskCompletionListener) done -> {
            BY_TASK.remove(done.taskAttemptId());
            own.close();
        });
        return own;
    }

    /** The task keeps what it got, a failure too, so the file that it checks is the one that it reads. */
    synchronized Future<OpenFile> open(FileAddress address, int tailBytes) {
        return filesByUrl.computeIfAbsent(address.file().url(), url -> OpenFiles.open(address, tailBytes));
    }

    synchronized void expect(List<Split> splits) {
        splits.forEach(split -> entries.putIfAbsent(split.key(), new Entry(split)));
        proceed();
    }

    /** The reader has come to that split, and so has left its scan's earlier ones. Null if it was not expected. */
    @Nullable
    SplitBytes reach(FileAddress file, long start) throws IOException {
        Future<SplitBytes> planning;
        synchronized (this) {
            Entry entry = entries.get(new Key(file.folder(), file.name(), start));
            if (entry == null) {
                return null;
            }
            planning = begin(entry);
            Split left = reached.put(file.folder(), entry.split);
            if (left != null && !left.key().equals(entry.split.key())) {
                drop(List.of(left));
            }
        }
        return Requests.await(planning);
    }

    /** Their partition has ended. */
    synchronized void finish(List<Split> splits) {
        splits.forEach(split -> filesByUrl.remove(split.address.file().url()));
        drop(splits);
    }

    private void drop(List<Split> splits) {
        for (Split split : splits) {
            Entry entry = entries.remove(split.key());
            if (entry != null && entry.bytes != null) {
                entry.bytes.close();
            }
        }
        proceed();
    }

    private synchronized void close() {
        finish(entries.values().stream().map(entry -> entry.split).toList());
    }

    private void proceed() {
        List<Entry> next = entries.values().stream().limit(MOST_SPLITS_OPEN).toList();
        long room = aheadBytes
                - next.stream()
                        .mapToLong(entry -> entry.bytes == null ? 0 : entry.bytes.heldBytes())
                        .sum();
        // Pieces that are requested together share one request for their checksums.
        room = room < aheadBytes / 4 ? 0 : room;
        for (Entry entry : next) {
            var unused = begin(entry);
            if (entry.bytes != null && room > 0) {
                room -= entry.bytes.request(room);
            }
        }
    }

    private Future<SplitBytes> begin(Entry entry) {
        if (entry.planning == null) {
            Future<OpenFile> opening = open(entry.split.address, entry.split.pattern.tailBytes());
            entry.planning = Requests.THREADS.submit(() -> plan(entry, Requests.await(opening)));
        }
        return entry.planning;
    }

    private SplitBytes plan(Entry entry, OpenFile file) throws RelayFault {
        Split split = entry.split;
        SplitBytes bytes = new SplitBytes(file, aheadBytes);
        try {
            if (file.file.length() == split.address.listedLength()) {
                bytes.plan(split.pattern.data(bytes, Span.of(split.start, split.length)));
            }
        } catch (RelayFault fault) {
            throw fault;
        } catch (IOException | RuntimeException unreadable) {
            // It may be corrupt or encrypted. What follows from that is for Spark's own reader to say.
            LOG.info("Cannot read {} ahead: {}", split.address.name(), unreadable.toString());
        }
        synchronized (this) {
            entry.bytes = bytes;
            proceed();
        }
        return bytes;
    }
}
