package dev.tollgate.server.usage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The index's folder, in RocksDB. Writes are neither stored nor seen before a {@link #commit}. Those are not synced, since
 * what is lost is made again, but a crash loses only whole ones, and only the last. Any fault is an {@link UncheckedIOException}.
 */
final class Tables implements AutoCloseable {
    /** The first bytes of the keys in {@link #sums}. Those of sheets are lower. */
    static final byte BLOCK_BY_TIME = 127;

    static final byte BLOCK_BY_NUMBER = 126;
    static final byte PARENTS = 125;
    static final byte CUT = 124;
    static final byte WORD = 123;

    static {
        RocksDB.loadLibrary();
    }

    record Entry(byte[] key, byte[] value) {}

    @FunctionalInterface
    private interface Call {
        void run() throws RocksDBException;
    }

    /** What is kept for ever. */
    final Table sums;

    /** They are soon deleted, so they are kept apart: compacting them does not rewrite the sums. */
    final Table postings;

    private final Deque<AbstractNativeReference> natives = new ArrayDeque<>();
    private final WriteBatch pending = own(new WriteBatch());
    private final WriteOptions unsynced = own(new WriteOptions());
    private final RocksDB db;

    /** With {@code anew} it empties the folder. Otherwise that must hold the tables. */
    Tables(Path folder, boolean anew) {
        Cache cache = own(new LRUCache(16 << 20));
        DBOptions options = own(new DBOptions())
                .setCreateIfMissing(anew)
                .setCreateMissingColumnFamilies(anew)
                .setMaxOpenFiles(128)
                .setMaxTotalWalSize(32 << 20)
                .setAllowFAllocate(false)
                .setStatsDumpPeriodSec(0)
                .setKeepLogFileNum(1)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
        List<ColumnFamilyDescriptor> families = List.of(
                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, options(cache, 8 << 20, 4 << 10)),
                new ColumnFamilyDescriptor("postings".getBytes(UTF_8), options(cache, 16 << 20, 32 << 10)));
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try {
            if (anew) {
                empty(folder);
            }
            db = own(RocksDB.open(options, folder.toString(), families, handles));
        } catch (IOException | RocksDBException fault) {
            natives.forEach(AbstractNativeReference::close);
            throw failure(fault);
        }
        sums = new Table(own(handles.get(0)));
        postings = new Table(own(handles.get(1)));
    }

    private ColumnFamilyOptions options(Cache cache, int bufferBytes, int blockBytes) {
        List<CompressionType> byLevel = List.of(CompressionType.LZ4_COMPRESSION, CompressionType.ZSTD_COMPRESSION);
        return own(new ColumnFamilyOptions())
                .setWriteBufferSize(bufferBytes)
                .setTargetFileSizeBase(16 << 20)
                .setCompressionPerLevel(byLevel)
                .setCompressionOptions(own(new CompressionOptions()).setLevel(1))
                .setTableFormatConfig(
                        new BlockBasedTableConfig().setBlockCache(cache).setBlockSize(blockBytes));
    }

    private <T extends AbstractNativeReference> T own(T resource) {
        natives.push(resource);
        return resource;
    }

    private static void empty(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
    }

    static byte[] key(byte kind, long... numbers) {
        return key(new byte[] {kind}, numbers);
    }

    static byte[] key(byte[] prefix, long... numbers) {
        ByteBuffer key =
                ByteBuffer.allocate(prefix.length + numbers.length * Long.BYTES).put(prefix);
        for (long number : numbers) {
            key.putLong(number);
        }
        return key.array();
    }

    static long lastNumber(byte[] key) {
        return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
    }

    long pendingBytes() {
        return pending.getDataSize();
    }

    void commit() {
        if (pending.count() > 0) {
            call(() -> db.write(unsynced, pending));
            pending.clear();
            sums.closeCursor();
            postings.closeCursor();
        }
    }

    /** Keys are in the order of their bytes, without signs. Each read keeps to the keys that begin with its prefix. */
    final class Table {
        private final ColumnFamilyHandle family;
        private @Nullable RocksIterator openCursor;

        private Table(ColumnFamilyHandle family) {
            this.family = family;
        }

        void put(byte[] key, byte[] value) {
            call(() -> pending.put(family, key, value));
        }

        /** Commits, and frees the disk. */
        void delete(byte[] from, byte[] before) {
            call(() -> pending.deleteRange(family, from, before));
            commit();
            call(() -> db.compactRange(family, from, before));
        }

        /** The entry at or before that key. */
        @Nullable
        Entry floor(byte[] prefix, byte[] key) {
            RocksIterator cursor = cursor();
            cursor.seekForPrev(key);
            byte[] found = keyAt(cursor, prefix);
            return found == null ? null : new Entry(found, cursor.value());
        }

        /** The key at or after that one. */
        byte @Nullable [] ceilingKey(byte[] prefix, byte[] key) {
            RocksIterator cursor = cursor();
            cursor.seek(key);
            return keyAt(cursor, prefix);
        }

        /** From that key on, while the reader wants more. The reader must neither commit nor read this table. */
        void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> reader) {
            RocksIterator cursor = cursor();
            cursor.seek(from);
            for (byte[] key = keyAt(cursor, prefix);
                    key != null && reader.test(key, cursor.value());
                    key = keyAt(cursor, prefix)) {
                cursor.next();
            }
        }

        private RocksIterator cursor() {
            if (openCursor == null) {
                openCursor = db.newIterator(family);
            }
            return openCursor;
        }

        private void closeCursor() {
            if (openCursor != null) {
                openCursor.close();
                openCursor = null;
            }
        }
    }

    private static byte @Nullable [] keyAt(RocksIterator cursor, byte[] prefix) {
        if (!cursor.isValid()) {
            call(cursor::status);
            return null;
        }
        byte[] key = cursor.key();
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length)
                ? key
                : null;
    }

    private static void call(Call call) {
        try {
            call.run();
        } catch (RocksDBException fault) {
            throw failure(fault);
        }
    }

    private static UncheckedIOException failure(Exception cause) {
        return new UncheckedIOException(new IOException(cause.getMessage(), cause));
    }

    @Override
    public void close() {
        sums.closeCursor();
        postings.closeCursor();
        natives.forEach(AbstractNativeReference::close);
    }
}
