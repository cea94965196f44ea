package dev.tollgate.relay;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a relay says of its own site's copy of a file, for an engine that must compare copies.
 *
 * @param etag it ends with the SHA-256 of the contents
 * @param identity {@code INODE@CHANGE_TIME_NS}, by which a client can tell that its own mount shows this very copy
 */
record CopyView(
        long size, long modifiedMs, String etag, @Nullable String identity) {
    static CopyView of(Path file, FileVersion version) throws IOException {
        FileStamps stamps = version.stamps();
        long changedNs = stamps.changed().to(TimeUnit.NANOSECONDS);
        // FUSE makes up inodes and change times, and a reproducible disk image has a fixed one, in whole seconds.
        boolean isKernelsOwn = Writers.areKnownAt(file) && changedNs % 1_000_000_000 != 0;
        return new CopyView(
                stamps.size(),
                stamps.modified().toMillis(),
                version.etag(),
                isKernelsOwn ? Files.getAttribute(file, "unix:ino") + "@" + changedNs : null);
    }
}
