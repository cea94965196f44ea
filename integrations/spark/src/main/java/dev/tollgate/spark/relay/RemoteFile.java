package dev.tollgate.spark.relay;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One version of a file behind a relay. A read fails if the file has changed since.
 *
 * @param version its ETag, or null from a relay that gives none
 */
record RemoteFile(RelayClient relay, long length, @Nullable String version) {
    private static final Pattern TIME_AND_SIZE = Pattern.compile("\"(\\p{XDigit}{1,16})-.*\"");

    /** The ETag begins with it, in nanoseconds. Last-Modified has only whole seconds. */
    OptionalLong modifiedMs() {
        Matcher fields = TIME_AND_SIZE.matcher(requireNonNullElse(version, ""));
        return fields.matches()
                ? OptionalLong.of(Math.floorDiv(Long.parseUnsignedLong(fields.group(1), 16), 1_000_000))
                : OptionalLong.empty();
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
