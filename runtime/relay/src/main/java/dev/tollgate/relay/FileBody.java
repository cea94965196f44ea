package dev.tollgate.relay;

import dev.tollgate.relay.hop.Body;
import io.vertx.core.Future;
import io.vertx.core.WorkerExecutor;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.LinkOption;
import java.nio.file.StandardOpenOption;

/** A range of one version of a file. It fails as soon as the file changes, so no byte of another version is sent. */
final class FileBody implements Body {
    private final DiskFile version;
    private final FileChannel file;
    private final WorkerExecutor disk;
    private final long end;
    private volatile long position;
    private volatile byte[] chunk = new byte[0];

    FileBody(DiskFile version, ByteRange range, WorkerExecutor disk) throws IOException {
        this.version = version;
        file = FileChannel.open(version.path(), StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS);
        this.disk = disk;
        position = range.from();
        end = range.from() + range.length();
    }

    @Override
    public Future<Buffer> next(int bytes) {
        int length = (int) Math.min(bytes, end - position);
        return length == 0 ? Future.succeededFuture(Buffer.buffer()) : disk.executeBlocking(() -> read(length), false);
    }

    private Buffer read(int length) throws IOException {
        byte[] into = chunk.length < length ? new byte[length] : chunk;
        chunk = into;
        long from = position;
        int got = file.read(ByteBuffer.wrap(into, 0, length), from);
        if (got <= 0 || !version.isUnchanged()) {
            throw new IOException("The file has changed.");
        }
        position = from + got;
        return Buffer.buffer(got).appendBytes(into, 0, got);
    }

    @Override
    public void close() {
        disk.executeBlocking(
                () -> {
                    file.close();
                    return true;
                },
                false);
    }
}
