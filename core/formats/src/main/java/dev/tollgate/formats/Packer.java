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
final class Packer {
    private static final int SHORT_TEXT = 16;

    private byte[] bytes = new byte[256];
    private int size;

    void count(long value) {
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

    void text(String value) {
        if (!shortAscii(value)) {
            byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
            count(utf8.length);
            room(utf8.length);
            System.arraycopy(utf8, 0, bytes, size, utf8.length);
            size += utf8.length;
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
            text(key);
            each.accept(this, value);
        });
    }

    <T> void optional(@Nullable T value, BiConsumer<Packer, T> present) {
        flag(value != null);
        if (value != null) {
            present.accept(this, value);
        }
    }

    void writeTo(JsonGenerator out) throws IOException {
        out.writeBinary(bytes, 0, size);
    }

    private void room(int more) {
        if (bytes.length - size < more) {
            bytes = Arrays.copyOf(bytes, 2 * bytes.length + more);
        }
    }
}
