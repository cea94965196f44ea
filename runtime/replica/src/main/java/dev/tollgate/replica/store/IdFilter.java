package dev.tollgate.replica.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * A Bloom filter over all the IDs in the index, off the heap. It shows that an ID is new in a few reads of memory, where
 * RocksDB asks one filter for each of its levels. Once it has all the memory that it may take, it passes ever more IDs on
 * to RocksDB. Any thread may ask it.
 */
final class IdFilter {
    /** One word holds all of an ID's bits. With this many IDs in each, one new ID in 200 passes a part. */
    private static final int IDS_PER_WORD = 4;

    private static final int BITS_PER_ID = 6;
    private static final int FIRST_WORDS = 1 << 17;
    private static final int GROWTH = 4;
    private static final long MOST_BYTES = 1L << 30;

    /** With so many more than it is meant for, a part passes most new IDs. */
    private static final int HOPELESS_IDS_PER_WORD = 32;

    private final LongBuffer stored;
    private final boolean worthLoading;
    private volatile boolean loaded;
    private volatile LongBuffer[] parts;
    private long wordsLeft;
    private long roomInLastPart;

    /** It passes every ID until those that are stored already have been {@linkplain #addStored added}. */
    IdFilter(long storedIds, long mostBytes) {
        wordsLeft = Math.min(MOST_BYTES, mostBytes) / Long.BYTES;
        long storedWords = Math.min(storedIds / IDS_PER_WORD + 1, wordsLeft * 3 / 4);
        worthLoading = storedIds <= HOPELESS_IDS_PER_WORD * storedWords;
        stored = allocate(worthLoading ? storedWords : 1);
        parts = new LongBuffer[] {stored};
        grow(worthLoading ? Math.max(FIRST_WORDS, storedWords / GROWTH) : 1);
        loaded = storedIds == 0;
    }

    boolean needsStoredIds() {
        return worthLoading && !loaded;
    }

    /** For one thread, which need not be the one that adds new IDs. */
    void addStored(String id) {
        add(stored, hash(id));
    }

    void hasAllStored() {
        loaded = true;
    }

    /** For one thread. */
    void add(String id) {
        long lastWords = parts[parts.length - 1].capacity();
        if (roomInLastPart-- <= 0 && worthLoading && wordsLeft >= lastWords) {
            grow(GROWTH * lastWords);
        }
        add(parts[parts.length - 1], hash(id));
    }

    boolean mayHave(String id) {
        if (!loaded) {
            return true;
        }
        long hash = hash(id);
        long bits = bits(hash);
        boolean found = false;
        for (LongBuffer part : parts) {
            found |= (part.get(word(part, hash)) & bits) == bits;
        }
        return found;
    }

    private void grow(long words) {
        LongBuffer[] more = Arrays.copyOf(parts, parts.length + 1);
        more[parts.length] = allocate(Math.min(words, wordsLeft));
        roomInLastPart = (long) IDS_PER_WORD * more[parts.length].capacity();
        parts = more;
    }

    private LongBuffer allocate(long words) {
        wordsLeft -= words;
        return ByteBuffer.allocateDirect(Math.toIntExact(words * Long.BYTES))
                .order(ByteOrder.nativeOrder())
                .asLongBuffer();
    }

    private static void add(LongBuffer part, long hash) {
        int word = word(part, hash);
        part.put(word, part.get(word) | bits(hash));
    }

    private static int word(LongBuffer part, long hash) {
        return (int) (((hash >>> 32) * part.capacity()) >>> 32);
    }

    private static long bits(long hash) {
        long places = mix(hash);
        long bits = 0;
        for (int bit = 0; bit < BITS_PER_ID; bit++, places >>>= 6) {
            bits |= 1L << places;
        }
        return bits;
    }

    /** FNV-1a. A string's own hash has too few bits for so many IDs. */
    private static long hash(String id) {
        long hash = 0xCBF29CE484222325L;
        for (int index = 0; index < id.length(); index++) {
            hash = (hash ^ id.charAt(index)) * 0x100000001B3L;
        }
        return mix(hash);
    }

    /** SplitMix64's finalizer. */
    private static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
