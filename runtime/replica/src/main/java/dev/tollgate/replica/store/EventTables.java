package dev.tollgate.replica.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileReader;
import org.rocksdb.StringAppendOperator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The history below feature level 5, in two RocksDB tables. {@code events} maps a seq to its event. The index maps an ID to the seq of its
 * decision, to which the release appends its cause. There is no write-ahead log: Raft's log is one.
 */
final class EventTables implements AutoCloseable {
    private static final long MIB = 1 << 20;
    private static final int EVENTS_AT_ONCE = 1000;

    /** As they are stored. Decoded, events can take some twenty times as much. */
    private static final long FULL_PAGE_BYTES = MIB;

    /** Their places are a stored format. */
    private static final List<Lease.State> CAUSES =
            List.of(Lease.State.COMPLETED, Lease.State.CANCELLED, Lease.State.EXPIRED);

    private static boolean libraryLoaded;

    private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
    private final RocksDB db;
    private final ColumnFamilyHandle index;
    private final ColumnFamilyHandle events;
    private final WriteOptions unlogged;

    EventTables(Path folder) throws IOException, RocksDBException {
        loadLibrary(folder);
        LRUCache cache = own(new LRUCache(96 * MIB, 4, false, 0.8));
        DBOptions options = own(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                .setMaxBackgroundJobs(2)
                .setMaxOpenFiles(512)
                .setMaxFileOpeningThreads(1)
                .setSkipStatsUpdateOnDbOpen(true)
                .setAvoidFlushDuringShutdown(true)
                .setAllowFAllocate(false)
                .setBytesPerSync(MIB)
                .setStatsDumpPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
        List<ColumnFamilyDescriptor> tables = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, indexOptions(cache)),
                new ColumnFamilyDescriptor("events".getBytes(UTF_8), eventOptions(cache)));
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        db = own(RocksDB.open(options, folder.toString(), tables, handles));
        index = own(handles.get(0));
        events = own(handles.get(1));
        // The hint finds the place of each event, whose key follows the last, without a search.
        unlogged = own(new WriteOptions()).setDisableWAL(true).setMemtableInsertHintPerBatch(true);
    }

    /** By default RocksDB unpacks its library into the temporary folder, where a killed process leaves it. */
    static synchronized void loadLibrary(Path folder) throws IOException {
        if (!libraryLoaded) {
            Path unpacked = Files.createTempDirectory(folder, "native");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(unpacked.toString());
            } catch (UnsatisfiedLinkError fault) {
                throw new IOException("RocksDB's library cannot run from " + folder
                        + ". If that volume is mounted noexec, mount it without. (" + fault.getMessage() + ")");
            } finally {
                Folders.delete(unpacked);
            }
            RocksDB.loadLibrary();
            libraryLoaded = true;
        }
    }

    /** Reads every block of a table but for its filters. The library must be loaded. */
    static boolean blocksAreIntact(Path table) {
        try (Options options = new Options();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(table.toString());
            reader.verifyChecksum();
            return true;
        } catch (RocksDBException damaged) {
            return false;
        }
    }

    /** Nearly every look-up is for a new ID, so filters answer it. They are paged through the cache. */
    private ColumnFamilyOptions indexOptions(LRUCache cache) {
        return own(new ColumnFamilyOptions())
                .setMergeOperator(own(new StringAppendOperator("")))
                .setWriteBufferSize(32 * MIB)
                .setMemtablePrefixBloomSizeRatio(0.05)
                .setMemtableWholeKeyFiltering(true)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setTableFormatConfig(pagedTable(cache)
                        .setFilterPolicy(own(new BloomFilter(10)))
                        .setPartitionFilters(true));
    }

    /** Keys only rise, so compaction moves these files and never rewrites them. */
    private ColumnFamilyOptions eventOptions(LRUCache cache) {
        return own(new ColumnFamilyOptions())
                .setWriteBufferSize(64 * MIB)
                .setTtl(0)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setTableFormatConfig(pagedTable(cache).setBlockSize(32 * 1024));
    }

    private static BlockBasedTableConfig pagedTable(LRUCache cache) {
        return new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setCacheIndexAndFilterBlocks(true);
    }

    private <T extends AbstractNativeReference> T own(T resource) {
        owned.push(resource);
        return resource;
    }

    void write(List<Event> page) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            for (Event event : page) {
                byte[] seq = key(event.seq());
                batch.put(events, seq, Binary.encode(event));
                if (event instanceof Event.Admit admit) {
                    batch.put(index, key(admit.id()), seq);
                } else if (event instanceof Event.Reject reject) {
                    batch.put(index, key(reject.id()), seq);
                } else if (event instanceof Event.Release release) {
                    batch.merge(index, key(release.id()), new byte[] {(byte) CAUSES.indexOf(release.cause())});
                }
            }
            db.write(unlogged, batch);
        }
    }

    /** By what is in memory alone. */
    boolean mayHave(String id) {
        return db.keyMayExist(index, key(id), null);
    }

    @Nullable
    Decided find(String id) throws RocksDBException {
        byte[] found = indexed(id);
        if (found == null) {
            return null;
        }
        Event event = decisionAt(found);
        if (event instanceof Event.Admit admit) {
            return new Decided(admit.query(), admit.decision(), endingIn(found));
        }
        Event.Reject reject = (Event.Reject) event;
        return new Decided(reject.query(), reject.decision(), null);
    }

    Event.@Nullable Admit admission(String id) throws RocksDBException {
        byte[] found = indexed(id);
        return found != null && decisionAt(found) instanceof Event.Admit admit ? admit : null;
    }

    private Event decisionAt(byte[] indexed) throws RocksDBException {
        return Binary.decode(db.get(events, indexed, 0, Long.BYTES), Event.class);
    }

    /** By the index alone. */
    Outcome.@Nullable Settled peek(String id) throws RocksDBException {
        byte[] found = indexed(id);
        return found == null ? null : new Outcome.Settled(endingIn(found));
    }

    private byte @Nullable [] indexed(String id) throws RocksDBException {
        return mayHave(id) ? db.get(index, key(id)) : null;
    }

    private static Lease.@Nullable State endingIn(byte[] indexed) {
        return indexed.length > Long.BYTES ? CAUSES.get(indexed[Long.BYTES]) : null;
    }

    /** Large events end the page early, so only an empty one marks the end. */
    List<Event> read(long after, int limit) throws RocksDBException {
        return page(cursor -> cursor.seek(key(Math.max(after, 0) + 1)), RocksIterator::next, limit);
    }

    /** The same, from that event back towards the first. */
    List<Event> readBack(long seq, int limit) throws RocksDBException {
        return page(cursor -> cursor.seekForPrev(key(seq)), RocksIterator::prev, limit);
    }

    private List<Event> page(Consumer<RocksIterator> start, Consumer<RocksIterator> step, int limit)
            throws RocksDBException {
        List<Event> page = new ArrayList<>();
        long bytes = 0;
        try (ReadOptions scan = new ReadOptions().setFillCache(false);
                RocksIterator cursor = db.newIterator(events, scan)) {
            start.accept(cursor);
            for (; cursor.isValid() && page.size() < limit && bytes < FULL_PAGE_BYTES; step.accept(cursor)) {
                byte[] stored = cursor.value();
                bytes += stored.length;
                page.add(Binary.decode(stored, Event.class));
            }
            cursor.status();
        }
        return page;
    }

    /** Appends the events of {@code ahead} that these tables lack. */
    void catchUpWith(EventTables ahead) throws RocksDBException {
        long last;
        try (RocksIterator cursor = db.newIterator(events)) {
            cursor.seekToLast();
            cursor.status();
            last = cursor.isValid() ? ByteBuffer.wrap(cursor.key()).getLong() : 0;
        }
        List<Event> page = ahead.read(last, EVENTS_AT_ONCE);
        while (!page.isEmpty()) {
            write(page);
            page = ahead.read(page.get(page.size() - 1).seq(), EVENTS_AT_ONCE);
        }
    }

    /** Flushes, and links every table file into a new folder. */
    void checkpoint(Path target) throws RocksDBException {
        try (org.rocksdb.Checkpoint checkpoint = org.rocksdb.Checkpoint.create(db)) {
            checkpoint.createCheckpoint(target.toString());
        }
    }

    private static byte[] key(long seq) {
        return ByteBuffer.allocate(Long.BYTES).putLong(seq).array();
    }

    private static byte[] key(String id) {
        return id.getBytes(UTF_8);
    }

    @Override
    public void close() {
        while (!owned.isEmpty()) {
            owned.pop().close();
        }
    }
}
