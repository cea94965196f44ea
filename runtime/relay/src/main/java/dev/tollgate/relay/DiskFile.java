package dev.tollgate.relay;

import dev.tollgate.relay.hop.Body;
import io.vertx.core.Future;
import io.vertx.core.WorkerExecutor;
import java.io.IOException;
import java.nio.file.Path;

record DiskFile(
        Path path,
        FileStamps stamps,
        FileStamps lastingStamps,
        boolean isImmutable,
        WorkerExecutor disk,
        Digests digests)
        implements StoredFile {
    @Override
    public Future<String> digest() {
        return digests.of(path, stamps);
    }

    @Override
    public Future<Body> open(ByteRange range) {
        return disk.executeBlocking(() -> new FileBody(this, range, disk), false);
    }

    /** Whether its path still leads to this version. */
    boolean isUnchanged() throws IOException {
        FileStamps now = FileStamps.of(path);
        return now.equals(stamps) || (isImmutable && now.byBirthOf(path).equals(lastingStamps));
    }

    @Override
    public Future<CopyView> describe(FileVersion version) {
        return disk.executeBlocking(() -> CopyView.of(path, version), false);
    }
}
