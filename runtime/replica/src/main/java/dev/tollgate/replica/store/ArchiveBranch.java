package dev.tollgate.replica.store;

import dev.tollgate.formats.Binary;
import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.objects.Payload;
import dev.tollgate.objects.StoreException;
import java.io.IOException;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Says where a branch of a cell's archive begins. A cell that accepts a loss of records uses the lost events' numbers again.
 * It then writes to a new branch, so that nothing in the archive is ever replaced. A stored format.
 *
 * @param parentLastSeq the events up to this one are the parent's. Zero if there is no parent.
 */
record ArchiveBranch(HistoryOwner owner, long parent, long parentLastSeq) {
    private static final Pattern KEY = Pattern.compile(".*/branches/(\\d{1,18})");

    static String key(String prefix, long number) {
        return prefix + "branches/" + number;
    }

    static OptionalLong latest(ObjectStore store, String prefix) throws IOException {
        return store.listAll(prefix + "branches/").stream()
                .map(object -> KEY.matcher(object.key()))
                .filter(Matcher::matches)
                .mapToLong(key -> Long.parseLong(key.group(1)))
                .max();
    }

    /** A mount point without its disk, or a new bucket, takes writes as the archive does. Only this object tells them apart. */
    static void require(ObjectStore store, String prefix, long number) throws IOException {
        try {
            store.head(key(prefix, number));
        } catch (StoreException fault) {
            if (fault.kind() != StoreException.Kind.MISSING) {
                throw fault;
            }
            throw new IOException(
                    "this is not the store that the cell has archived in, as " + fault.getMessage(), fault);
        }
    }

    static ArchiveBranch read(ObjectStore store, String prefix, long number) throws IOException {
        byte[] bytes = store.read(store.head(key(prefix, number)));
        try {
            ArchiveBranch branch = Binary.decode(bytes, ArchiveBranch.class);
            if (branch.parentLastSeq == 0 || branch.parent < number) {
                return branch;
            }
            throw new DamagedFileException(key(prefix, number), "its parent is no earlier branch");
        } catch (RuntimeException unreadable) {
            throw new DamagedFileException(key(prefix, number), unreadable);
        }
    }

    /** One that is there already, and differs, is of an earlier attempt that the cell has given up too. */
    void write(ObjectStore store, String prefix, long number) throws IOException {
        byte[] bytes = Binary.encode(this);
        try {
            store.putIfAbsent(key(prefix, number), Payload.of(bytes));
        } catch (StoreException fault) {
            if (fault.kind() != StoreException.Kind.CHANGED) {
                throw fault;
            }
            ObjectInfo there = store.head(key(prefix, number));
            if (!Arrays.equals(bytes, store.read(there))) {
                store.putIfMatch(there.key(), there.version(), Payload.of(bytes));
            }
        }
    }
}
