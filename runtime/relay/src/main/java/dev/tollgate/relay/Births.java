package dev.tollgate.relay;

import com.sun.jna.LastErrorException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Asks Linux when a file was made. Java's {@code creationTime} will not do: where it has none, it may give the modification time. */
final class Births {
    private static final int AT_FDCWD = -100;
    private static final int STATX_BTIME = 0x800;

    // A struct statx is the same on every processor. Its first field says which others are set.
    private static final int STATX_BYTES = 256;
    private static final int SECONDS_AT = 80;
    private static final int NANOS_AT = 88;

    private Births() {}

    /** Null if it is not known. FUSE may make one up, and a reproducible disk image has a fixed one, in whole seconds. */
    static @Nullable FileTime of(Path file) throws IOException {
        if (!Writers.areKnownAt(file)) {
            return null;
        }
        ByteBuffer answer = ByteBuffer.allocate(STATX_BYTES).order(ByteOrder.nativeOrder());
        try {
            Writers.Libc.INSTANCE.statx(AT_FDCWD, Writers.nameOf(file), 0, STATX_BTIME, answer.array());
        } catch (LastErrorException | UnsatisfiedLinkError unsupported) {
            return null;
        }
        return (answer.getInt(0) & STATX_BTIME) == 0 || answer.getInt(NANOS_AT) == 0
                ? null
                : FileTime.from(Instant.ofEpochSecond(answer.getLong(SECONDS_AT), answer.getInt(NANOS_AT)));
    }
}
