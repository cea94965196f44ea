package dev.tollgate.replica.wire;

import static java.util.Objects.requireNonNull;

import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Errors;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * A connection of messages, each after its length. With Netty only a channel's own loop may write, and waking that loop costs
 * more than the write. Here the sender writes for itself, and never blocks. The wire's one thread reads, and writes what the
 * socket had no room for.
 */
public final class Wire {
    /** The dialler's first byte. Neither HTTP/2 nor TLS begins with it. */
    static final byte MARK = (byte) 0xF7;

    static final int MOST_MESSAGE_BYTES = 4 << 20;
    private static final int MOST_QUEUED_BYTES = 2 * MOST_MESSAGE_BYTES;

    /** The JDK copies all that it is given, however little the socket then takes. */
    private static final int MOST_BYTES_AT_ONCE = 256 << 10;

    private static final int FIRST_BUFFER_BYTES = 64 << 10;
    private static final long MOST_SILENCE_MS = 30_000;

    /** Called on the wire's thread, which it may hold up. A fault closes the wire. */
    public interface Receiver {
        /** From now on messages may be sent. */
        void opened(Wire wire) throws IOException;

        /** The buffer is valid only during the call. */
        void received(Wire wire, ByteBuffer message) throws IOException;

        void closed(Wire wire, Throwable cause);
    }

    private final SocketChannel channel;
    private final Selector selector;
    private final SelectionKey key;
    private final @Nullable Cipher cipher;
    private final Receiver receiver;

    private final Deque<ByteBuffer> queued = new ArrayDeque<>();
    private volatile int queuedBytes;
    private volatile @Nullable Throwable ended;
    private ByteBuffer incoming = ByteBuffer.allocate(FIRST_BUFFER_BYTES);
    private boolean opened;

    /** It closes the channel if it fails. */
    Wire(SocketChannel channel, @Nullable Cipher cipher, Receiver receiver) throws IOException {
        this.channel = channel;
        this.cipher = cipher;
        this.receiver = receiver;
        try {
            channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            selector = Selector.open();
        } catch (IOException fault) {
            channel.close();
            throw fault;
        }
        key = channel.register(selector, 0);
    }

    /** Returns at once. The address may be unresolved. */
    public static Wire dial(InetSocketAddress address, @Nullable WireTls tls, Receiver receiver) throws IOException {
        Wire wire = new Wire(SocketChannel.open(), tls == null ? null : tls.toDial(address), receiver);
        wire.start(address);
        return wire;
    }

    void start(@Nullable InetSocketAddress toDial) {
        Threads.named(toDial == null ? "wire-in" : "wire-out")
                .newThread(() -> run(toDial))
                .start();
    }

    /** Whether the socket has taken all that was sent. */
    public boolean isDrained() {
        return queuedBytes == 0;
    }

    /** From any thread. A fault is told to the receiver. */
    public void send(MessageLite message) {
        try {
            int length = message.getSerializedSize();
            ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + length).putInt(0, length);
            message.writeTo(CodedOutputStream.newInstance(frame.array(), Integer.BYTES, length));
            write(frame);
        } catch (IOException fault) {
            end(fault);
        }
    }

    /** Returns at once. The receiver is given no further message, but may be in the middle of one. */
    public void close() {
        end(new ClosedChannelException());
    }

    private synchronized void end(Throwable cause) {
        if (ended == null) {
            ended = cause;
            selector.wakeup();
        }
    }

    private synchronized void write(ByteBuffer plain) throws IOException {
        if (ended != null) {
            throw new ClosedChannelException();
        }
        if (queuedBytes > MOST_QUEUED_BYTES) {
            throw new IOException("the other end does not read");
        }
        boolean wasDrained = isDrained();
        queue(cipher == null ? plain : cipher.seal(plain));
        if (wasDrained && !flush()) {
            selector.wakeup();
        }
    }

    private synchronized void queue(ByteBuffer bytes) {
        queued.add(bytes);
        queuedBytes += bytes.remaining();
    }

    /** False if some is left. */
    private synchronized boolean flush() throws IOException {
        for (ByteBuffer next; (next = queued.peek()) != null; ) {
            ByteBuffer part = next.slice(next.position(), Math.min(next.remaining(), MOST_BYTES_AT_ONCE));
            int written = channel.write(part);
            next.position(next.position() + written);
            queuedBytes -= written;
            if (part.hasRemaining()) {
                return false;
            }
            if (!next.hasRemaining()) {
                queued.remove();
            }
        }
        return true;
    }

    private void run(@Nullable InetSocketAddress toDial) {
        try (channel;
                selector;
                cipher) {
            try {
                if (toDial != null) {
                    connect(toDial);
                }
                serve();
            } catch (IOException | RuntimeException | Error fault) {
                end(fault);
                Errors.reportIfFatal(fault);
            }
        } catch (IOException inClosing) {
            end(inClosing);
        }
        receiver.closed(this, requireNonNull(ended));
    }

    private void connect(InetSocketAddress address) throws IOException {
        channel.connect(new InetSocketAddress(address.getHostString(), address.getPort()));
        long sinceNanos = System.nanoTime();
        while (!channel.finishConnect()) {
            await(SelectionKey.OP_CONNECT, sinceNanos);
        }
        queue(ByteBuffer.wrap(new byte[] {MARK}));
    }

    private void serve() throws IOException {
        if (cipher != null) {
            cipher.begin();
        }
        long heardNanos = System.nanoTime();
        while (ended == null) {
            deliver();
            if (!isDrained()) {
                flush();
            }
            await(isDrained() ? SelectionKey.OP_READ : SelectionKey.OP_READ | SelectionKey.OP_WRITE, heardNanos);
            int read = readInto(cipher == null ? room(1) : cipher.sealed());
            if (read < 0) {
                throw new EOFException("the other end has closed");
            }
            heardNanos = read > 0 ? System.nanoTime() : heardNanos;
        }
    }

    private int readInto(ByteBuffer buffer) throws IOException {
        int read = channel.read(buffer.limit(Math.min(buffer.capacity(), buffer.position() + MOST_BYTES_AT_ONCE)));
        buffer.limit(buffer.capacity());
        return read;
    }

    private void await(int events, long heardNanos) throws IOException {
        key.interestOps(events);
        if (ended != null) {
            throw new ClosedChannelException();
        }
        if (selector.select(ready -> {}, MOST_SILENCE_MS) == 0
                && System.nanoTime() - heardNanos >= TimeUnit.MILLISECONDS.toNanos(MOST_SILENCE_MS)) {
            throw new SocketTimeoutException("the other end is silent");
        }
    }

    private void deliver() throws IOException {
        if (cipher != null) {
            cipher.open(this::room, () -> write(ByteBuffer.allocate(0)));
        }
        if (!opened && (cipher == null || cipher.admit(this::close))) {
            opened = true;
            receiver.opened(this);
        }
        int start = 0;
        while (ended == null && incoming.position() - start >= Integer.BYTES) {
            int length = incoming.getInt(start);
            if (length < 0 || length > MOST_MESSAGE_BYTES) {
                throw new IOException("a message of " + length + " bytes");
            }
            if (incoming.position() - start < Integer.BYTES + length) {
                break;
            }
            receiver.received(this, incoming.slice(start + Integer.BYTES, length));
            start += Integer.BYTES + length;
        }
        if (start > 0) {
            incoming.flip().position(start).compact();
        }
    }

    /** The buffer of what has come in, with at least that much free. */
    private ByteBuffer room(int bytes) {
        if (incoming.remaining() < bytes) {
            incoming = ByteBuffer.allocate(2 * incoming.capacity() + bytes).put(incoming.flip());
        }
        return incoming;
    }
}
