package dev.tollgate.replica.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Decided;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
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
 * The history's two RocksDB tables. {@code events} maps a seq to the {@link EventPage} that ends with it. The index maps
 * an ID to the seq of its decision, followed by the cause of its release. There is no write-ahead log: Raft's log is one.
 */
final class EventTables implements AutoCloseable {
    private static final long MIB = 1 << 20;

    /** As stored. Decoded, it takes several times as much. */
    static final long FULL_READ_BYTES = 2 * MIB;

    private static final byte[] EVENTS = "events".getBytes(UTF_8);

    private static boolean libraryLoaded;

    private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
    private final RocksDB db;
    private final ColumnFamilyHandle index;
    private final ColumnFamilyHandle events;
    private final WriteOptions inOrder;
    private final ReadOptions cached;
    private final ReadOptions uncached;
    private final EventPage.Builder page = new EventPage.Builder();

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
                new ColumnFamilyDescriptor(EVENTS, eventOptions(cache)));
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        db = own(RocksDB.open(options, folder.toString(), tables, handles));
        index = own(handles.get(0));
        events = own(handles.get(1));
        // The hint starts the search for each key's place at that of the last.
        inOrder = own(new WriteOptions()).setDisableWAL(true).setMemtableInsertHintPerBatch(true);
        cached = own(new ReadOptions());
        uncached = own(new ReadOptions()).setFillCache(false);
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

    /**
     * Nearly every look-up is for a new ID, so filters answer it. They are paged through the cache. Eight flushes are about
     * as large as the first level, so that merging them into it rewrites little.
     */
    private ColumnFamilyOptions indexOptions(LRUCache cache) {
        return own(new ColumnFamilyOptions())
                .setMergeOperator(own(new StringAppendOperator("")))
                .setWriteBufferSize(32 * MIB)
                .setMemtablePrefixBloomSizeRatio(0.05)
                .setMemtableWholeKeyFiltering(true)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setLevel0FileNumCompactionTrigger(8)
                .setMaxBytesForLevelBase(96 * MIB)
                .setTableFormatConfig(pagedTable(cache)
                        .setFilterPolicy(own(new BloomFilter(10)))
                        .setPartitionFilters(true)
                        .setPinL0FilterAndIndexBlocksInCache(true));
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

    /**
     * One thread at a time may append.
     *
     * @param decisions for each event, its {@link PackedDecision} if it has one
     * @param packed false while a replica of the last release may have to read them
     */
    void append(List<Event> next, List<byte @Nullable []> decisions, boolean packed) throws RocksDBException {
        try (WriteBatch batch = new WriteBatch()) {
            for (int index = 0; index < next.size(); index++) {
                Event event = next.get(index);
                if (!packed) {
                    batch.put(events, key(event.seq()), Binary.encode(event));
                    continue;
                }
                page.add(event, decisions.get(index));
                if (index == next.size() - 1 || !page.hasRoomFor(next.get(index + 1))) {
                    batch.put(events, key(event.seq()), page.take());
                }
            }
            db.write(inOrder, batch);
        }
    }

    /** What the index is told of an ID. Without a seq, the ending is appended to what it has. */
    @SuppressWarnings("ArrayRecordComponent")
    record Indexed(byte[] id, long seq, Lease.@Nullable State ending) {
        Indexed(String id, long seq, Lease.@Nullable State ending) {
            this(key(id), seq, ending);
        }

        private byte[] value() {
            ByteBuffer value =
                    ByteBuffer.allocate((seq == RecentId.STORED ? 0 : Long.BYTES) + (ending == null ? 0 : 1));
            if (seq != RecentId.STORED) {
                value.putLong(seq);
            }
            if (ending != null) {
                value.put((byte) EventPage.CAUSES.indexOf(ending));
            }
            return value.array();
        }
    }

    /** It sorts the list. Each key then finds its place close to the last, and not by a dozen misses of the cache. */
    void index(List<Indexed> entries) throws RocksDBException {
        entries.sort((one, other) -> Arrays.compareUnsigned(one.id, other.id));
        try (WriteBatch batch = new WriteBatch()) {
            for (Indexed entry : entries) {
                if (entry.seq == RecentId.STORED) {
                    batch.merge(entry.id, entry.value());
                } else {
                    batch.put(entry.id, entry.value());
                }
            }
            db.write(inOrder, batch);
        }
    }

    /** By what is in memory alone. */
    boolean mayHave(String id) {
        return db.keyMayExist(index, key(id), null);
    }

    @Nullable
    Decided find(String id) throws RocksDBException {
        byte[] key = key(id);
        byte[] found = mayHave(id) ? db.get(index, key) : null;
        if (found == null) {
            return null;
        }
        return decidedAt(ByteBuffer.wrap(found).getLong())
                .endedBy(found.length > Long.BYTES ? EventPage.CAUSES.get(found[Long.BYTES]) : null);
    }

    Decided decidedAt(long seq) throws RocksDBException {
        return requireNonNull(
                Decided.by(read(cached, seq - 1, 1, Long.MAX_VALUE).get(0)));
    }

    List<Event> read(long after, int limit, long enoughBytes) throws RocksDBException {
        return read(uncached, after, limit, enoughBytes);
    }

    private List<Event> read(ReadOptions how, long after, int limit, long enoughBytes) throws RocksDBException {
        List<Event> found = new ArrayList<>();
        try (RocksIterator cursor = db.newIterator(events, how)) {
            cursor.seek(key(Math.max(after, 0) + 1));
            for (long bytes = 0; cursor.isValid() && found.size() < limit; cursor.next()) {
                byte[] stored = cursor.value();
                bytes += stored.length;
                EventPage.read(stored, after, limit, found);
                if (found.size() == limit || bytes >= enoughBytes) {
                    break;
                }
            }
            cursor.status();
        }
        return found;
    }

    /** The IDs in the index from that one on, in the order of their bytes. */
    List<String> ids(String from, int limit) throws RocksDBException {
        List<String> found = new ArrayList<>(limit);
        try (RocksIterator cursor = db.newIterator(index, uncached)) {
            for (cursor.seek(key(from)); cursor.isValid() && found.size() < limit; cursor.next()) {
                found.add(new String(cursor.key(), UTF_8));
            }
            cursor.status();
        }
        return found;
    }

    /** By the number of events, of which a decision has one or two. It is 0 only if there are none. */
    long aboutHowManyIds() {
        long events = db.getLiveFilesMetaData().stream()
                .filter(file -> Arrays.equals(file.columnFamilyName(), EVENTS))
                .mapToLong(file -> ByteBuffer.wrap(file.largestKey()).getLong())
                .max()
                .orElse(0);
        return events - events / 3;
    }

    /** 0 if there is no event. */
    long lastSeq() throws RocksDBException {
        try (RocksIterator cursor = db.newIterator(events)) {
            cursor.seekToLast();
            cursor.status();
            return cursor.isValid() ? ByteBuffer.wrap(cursor.key()).getLong() : 0;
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
