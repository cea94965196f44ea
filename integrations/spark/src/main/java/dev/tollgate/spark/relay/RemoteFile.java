package dev.tollgate.spark.relay;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One version of a file behind a relay. A read fails if the file has changed since.
 *
 * @param version its ETag
 */
record RemoteFile(RelayClient relay, long length, String version) {
    private static final Pattern TIME_AND_SIZE = Pattern.compile("\"(\\p{XDigit}{1,16})-.*\"");

    /** The ETag begins with it, in nanoseconds. Last-Modified has only whole seconds. */
    long modifiedMs() throws IOException {
        Matcher fields = TIME_AND_SIZE.matcher(version);
        if (!fields.matches()) {
            throw new IOException("The ETag of " + relay.url() + " is " + version + ", which has no time.");
        }
        return Math.floorDiv(Long.parseUnsignedLong(fields.group(1), 16), 1_000_000);
    }

    void read(long position, byte[] into, int offset, int count) throws IOException {
        new Transfer(relay, version, position, position + count, ByteBuffer.wrap(into, offset, count)::put).finish();
    }

    byte[] read(long position, int count) throws IOException {
        byte[] bytes = new byte[count];
        read(position, bytes, 0, count);
        return bytes;
    }
}
