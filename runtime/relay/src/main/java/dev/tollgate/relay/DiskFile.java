package dev.tollgate.relay;

import dev.tollgate.relay.hop.Body;
import io.vertx.core.Future;
import io.vertx.core.WorkerExecutor;
import java.nio.file.Path;

record DiskFile(Path path, FileStamps stamps, WorkerExecutor disk, Digests digests) implements StoredFile {
    @Override
    public Future<String> digest() {
        return digests.of(path, stamps);
    }

    @Override
    public Future<Body> open(ByteRange range) {
        return disk.executeBlocking(() -> new FileBody(path, stamps, range, disk), false);
    }

    @Override
    public Future<CopyView> describe(FileVersion version) {
        return disk.executeBlocking(() -> CopyView.of(path, version), false);
    }
}
