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
    private static final int SHORT_TEXT = 16;

    /** A frame's length takes two bytes even if one would do, so that an ordinary value need not be moved. */
    private static final int SHORT_FRAME = 1 << 14;

    private byte[] bytes;
    private int size;

    public Packer() {
        this(256);
    }

    public Packer(int expectedBytes) {
        bytes = new byte[expectedBytes];
    }

    public void count(long value) {
        room(10);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            bytes[size++] = (byte) (rest | 0x80);
        }
        bytes[size++] = (byte) rest;
    }

    public void flag(boolean value) {
        count(value ? 1 : 0);
    }

    /** Exact. The low bytes of a round number are zero, and so cost nothing this way round. */
    public void number(double value) {
        count(Long.reverseBytes(Double.doubleToLongBits(value)));
    }

    public void text(String value) {
        if (!shortAscii(value)) {
            byte[] utf8 = value.getBytes(StandardCharsets.UTF_8);
            blob(utf8);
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

    public <T> void list(List<T> values, BiConsumer<Packer, T> each) {
        count(values.size());
        for (int index = 0; index < values.size(); index++) {
            each.accept(this, values.get(index));
        }
    }

    public void texts(List<String> values) {
        count(values.size());
        for (int index = 0; index < values.size(); index++) {
            text(values.get(index));
        }
    }

    public <T> void map(Map<String, T> values, BiConsumer<Packer, T> each) {
        count(values.size());
        values.forEach((key, value) -> {
            text(key);
            each.accept(this, value);
        });
    }

    public <T> void optional(@Nullable T value, BiConsumer<Packer, T> present) {
        flag(value != null);
        if (value != null) {
            present.accept(this, value);
        }
    }

    /** Puts the value's length before it, so that a reader can skip it, and sees where its optional fields end. */
    public <T> void framed(T value, BiConsumer<Packer, T> pack) {
        room(2);
        int start = size += 2;
        pack.accept(this, value);
        int length = size - start;
        if (length < SHORT_FRAME) {
            bytes[start - 2] = (byte) (length | 0x80);
            bytes[start - 1] = (byte) (length >>> 7);
        } else {
            byte[] packed = Arrays.copyOfRange(bytes, start, size);
            size = start - 2;
            blob(packed);
        }
    }

    /** A frame around the bytes. */
    public void blob(byte[] value) {
        count(value.length);
        raw(value, 0, value.length);
    }

    /** Copies what was packed before. */
    public void raw(byte[] packed, int from, int to) {
        room(to - from);
        System.arraycopy(packed, from, bytes, size, to - from);
        size += to - from;
    }

    public int size() {
        return size;
    }

    /** All that was written, after which it is empty again. */
    public byte[] take() {
        byte[] written = Arrays.copyOf(bytes, size);
        size = 0;
        return written;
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
