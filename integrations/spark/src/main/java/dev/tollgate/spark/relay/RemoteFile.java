package dev.tollgate.spark.relay;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One version of a file behind a relay. A read fails if the file has changed since.
 *
 * @param version its ETag, or null from a relay that gives none
 */
record RemoteFile(RelayClient relay, long length, @Nullable String version) {
    void read(long position, byte[] into, int offset, int count) throws IOException {
        new Transfer(relay, version, position, position + count, ByteBuffer.wrap(into, offset, count)::put).finish();
    }

    byte[] read(long position, int count) throws IOException {
        byte[] bytes = new byte[count];
        read(position, bytes, 0, count);
        return bytes;
    }
}
