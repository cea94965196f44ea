package dev.tollgate.formats;

import dev.tollgate.model.Amounts;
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
    private static final int LONGEST_SHARED_NAME = 128;

    /** Live leases would each hold their own copies of a few names. Threads race here, which can only cause a miss. */
    private static final @Nullable Name[] RECENT_NAMES = new Name[1 << 14];

    /** @param tail its last eight bytes, which are all of most names, and spare a look at the array */
    @SuppressWarnings("ArrayRecordComponent")
    private record Name(long tail, int length, byte[] utf8, String text, List<String> alone) {
        static Name of(long tail, byte[] utf8) {
            String text = new String(utf8, StandardCharsets.UTF_8);
            return new Name(tail, utf8.length, utf8, text, List.of(text));
        }

        boolean is(long otherTail, byte[] bytes, int from, int to) {
            return tail == otherTail
                    && length == to - from
                    && (length <= Long.BYTES || Arrays.equals(utf8, 0, length, bytes, from, to));
        }
    }

    private final byte[] bytes;
    private int at;

    /** Of the frame that is being read. */
    private int end;

    public Unpacker(byte[] bytes) {
        this.bytes = bytes;
        end = bytes.length;
    }

    public int position() {
        return at;
    }

    public boolean hasMore() {
        return at < end;
    }

    /** Skips whatever of the frame is left unread. */
    public <T> T framed(Function<Unpacker, T> unpack) {
        int outer = end;
        int length = size();
        end = at + length;
        T value = unpack.apply(this);
        Objects.checkIndex(at, end + 1);
        at = end;
        end = outer;
        return value;
    }

    public void skipFrame() {
        int length = size();
        at += length;
    }

    public byte[] blob() {
        int length = size();
        at += length;
        return Arrays.copyOfRange(bytes, at - length, at);
    }

    public long count() {
        byte first = bytes[at++];
        return first >= 0 ? first : longCount(first);
    }

    /** Apart, so that the usual single byte is read without a call. */
    private long longCount(byte first) {
        long value = first & 0x7F;
        for (int shift = 7, index = at; ; shift += 7) {
            byte next = bytes[index++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                at = index;
                return value;
            }
        }
    }

    /** Moves past the tag if it comes next. Tags are below 128, and so take one byte. */
    public boolean takeTag(int tag) {
        boolean next = at < end && bytes[at] == tag;
        at += next ? 1 : 0;
        return next;
    }

    public boolean flag() {
        return count() != 0;
    }

    public double number() {
        return Double.longBitsToDouble(Long.reverseBytes(count()));
    }

    public String text() {
        int length = size();
        at += length;
        return new String(bytes, at - length, length, StandardCharsets.UTF_8);
    }

    /** A text that is likely to come again. */
    public String name() {
        return shared().text();
    }

    public List<String> names() {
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

    public <T> List<T> list(Function<Unpacker, T> each) {
        int size = size();
        List<T> values = new ArrayList<>(size);
        for (int index = 0; index < size; index++) {
            values.add(each.apply(this));
        }
        return List.copyOf(values);
    }

    /** In the order of writing. */
    public <T> Map<String, T> map(Function<Unpacker, T> each) {
        int size = size();
        if (size <= 1) {
            return size == 0 ? Map.of() : Map.of(name(), each.apply(this));
        }
        Map<String, T> values = new LinkedHashMap<>(size + size / 2);
        for (int index = 0; index < size; index++) {
            values.put(name(), each.apply(this));
        }
        return values;
    }

    public Map<String, Long> amounts() {
        int size = size();
        Amounts.Builder amounts = new Amounts.Builder(size);
        for (int index = 0; index < size; index++) {
            amounts.add(name(), count());
        }
        return amounts.build();
    }

    public <T> @Nullable T optional(Function<Unpacker, T> present) {
        return flag() ? present.apply(this) : null;
    }

    private Name shared() {
        int length = size();
        int start = at;
        int hash = 0;
        long tail = 0;
        at += length;
        for (int index = start; index < start + length; index++) {
            hash = 31 * hash + bytes[index];
            tail = (tail << Byte.SIZE) | (bytes[index] & 0xFF);
        }
        int slot = (hash ^ hash >>> 14) & (RECENT_NAMES.length - 1);
        Name name = RECENT_NAMES[slot];
        if (name == null || !name.is(tail, bytes, start, at)) {
            name = Name.of(tail, Arrays.copyOfRange(bytes, start, at));
            if (length <= LONGEST_SHARED_NAME) {
                RECENT_NAMES[slot] = name;
            }
        }
        return name;
    }

    /** Every element takes a byte, so damage cannot ask for much memory. */
    private int size() {
        long size = count();
        return (int) Objects.checkIndex(size, end - at + 1L);
    }
}
