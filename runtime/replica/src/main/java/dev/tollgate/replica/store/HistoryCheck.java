package dev.tollgate.replica.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tollgate.formats.Binary;
import dev.tollgate.model.Event;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Status;
import org.rocksdb.StringAppendOperator;

/**
 * Proves that a checkpoint's history reaches its ledger. RocksDB takes damage in its list of tables for a torn write, and
 * opens without the later ones. This reads that list and a few blocks, so it takes little longer for a larger history.
 */
final class HistoryCheck {
    private static final byte[] EVENTS = "events".getBytes(UTF_8);
    private static final int MOST_OPEN_FILES = 20;

    /** How far back it looks for the last event that the index must know of. */
    private static final int MOST_EVENTS_READ = 1000;

    private HistoryCheck() {}

    /** RocksDB's library must be loaded. */
    static void require(Path folder, long lastSeq) throws IOException {
        try {
            prove(folder, lastSeq);
        } catch (RocksDBException fault) {
            throw explained(folder, fault);
        }
    }

    /** A damaged table need not stop the replica: it gets no new checksum, so the scrub finds it and nobody copies it. */
    static void requireBeforeSigning(Path folder, long lastSeq) throws IOException {
        try {
            prove(folder, lastSeq);
        } catch (RocksDBException fault) {
            if (fault.getStatus().getCode() != Status.Code.Corruption
                    || !String.valueOf(fault.getMessage()).contains(".sst")) {
                throw explained(folder, fault);
            }
        }
    }

    private static void prove(Path folder, long lastSeq) throws IOException, RocksDBException {
        List<ColumnFamilyHandle> handles = new ArrayList<>();
        try (StringAppendOperator append = new StringAppendOperator("");
                ColumnFamilyOptions table = new ColumnFamilyOptions().setMergeOperator(append);
                DBOptions options = new DBOptions()
                        .setMaxOpenFiles(MOST_OPEN_FILES)
                        .setMaxFileOpeningThreads(1)
                        .setSkipStatsUpdateOnDbOpen(true);
                RocksDB db = RocksDB.openReadOnly(
                        options,
                        folder.toString(),
                        List.of(
                                new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, table),
                                new ColumnFamilyDescriptor(EVENTS, table)),
                        handles);
                ColumnFamilyHandle index = handles.get(0);
                ColumnFamilyHandle events = handles.get(1)) {
            long reach = unbrokenReach(db);
            if (reach < lastSeq) {
                throw new DamagedFileException(folder, "its history lacks event " + (reach + 1) + " of " + lastSeq);
            }
            if (!indexHasTheLast(db, index, events)) {
                throw new DamagedFileException(folder, "its index of IDs ends before its events do");
            }
        }
    }

    static IOException explained(Path folder, RocksDBException fault) {
        return isDamage(fault) ? new DamagedFileException(folder, fault) : new IOException(fault);
    }

    /** A lack of descriptors, say, tells nothing about the files. */
    static boolean isDamage(RocksDBException fault) {
        return fault.getStatus().getCode() != Status.Code.IOError
                || String.valueOf(fault.getMessage()).contains("No such file");
    }

    /** Events are numbered from 1 and written in order, so each table holds a whole run of them. */
    private static long unbrokenReach(RocksDB db) {
        long reach = 0;
        for (LiveFileMetaData file : db.getLiveFilesMetaData().stream()
                .filter(file -> Arrays.equals(file.columnFamilyName(), EVENTS))
                .sorted(Comparator.comparingLong(file -> seq(file.smallestKey())))
                .toList()) {
            if (seq(file.smallestKey()) <= reach + 1) {
                reach = Math.max(reach, seq(file.largestKey()));
            }
        }
        return reach;
    }

    private static boolean indexHasTheLast(RocksDB db, ColumnFamilyHandle index, ColumnFamilyHandle events)
            throws RocksDBException {
        try (RocksIterator cursor = db.newIterator(events)) {
            cursor.seekToLast();
            for (int read = 0; cursor.isValid() && read < MOST_EVENTS_READ; read++, cursor.prev()) {
                Event event = Binary.decode(cursor.value(), Event.class);
                if (event instanceof Event.Admit admit) {
                    return bytesUnder(db, index, admit.id()) >= Long.BYTES;
                } else if (event instanceof Event.Reject reject) {
                    return bytesUnder(db, index, reject.id()) >= Long.BYTES;
                } else if (event instanceof Event.Release release) {
                    return bytesUnder(db, index, release.id()) > Long.BYTES;
                }
            }
            cursor.status();
            return true;
        }
    }

    private static int bytesUnder(RocksDB db, ColumnFamilyHandle index, String id) throws RocksDBException {
        byte[] found = db.get(index, id.getBytes(UTF_8));
        return found == null ? 0 : found.length;
    }

    private static long seq(byte[] key) {
        return ByteBuffer.wrap(key).getLong();
    }
}
