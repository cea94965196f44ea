package dev.tollgate.formats;

import dev.tollgate.model.Amounts;
import dev.tollgate.model.SmallMap;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link Packer} wrote. */
public final class Unpacker {
    private static final double[] POWERS_OF_TEN = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6};
    private static final int LONGEST_SHARED_NAME = 128;

    /** Past this, a hash table finds a name sooner than a search does. */
    private static final int MOST_IN_A_SMALL_MAP = 8;

    /** Live leases would each hold their own copies of a few names. Threads race here, which can only cause a miss. */
    private static final @Nullable Name[] RECENT_NAMES = new Name[1 << 14];

    /** The hash of the last text at each place. A text is shared only when it comes again, so IDs push no name out. */
    private static final int[] RECENT_HASHES = new int[RECENT_NAMES.length];

    @SuppressWarnings("ArrayRecordComponent")
    private record Name(byte[] utf8, String text, List<String> alone) {
        static Name of(byte[] utf8) {
            String text = new String(utf8, StandardCharsets.UTF_8);
            return new Name(utf8, text, List.of(text));
        }
    }

    private final byte[] bytes;
    private int at;
    private @Nullable TextPool pool;

    Unpacker(byte[] bytes) {
        this(bytes, 0);
    }

    public Unpacker(byte[] bytes, int from) {
        this.bytes = bytes;
        at = from;
    }

    public int position() {
        return at;
    }

    public boolean hasMore() {
        return at < bytes.length;
    }

    /** See {@link Packer#usePool}. */
    public void usePool(@Nullable TextPool texts) {
        pool = texts;
    }

    public byte[] blob() {
        int length = size();
        at += length;
        return Arrays.copyOfRange(bytes, at - length, at);
    }

    public void skipBlob() {
        int length = size();
        at += length;
    }

    public long count() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = bytes[at++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }

    /** Moves past the tag if it comes next. Tags are below 128, and so take one byte. */
    boolean takeTag(int tag) {
        boolean next = at < bytes.length && bytes[at] == tag;
        at += next ? 1 : 0;
        return next;
    }

    boolean flag() {
        return count() != 0;
    }

    double number() {
        return Double.longBitsToDouble(Long.reverseBytes(count()));
    }

    public double decimal() {
        long packed = count();
        if (packed != Packer.NOT_DECIMAL) {
            return (packed >>> Packer.PLACES_BITS) / POWERS_OF_TEN[(int) (packed & Packer.NOT_DECIMAL)];
        }
        long bits = 0;
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            bits |= (bytes[at++] & 0xFFL) << shift;
        }
        return Double.longBitsToDouble(bits);
    }

    String pooledText() {
        long number = pool == null ? 0 : count();
        return pool == null || number == 0 ? text() : pool.text(number - 1);
    }

    List<String> pooledTexts() {
        int size = size();
        if (size == 1) {
            long number = pool == null ? 0 : count();
            return pool == null || number == 0 ? List.of(text()) : pool.alone(number - 1);
        } else if (size == 2) {
            return List.of(pooledText(), pooledText());
        }
        String[] texts = new String[size];
        for (int index = 0; index < size; index++) {
            texts[index] = pooledText();
        }
        return List.of(texts);
    }

    private String key() {
        return pool == null ? name() : pooledText();
    }

    public String text() {
        int length = size();
        at += length;
        return new String(bytes, at - length, length, StandardCharsets.UTF_8);
    }

    /** A text that is likely to come again. */
    String name() {
        return shared().text();
    }

    List<String> names() {
        int size = size();
        if (size == 1) {
            return shared().alone();
        }
        String[] names = new String[size];
        for (int index = 0; index < size; index++) {
            names[index] = name();
        }
        return List.of(names);
    }

    <T> List<T> list(Function<Unpacker, T> each) {
        int size = size();
        List<T> values = new ArrayList<>(size);
        for (int index = 0; index < size; index++) {
            values.add(each.apply(this));
        }
        return List.copyOf(values);
    }

    /** In the order of writing. */
    <T> Map<String, T> map(Function<Unpacker, T> each) {
        int size = size();
        if (size == 0) {
            return Map.of();
        } else if (size <= MOST_IN_A_SMALL_MAP) {
            SmallMap.Builder<T> few = new SmallMap.Builder<>(size);
            for (int index = 0; index < size; index++) {
                few.add(key(), each.apply(this));
            }
            return few.build();
        }
        Map<String, T> values = new LinkedHashMap<>(size + size / 2);
        for (int index = 0; index < size; index++) {
            values.put(key(), each.apply(this));
        }
        return values;
    }

    Map<String, Long> amounts() {
        int size = size();
        Amounts.Builder amounts = new Amounts.Builder(size);
        for (int index = 0; index < size; index++) {
            amounts.add(key(), count());
        }
        return amounts.build();
    }

    <T> @Nullable T optional(Function<Unpacker, T> present) {
        return flag() ? present.apply(this) : null;
    }

    private Name shared() {
        int length = size();
        int start = at;
        int hash = 0;
        for (; at < start + length; at++) {
            hash = 31 * hash + bytes[at];
        }
        int slot = (hash ^ hash >>> 14) & (RECENT_NAMES.length - 1);
        if (RECENT_HASHES[slot] != hash) {
            RECENT_HASHES[slot] = hash;
            return Name.of(Arrays.copyOfRange(bytes, start, at));
        }
        Name name = RECENT_NAMES[slot];
        if (name == null || !Arrays.equals(name.utf8(), 0, name.utf8().length, bytes, start, at)) {
            name = Name.of(Arrays.copyOfRange(bytes, start, at));
            if (length <= LONGEST_SHARED_NAME) {
                RECENT_NAMES[slot] = name;
            }
        }
        return name;
    }

    /** Every element takes a byte, so damage cannot ask for much memory. */
    private int size() {
        long size = count();
        return (int) Objects.checkIndex(size, bytes.length - at + 1L);
    }
}
