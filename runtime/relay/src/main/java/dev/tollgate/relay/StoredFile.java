package dev.tollgate.relay;

import dev.tollgate.relay.hop.Body;
import io.vertx.core.Future;

/** One whole version of a file on a disk, or of an object in a bucket. No method gives bytes of another. */
interface StoredFile {
    FileStamps stamps();

    /** Where the bytes cannot change in place, these stay the same through a new mode, owner or link. */
    default FileStamps lastingStamps() {
        return stamps();
    }

    /** The SHA-256 of its contents. */
    Future<String> digest();

    Future<Body> open(ByteRange range);

    Future<CopyView> describe(FileVersion version);
}
