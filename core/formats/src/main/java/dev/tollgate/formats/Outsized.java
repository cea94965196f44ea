package dev.tollgate.formats;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * Release 0.2.0 could commit a configuration that no frame holds, and a list of resources never shrinks. Such a list repeats
 * each tenant's name for every site, so it fits once it is compressed. Anything smaller is left as it is.
 */
final class Outsized {
    /** A frame between nodes holds 64 MiB, and a page of events may be in it too. */
    private static final int MAX_PLAIN_BYTES = 60 << 20;

    private static final int MAX_UNPACKED_BYTES = 1 << 30;

    private Outsized() {}

    static byte[] pack(byte[] plain) {
        if (plain.length <= MAX_PLAIN_BYTES || plain.length > MAX_UNPACKED_BYTES) {
            return plain;
        }
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(plain);
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
        return packed.toByteArray();
    }

    /** Plain bytes are Smile, which begins with a colon. */
    static boolean isPacked(byte[] bytes) {
        return bytes.length > 0 && bytes[0] == (byte) GZIPInputStream.GZIP_MAGIC;
    }

    static byte[] unpack(byte[] bytes, long mostBytes) {
        if (!isPacked(bytes)) {
            return bytes;
        }
        try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            byte[] plain = in.readNBytes((int) Math.min(mostBytes, MAX_UNPACKED_BYTES));
            if (in.read() >= 0) {
                throw new IOException("a value of over " + (plain.length >> 20) + " MiB. Give this node a larger heap");
            }
            return plain;
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }
}
