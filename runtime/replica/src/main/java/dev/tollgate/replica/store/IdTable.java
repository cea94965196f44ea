package dev.tollgate.replica.store;

import dev.tollgate.model.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The newest part of the index, on the heap: a hash table in one array, which the collector need not trace. */
final class IdTable {
    /** They take 12 MiB. */
    private static final int FULL = 250_000;

    /** A slot is a key's two halves and its {@link IdState}. */
    private static final int WIDTH = 3;

    /** Random, so that no client can choose IDs that crowd one part of the table. */
    private final long spread = ThreadLocalRandom.current().nextLong() | 1;

    private long[] slots = new long[WIDTH << 10];
    private int size;

    /** What the events say of IDs, in the form of slots. */
    static long[] entriesOf(List<Event> events) {
        long[] entries = new long[WIDTH * events.size()];
        int at = 0;
        for (Event event : events) {
            if (event instanceof Event.Admit admit) {
                set(entries, at, admit.id(), IdState.admitted(admit.seq()));
            } else if (event instanceof Event.Reject reject) {
                set(entries, at, reject.id(), IdState.rejected(reject.seq()));
            } else if (event instanceof Event.Release release) {
                set(entries, at, release.id(), IdState.released(release.cause()));
            }
            at += WIDTH;
        }
        return entries;
    }

    private static void set(long[] entries, int at, String id, long state) {
        IdKey key = IdKey.of(id);
        entries[at] = key.high();
        entries[at + 1] = key.low();
        entries[at + 2] = state;
    }

    boolean isFull() {
        return size >= FULL;
    }

    void addAll(long[] entries) {
        for (int from = 0; from < entries.length; from += WIDTH) {
            if (entries[from + 2] != IdState.UNKNOWN) {
                add(entries[from], entries[from + 1], entries[from + 2]);
            }
        }
    }

    private void add(long high, long low, long state) {
        if (size > capacity() / 3 * 2) {
            long[] before = slots;
            slots = new long[2 * before.length];
            size = 0;
            addAll(before);
        }
        int at = placeOf(high, low);
        size += slots[at + 2] == IdState.UNKNOWN ? 1 : 0;
        slots[at] = high;
        slots[at + 1] = low;
        slots[at + 2] = IdState.combine(slots[at + 2], state);
    }

    long get(IdKey key) {
        return slots[placeOf(key.high(), key.low()) + 2];
    }

    /** See {@link IdRun#touch}. */
    long touch(IdKey key) {
        return slots[firstPlaceOf(key.high()) + 2];
    }

    private int firstPlaceOf(long high) {
        return WIDTH * (int) ((high * spread) >>> Long.numberOfLeadingZeros(capacity() - 1L));
    }

    private int capacity() {
        return slots.length / WIDTH;
    }

    private int placeOf(long high, long low) {
        int at = firstPlaceOf(high);
        while (slots[at + 2] != IdState.UNKNOWN && (slots[at] != high || slots[at + 1] != low)) {
            at = at + WIDTH == slots.length ? 0 : at + WIDTH;
        }
        return at;
    }

    void clear() {
        Arrays.fill(slots, 0);
        size = 0;
    }

    /** Writes the run for those events. */
    IdRun write(Path folder, HistoryOwner owner, long firstSeq, long lastSeq) throws IOException {
        try (IdRunWriter out = new IdRunWriter(folder, owner, firstSeq, lastSeq, size)) {
            for (int at : placesInOrder()) {
                out.add(slots[at], slots[at + 1], slots[at + 2]);
            }
            return out.finish();
        }
    }

    /** Sorts plain longs, each the first bits of a key and the number of its slot, and then mends the few ties. */
    private int[] placesInOrder() {
        long slotBits = capacity() - 1L;
        long[] rough = new long[size];
        for (int slot = 0, count = 0; count < size; slot++) {
            if (slots[WIDTH * slot + 2] != IdState.UNKNOWN) {
                rough[count++] = (slots[WIDTH * slot] & ~slotBits) | slot;
            }
        }
        Arrays.sort(rough);
        int[] places = new int[size];
        for (int next = 0; next < size; next++) {
            int place = WIDTH * (int) (rough[next] & slotBits);
            int at = next;
            for (; at > 0 && (rough[at - 1] ^ rough[next]) <= slotBits && comesBefore(place, places[at - 1]); at--) {
                places[at] = places[at - 1];
            }
            places[at] = place;
        }
        return places;
    }

    private boolean comesBefore(int place, int other) {
        return IdKey.compare(slots[place], slots[place + 1], slots[other], slots[other + 1]) < 0;
    }
}
