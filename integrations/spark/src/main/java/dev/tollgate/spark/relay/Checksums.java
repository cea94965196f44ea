package dev.tollgate.spark.relay;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.apache.hadoop.fs.ChecksumException;
import org.jspecify.annotations.Nullable;

/**
 * The {@code .NAME.crc} that Hadoop's local file system writes beside a file, and checks every read against. Hadoop's own
 * checker reads 16 KB at a time, each of which would be a round trip.
 */
final class Checksums {
    private static final int MAGIC = 0x63726300; // "crc\0"
    private static final int HEADER_BYTES = 8;

    /** Enough for a file of half a megabyte, which then needs no further request. */
    private static final int HEAD_BYTES = 4096;

    /** Each chunk of this length has a sum. */
    final int chunkBytes;

    private final RemoteFile sums;
    private final ByteBuffer head;

    private Checksums(RemoteFile sums, ByteBuffer head) {
        this.sums = sums;
        this.head = head;
        chunkBytes = head.getInt(Integer.BYTES);
    }

    /** Null if there are none. Hadoop too ignores a file that does not begin as sums do. */
    static @Nullable Checksums at(RelayClient relay) throws IOException {
        RemoteFile sums;
        try {
            sums = relay.open(null);
        } catch (RelayFault fault) {
            if (fault.isMissing()) {
                return null;
            }
            throw fault;
        }
        ByteBuffer head = ByteBuffer.wrap(sums.read(0, (int) Math.min(HEAD_BYTES, sums.length())));
        return head.limit() >= HEADER_BYTES && head.getInt(0) == MAGIC && head.getInt(Integer.BYTES) > 0
                ? new Checksums(sums, head)
                : null;
    }

    /** The bytes are whole chunks, but at the file's end. */
    void verify(long position, byte[] bytes) throws IOException {
        int count = bytes.length;
        long from = HEADER_BYTES + position / chunkBytes * Integer.BYTES;
        int length = (int) ((count + (long) chunkBytes - 1) / chunkBytes) * Integer.BYTES;
        if (from + length > sums.length()) {
            throw mismatch(position);
        }
        ByteBuffer wanted = from + length <= head.limit()
                ? head.slice((int) from, length)
                : ByteBuffer.wrap(sums.read(from, length));
        CRC32 sum = new CRC32();
        for (long done = 0; done < count; done += chunkBytes) {
            sum.reset();
            sum.update(bytes, (int) done, (int) Math.min(chunkBytes, count - done));
            if ((int) sum.getValue() != wanted.getInt()) {
                throw mismatch(position + done);
            }
        }
    }

    private ChecksumException mismatch(long position) {
        return new ChecksumException(
                "Checksum error at byte " + position + ", by " + sums.relay().url(), position);
    }
}
