package dev.tollgate.replica.wire;

import dev.tollgate.transport.OpenConnections;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import org.apache.ratis.thirdparty.io.netty.util.ReferenceCountUtil;
import org.apache.ratis.util.function.CheckedRunnable;

/** One wire's TLS. One thread opens what comes in, while one other may seal what goes out. */
final class Cipher implements AutoCloseable {
    /** A record holds up to 16 KiB, and its header, padding and tag are well under this much more. */
    private static final int RECORD_BYTES = 16 << 10;

    private static final int RECORD_OVERHEAD_BYTES = 256;

    private final SSLEngine engine;
    private final OpenConnections connections;
    private final ByteBuffer sealed = ByteBuffer.allocate(16 * RECORD_BYTES);

    Cipher(SSLEngine engine, OpenConnections connections) {
        this.engine = engine;
        this.connections = connections;
    }

    void begin() throws IOException {
        engine.beginHandshake();
    }

    /** False until the handshake has ended. From then on a revocation runs {@code close}, maybe at once. */
    boolean admit(Runnable close) {
        boolean ended = engine.getHandshakeStatus() == HandshakeStatus.NOT_HANDSHAKING;
        if (ended) {
            connections.add(engine, close);
        }
        return ended;
    }

    /** With nothing to seal, it gives what the handshake has to say. */
    ByteBuffer seal(ByteBuffer plain) throws IOException {
        ByteBuffer out =
                ByteBuffer.allocate(plain.remaining() + (plain.remaining() / RECORD_BYTES + 1) * RECORD_OVERHEAD_BYTES);
        while (true) {
            SSLEngineResult result = checked(engine.wrap(plain, out));
            if (result.getStatus() == Status.BUFFER_OVERFLOW) {
                out = ByteBuffer.allocate(out.capacity() + engine.getSession().getPacketBufferSize())
                        .put(out.flip());
            } else if (!plain.hasRemaining()) {
                return out.flip();
            } else if (result.bytesConsumed() == 0 && result.bytesProduced() == 0) {
                throw new IOException("the other end has begun another handshake");
            }
        }
    }

    /** Where the socket's bytes go. */
    ByteBuffer sealed() {
        return sealed;
    }

    /**
     * Opens each whole record that has come in.
     *
     * @param room gives the buffer to add to, with that much free
     * @param answer seals nothing, and sends what that gives
     */
    void open(IntFunction<ByteBuffer> room, CheckedRunnable<IOException> answer) throws IOException {
        sealed.flip();
        for (boolean more = true; more; ) {
            SSLEngineResult result =
                    checked(engine.unwrap(sealed, room.apply(engine.getSession().getApplicationBufferSize())));
            HandshakeStatus next = result.getHandshakeStatus();
            if (next == HandshakeStatus.NEED_TASK) {
                runTasks();
            } else if (next == HandshakeStatus.NEED_WRAP) {
                answer.run();
            } else {
                more = result.bytesConsumed() + result.bytesProduced() > 0
                        && (sealed.hasRemaining() || next != HandshakeStatus.NOT_HANDSHAKING);
            }
        }
        sealed.compact();
    }

    private void runTasks() {
        for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
            task.run();
        }
    }

    private static SSLEngineResult checked(SSLEngineResult result) throws IOException {
        if (result.getStatus() == Status.CLOSED) {
            throw new EOFException("TLS has been closed");
        }
        return result;
    }

    @Override
    public void close() {
        connections.remove(engine);
        ReferenceCountUtil.release(engine);
    }
}
