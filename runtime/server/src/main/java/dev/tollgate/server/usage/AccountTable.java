package dev.tollgate.server.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.usage.Account;
import dev.tollgate.ledger.usage.Breakdown;
import dev.tollgate.ledger.usage.Grouping;
import dev.tollgate.ledger.usage.Meter;
import dev.tollgate.ledger.usage.Usage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompressionType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Every account as it was at the end of each block of the history that changed it, in RocksDB. An account's <em>name</em>
 * is its key as bytes, and the table is in the order of names. Any fault is an {@link UncheckedIOException}.
 */
final class AccountTable implements AutoCloseable {
    /** Their places are stored. */
    private static final List<Grouping> GROUPINGS = List.of(
            Grouping.TENANT,
            Grouping.SITE,
            Grouping.LINK,
            Grouping.TENANT_SITE,
            Grouping.TENANT_LINK,
            Grouping.LABEL,
            Grouping.LABEL_SITE);

    /** It follows every grouping's first byte. */
    private static final byte BLOCKS = Byte.MAX_VALUE;

    /** It follows {@link #BLOCKS}, since keys are compared without their signs. */
    private static final byte PARENTS = Byte.MIN_VALUE;

    /** The hash of its last event tells whether it is of this history. */
    record Block(Meter.Mark end, int lastEventHash) {
        static final Block NONE = new Block(Meter.Mark.START, 0);
    }

    private final Options options = new Options()
            .setWriteBufferSize(8 << 20)
            .setMaxOpenFiles(128)
            .setAllowFAllocate(false)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setStatsDumpPeriodSec(0)
            .setKeepLogFileNum(1)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
    private final RocksDB db;
    private RocksIterator cursor;

    /** With {@code anew} it empties the folder. Otherwise that must hold a table. */
    AccountTable(Path folder, boolean anew) {
        try {
            if (anew) {
                empty(folder);
            }
            db = RocksDB.open(options.setCreateIfMissing(anew), folder.toString());
        } catch (IOException | RocksDBException fault) {
            options.close();
            throw failure(fault);
        }
        cursor = db.newIterator();
    }

    private static void empty(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
    }

    Block lastBlockBefore(long timeMs) {
        cursor.seekForPrev(blockKey(Math.max(0, timeMs), 0));
        return found() && cursor.key()[0] == BLOCKS ? Binary.decode(cursor.value(), Block.class) : Block.NONE;
    }

    /** As it was at the end of the block with that last event. */
    Account account(byte[] name, long seq) {
        cursor.seekForPrev(accountKey(name, seq));
        return found() && Arrays.equals(nameAtCursor(), name)
                ? Binary.decode(cursor.value(), Account.class)
                : new Account();
    }

    /** Null if no account follows. */
    byte @Nullable [] nameAfter(byte[] name) {
        cursor.seek(accountKey(name, Long.MAX_VALUE));
        return found() && cursor.key()[0] != BLOCKS ? nameAtCursor() : null;
    }

    /** Every change of parents up to that event, in order. */
    List<Usage.Parents> parentsUpTo(long seq) {
        List<Usage.Parents> all = new ArrayList<>();
        for (cursor.seek(new byte[] {PARENTS}); found(); cursor.next()) {
            all.add(Binary.decode(cursor.value(), Usage.Parents.class));
        }
        all.removeIf(parents -> parents.seq() > seq);
        return all;
    }

    /** All or nothing. It is not synced, since a block that is lost is made again. */
    void append(Block block, Map<Account.Key, Account> changed, List<Usage.Parents> newParents) {
        try (WriteBatch batch = new WriteBatch();
                WriteOptions unsynced = new WriteOptions()) {
            for (Map.Entry<Account.Key, Account> account : changed.entrySet()) {
                batch.put(accountKey(name(account.getKey()), block.end.seq()), Binary.encode(account.getValue()));
            }
            for (Usage.Parents parents : newParents) {
                batch.put(accountKey(new byte[] {PARENTS}, parents.seq()), Binary.encode(parents));
            }
            batch.put(blockKey(block.end.timeMs(), block.end.seq()), Binary.encode(block));
            db.write(unsynced, batch);
        } catch (RocksDBException fault) {
            throw failure(fault);
        }
        cursor.close();
        cursor = db.newIterator();
    }

    /**
     * Lengths come first, so that no name begins with another. A page's cursor holds a name, and the next page may be read
     * by a leader of release 0.5.0, so only a grouping by label has the fields that it lacks.
     */
    static byte[] name(Account.Key key) {
        ByteArrayOutputStream name = new ByteArrayOutputStream();
        name.write(GROUPINGS.indexOf(key.by().grouping()));
        boolean byLabel = key.by().grouping().isByLabel();
        if (byLabel) {
            write(name, key.by().labelKey());
        }
        write(name, key.tenant());
        write(name, key.place());
        if (byLabel) {
            write(name, key.label());
        }
        return name.toByteArray();
    }

    private static void write(ByteArrayOutputStream name, @Nullable String text) {
        byte[] bytes = requireNonNullElse(text, "").getBytes(UTF_8);
        name.writeBytes(ByteBuffer.allocate(Short.BYTES)
                .putShort((short) (text == null ? 0 : bytes.length + 1))
                .array());
        name.writeBytes(bytes);
    }

    static Account.Key key(byte[] name) {
        ByteBuffer bytes = ByteBuffer.wrap(name);
        Grouping grouping = GROUPINGS.get(bytes.get());
        boolean byLabel = grouping.isByLabel();
        Breakdown by = new Breakdown(grouping, byLabel ? text(bytes) : null);
        return new Account.Key(by, text(bytes), text(bytes), byLabel ? text(bytes) : null);
    }

    private static @Nullable String text(ByteBuffer bytes) {
        int length = bytes.getShort() - 1;
        if (length < 0) {
            return null;
        }
        byte[] text = new byte[length];
        bytes.get(text);
        return new String(text, UTF_8);
    }

    private static byte[] accountKey(byte[] name, long seq) {
        return ByteBuffer.allocate(name.length + Long.BYTES)
                .put(name)
                .putLong(seq)
                .array();
    }

    private static byte[] blockKey(long timeMs, long seq) {
        return ByteBuffer.allocate(1 + 2 * Long.BYTES)
                .put(BLOCKS)
                .putLong(timeMs)
                .putLong(seq)
                .array();
    }

    private byte[] nameAtCursor() {
        byte[] key = cursor.key();
        return Arrays.copyOf(key, key.length - Long.BYTES);
    }

    private boolean found() {
        try {
            cursor.status();
            return cursor.isValid();
        } catch (RocksDBException fault) {
            throw failure(fault);
        }
    }

    private static UncheckedIOException failure(Exception cause) {
        return new UncheckedIOException(new IOException(cause.getMessage(), cause));
    }

    @Override
    public void close() {
        cursor.close();
        db.close();
        options.close();
    }
}
