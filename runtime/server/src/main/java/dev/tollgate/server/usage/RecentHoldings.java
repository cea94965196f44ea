package dev.tollgate.server.usage;

import dev.tollgate.formats.Packer;
import dev.tollgate.formats.Unpacker;
import dev.tollgate.ledger.usage.Holding;
import org.jspecify.annotations.Nullable;

/**
 * A release names only its ID, and finding its admission in the history costs several times as much as all else. So the
 * latest admissions are kept, in a ring of bytes that has a fixed size and gives the garbage collector no objects to copy.
 */
final class RecentHoldings implements Holding.Cache {
    private static final int MOST_PAGE_BYTES = 256 << 10;
    private static final int BYTES_PER_SLOT = 64;

    /** An ID may be in any of this many adjoining slots. */
    private static final int WAYS = 8;

    private static final int PLACE_BITS = 48;
    private static final long PLACE_MASK = (1L << PLACE_BITS) - 1;

    private final PostingCodec codec;
    private final int pageBytes;
    private final byte[][] pages;

    /** Each has 16 bits of an ID's hash, above its entry's place among all the bytes that were ever written. */
    private final long[] slots;

    private final Packer entry = new Packer();

    /** It starts a whole ring ahead, so that an empty slot is one whose entry has been overwritten. */
    private long end;

    RecentHoldings(PostingCodec codec, int bytes) {
        this.codec = codec;
        pageBytes = Math.min(MOST_PAGE_BYTES, bytes / 4);
        pages = new byte[bytes / pageBytes][];
        slots = new long[bytes / BYTES_PER_SLOT + WAYS];
        end = (long) pages.length * pageBytes;
    }

    @Override
    public void put(String id, Holding holding) {
        entry.clear();
        entry.text(id);
        codec.write(entry, holding);
        if (entry.size() > pageBytes) {
            return;
        }
        if (end % pageBytes + entry.size() > pageBytes) {
            end += pageBytes - end % pageBytes;
        }
        int page = pageOf(end);
        if (pages[page] == null) {
            pages[page] = new byte[pageBytes];
        }
        System.arraycopy(entry.toBytes(), 0, pages[page], (int) (end % pageBytes), entry.size());
        long hash = hash(id);
        int first = firstSlot(hash);
        int oldest = first;
        for (int slot = first + 1; slot < first + WAYS; slot++) {
            oldest = (slots[slot] & PLACE_MASK) < (slots[oldest] & PLACE_MASK) ? slot : oldest;
        }
        slots[oldest] = (hash & ~PLACE_MASK) | end;
        end += entry.size();
    }

    @Override
    public @Nullable Holding get(String id) {
        long hash = hash(id);
        int first = firstSlot(hash);
        for (int slot = first; slot < first + WAYS; slot++) {
            long place = slots[slot] & PLACE_MASK;
            if (((slots[slot] ^ hash) & ~PLACE_MASK) == 0 && end / pageBytes - place / pageBytes < pages.length) {
                Unpacker in = new Unpacker(pages[pageOf(place)], (int) (place % pageBytes));
                if (in.text().equals(id)) {
                    return codec.readHolding(in);
                }
            }
        }
        return null;
    }

    private int pageOf(long place) {
        return (int) (place / pageBytes % pages.length);
    }

    private int firstSlot(long hash) {
        return (int) (((hash & PLACE_MASK) >>> 16) % (slots.length - WAYS + 1));
    }

    private static long hash(String id) {
        return id.hashCode() * 0x9E3779B97F4A7C15L;
    }
}
