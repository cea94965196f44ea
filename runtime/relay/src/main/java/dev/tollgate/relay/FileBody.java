package dev.tollgate.relay;

import dev.tollgate.relay.hop.Body;
import io.vertx.core.Future;
import io.vertx.core.WorkerExecutor;
import io.vertx.core.buffer.Buffer;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** A range of an open file. */
final class FileBody implements Body {
    private final FileChannel file;
    private final WorkerExecutor disk;
    private final long end;
    private volatile long position;
    private volatile byte[] chunk = new byte[0];

    FileBody(FileChannel file, ByteRange range, WorkerExecutor disk) {
        this.file = file;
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
        if (got <= 0) {
            throw new EOFException("The file has become shorter.");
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
