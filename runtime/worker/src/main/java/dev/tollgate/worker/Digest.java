package dev.tollgate.worker;

import java.util.zip.CRC32C;

/** The length and the CRC-32C of a stream, as one of its ends saw it. */
public record Digest(long bytes, long checksum) {
    /** A digest in the making. */
    static final class Running {
        private final CRC32C checksum = new CRC32C();
        private long bytes;

        void add(byte[] more) {
            checksum.update(more);
            bytes += more.length;
        }

        long bytes() {
            return bytes;
        }

        Digest digest() {
            return new Digest(bytes, checksum.getValue());
        }
    }
}
