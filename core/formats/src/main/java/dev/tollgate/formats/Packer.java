package dev.tollgate.formats;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes values one after another, with no names or types. {@link Unpacker} reads them. */
public final class Packer {
    /** A decimal's lowest bits give its places, or say that its eight bytes follow. */
    static final int PLACES_BITS = 3;

    static final int NOT_DECIMAL = 7;

    private static final int MOST_PLACES = 6;
    private static final double LARGEST_DECIMAL = 1e9;
    private static final int SHORT_TEXT = 16;

    private byte[] bytes = new byte[256];
    private int size;
    private TextPool.@Nullable Builder pool;

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    public byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    /** Where the texts of records go from now on. With null they are written in place. */
    public void usePool(TextPool.@Nullable Builder texts) {
        pool = texts;
    }

    public void append(byte[] source, int from, int to) {
        room(to - from);
        System.arraycopy(source, from, bytes, size, to - from);
        size += to - from;
    }

    public void append(Packer other) {
        append(other.bytes, 0, other.size);
    }

    /** With its length. */
    public void blob(byte[] value) {
        count(value.length);
        append(value, 0, value.length);
    }

    public void count(long value) {
        room(10);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[size++] = (byte) (rest | 0x80);
        }
        bytes[size++] = (byte) rest;
    }

    void flag(boolean value) {
        count(value ? 1 : 0);
    }

    /** Exact. The low bytes of a round number are zero, and so cost nothing this way round. */
    void number(double value) {
        count(Long.reverseBytes(Double.doubleToLongBits(value)));
    }

    /** Exact too. People write numbers such as 1.437, which take all of a double's bytes, and two as digits. */
    public void decimal(double value) {
        long bits = Double.doubleToLongBits(value);
        long digits = Math.round(value * 1e6);
        if (value >= 0 && value <= LARGEST_DECIMAL && Double.doubleToLongBits(digits / 1e6) == bits) {
            int places = MOST_PLACES;
            for (; places > 0 && digits % 10 == 0; places--) {
                digits /= 10;
            }
            count(digits << PLACES_BITS | places);
            return;
        }
        count(NOT_DECIMAL);
        room(Long.BYTES);
        for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
            bytes[size++] = (byte) (bits >>> shift);
        }
    }

    public void text(String value) {
        if (!shortAscii(value)) {
            blob(value.getBytes(StandardCharsets.UTF_8));
        }
    }

    /** One more than its number in the pool, or zero and the text. */
    void pooledText(String value) {
        int number = TextPool.Builder.NOT_POOLED;
        if (pool != null) {
            number = pool.numberOf(value);
            count(number + 1L);
        }
        if (number == TextPool.Builder.NOT_POOLED) {
            text(value);
        }
    }

    void pooledTexts(List<String> values) {
        count(values.size());
        for (int index = 0; index < values.size(); index++) {
            pooledText(values.get(index));
        }
    }

    /** Most texts are the names of sites, which this writes without a copy. False if it has written nothing. */
    private boolean shortAscii(String value) {
        int length = value.length();
        if (length > SHORT_TEXT) {
            return false;
        }
        room(1 + length);
        int allBits = 0;
        for (int index = 0; index < length; index++) {
            allBits |= value.charAt(index);
            bytes[size + 1 + index] = (byte) value.charAt(index);
        }
        if (allBits >= 0x80) {
            return false;
        }
        bytes[size] = (byte) length;
        size += 1 + length;
        return true;
    }

    <T> void list(List<T> values, BiConsumer<Packer, T> each) {
        count(values.size());
        for (int index = 0; index < values.size(); index++) {
            each.accept(this, values.get(index));
        }
    }

    void texts(List<String> values) {
        count(values.size());
        for (int index = 0; index < values.size(); index++) {
            text(values.get(index));
        }
    }

    <T> void map(Map<String, T> values, BiConsumer<Packer, T> each) {
        count(values.size());
        values.forEach((key, value) -> {
            pooledText(key);
            each.accept(this, value);
        });
    }

    <T> void optional(@Nullable T value, BiConsumer<Packer, T> present) {
        flag(value != null);
        if (value != null) {
            present.accept(this, value);
        }
    }

    public void writeTo(JsonGenerator out) throws IOException {
        out.writeBinary(bytes, 0, size);
    }

    private void room(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, 2 * bytes.length + more);
        }
    }
}
