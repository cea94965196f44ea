package dev.tollgate.replica.store;

import dev.tollgate.model.Event;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.function.CheckedRunnable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the events of RocksDB's tables into segments, in the background. The tables answer for them until the last is
 * copied, and each checkpoint keeps what is done, so a crash costs only the work since then.
 */
final class Migration implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
    private static final int EVENTS_AT_ONCE = 1000;
    private static final long RETRY_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** Segments are not compressed, so they can be larger than the tables. */
    private static final double ROOM_PER_TABLE_BYTE = 1.25;

    /** The lesser of these is left free, so that the migration does not make the cell refuse queries. */
    private static final double SHARE_LEFT_FREE = 0.2;

    private static final double BYTES_LEFT_FREE = 4e9;

    private final EventTables tables;
    private final Path tablesFolder;
    private final long lastSeq;
    private final SegmentStore segments;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(Threads.named("history-migration"));
    private final CountDownLatch closing = new CountDownLatch(1);

    Migration(EventTables tables, Path tablesFolder, long lastSeq, SegmentStore segments) {
        this.tables = tables;
        this.tablesFolder = tablesFolder;
        this.lastSeq = lastSeq;
        this.segments = segments;
    }

    void start(CheckedRunnable<IOException> onDone) {
        thread.execute(() -> run(onDone));
        thread.shutdown();
    }

    /** No failure here stops the replica: all of a cell's replicas would meet the same. */
    private void run(CheckedRunnable<IOException> onDone) {
        LOG.info("{} events of the history are to be migrated to segments.", eventsLeft());
        do {
            try {
                if (copyAll()) {
                    onDone.run();
                    LOG.info("The history is migrated. Its old tables are deleted within two checkpoints.");
                }
                return;
            } catch (IOException | RocksDBException | RuntimeException fault) {
                LOG.warn("The migration of the history is tried again in a minute: {}", fault.toString());
            }
        } while (rest(RETRY_NANOS));
    }

    long eventsLeft() {
        return lastSeq - segments.migratedSeq(lastSeq);
    }

    /** False if it was closed first. */
    private boolean copyAll() throws IOException, RocksDBException {
        long tableBytes = Folders.list(tablesFolder).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
        while (eventsLeft() > 0) {
            FileStore disk = Files.getFileStore(tablesFolder);
            double neededBytes = ROOM_PER_TABLE_BYTE * tableBytes * eventsLeft() / lastSeq
                    + Math.min(BYTES_LEFT_FREE, SHARE_LEFT_FREE * disk.getTotalSpace());
            if (disk.getUsableSpace() < neededBytes) {
                throw new IOException("it needs " + (long) (neededBytes / 1e6) + " MB free. Enlarge the disk.");
            }
            if (!copySegment()) {
                return false;
            }
        }
        return true;
    }

    private boolean copySegment() throws IOException, RocksDBException {
        SegmentWriter segment = segments.newSegment(segments.migratedSeq(lastSeq) + 1);
        try (segment) {
            IdTable ids = new IdTable();
            while (segment.lastSeq() < lastSeq && !segments.isFull(segment) && !ids.isFull()) {
                long start = System.nanoTime();
                copyPage(segment, ids);
                // It takes half of one core.
                if (!rest(System.nanoTime() - start)) {
                    return false;
                }
            }
            segments.addMigrated(segment, ids);
            return true;
        } catch (IOException | RocksDBException | RuntimeException fault) {
            Files.delete(segment.file());
            throw fault;
        }
    }

    private void copyPage(SegmentWriter segment, IdTable ids) throws IOException, RocksDBException {
        List<Event> events = tables.read(segment.lastSeq(), EVENTS_AT_ONCE);
        if (events.isEmpty()) {
            throw new DamagedFileException(tablesFolder, "it lacks event " + (segment.lastSeq() + 1));
        }
        Iterator<Event> originals = events.iterator();
        for (EventBlock block : BlockPacker.pack(events, null)) {
            List<Event> copies = block.events();
            for (Event copy : copies) {
                // The original is about to be deleted, on every replica.
                if (!copy.equals(originals.next())) {
                    throw new IllegalStateException("Event " + copy.seq() + " would not read back as it was.");
                }
            }
            segment.append(block);
            ids.addAll(IdTable.entriesOf(copies));
            if (segments.isFull(segment)) {
                return;
            }
        }
    }

    /** False once it is being closed. */
    private boolean rest(long nanos) {
        try {
            return !closing.await(nanos, TimeUnit.NANOSECONDS);
        } catch (InterruptedException stop) {
            Thread.currentThread().interrupt();
            return false;
        }
    }

    @Override
    public void close() {
        closing.countDown();
        Threads.finish(thread);
    }
}
