package dev.tollgate.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tollgate.replica.store.Threads;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.apache.ratis.util.IOUtils;

/** Carries one replica's connections to another, with a delay. It can be cut. */
final class Relay implements Closeable {
    static final byte WIRE_MARK = (byte) 0xF7;

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Set<Socket> open = ConcurrentHashMap.newKeySet();
    private final int target;
    private final long delayMs;
    private volatile boolean cut;
    private volatile long openingMs;
    private volatile String banned;
    private volatile boolean caughtOne;
    private volatile boolean swallowsWireRequests;
    private volatile boolean swallowsWireReplies;

    Relay(int target, long delayMs) throws IOException {
        this.target = target;
        this.delayMs = delayMs;
        Threads.named("relay").newThread(this::accept).start();
    }

    String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    /** Holds each new connection up for that long, as its handshakes are on starved cores. */
    void openSlowly(long millis) {
        openingMs = millis;
    }

    void setCut(boolean now) {
        cut = now;
        if (now) {
            open.forEach(this::drop);
        }
    }

    /** Drops any connection over which that text is sent, so that polls and votes pass and one entry does not. */
    void ban(String text) {
        banned = text;
    }

    /** Loses all that comes back over wires, and maybe all that is sent, and closes nothing. gRPC passes. */
    void silenceWires(boolean requestsToo) {
        swallowsWireRequests = requestsToo;
        swallowsWireReplies = true;
    }

    boolean hasEnforcedBan() {
        return caughtOne;
    }

    private void accept() {
        while (!listener.isClosed()) {
            Socket from = null;
            try {
                from = listener.accept();
                if (cut) {
                    drop(from);
                    continue;
                }
                Socket to = new Socket(InetAddress.getLoopbackAddress(), target);
                open.addAll(List.of(from, to));
                AtomicReference<Byte> first = new AtomicReference<>();
                pipe(from, to, piece -> {
                    first.compareAndSet(null, piece[0]);
                    return swallowsWireRequests && first.get() == WIRE_MARK;
                });
                pipe(to, from, piece -> swallowsWireReplies && Objects.equals(first.get(), WIRE_MARK));
                setCut(cut);
            } catch (IOException refused) {
                Optional.ofNullable(from).ifPresent(this::drop);
            }
        }
    }

    private void pipe(Socket from, Socket to, Predicate<byte[]> swallows) throws IOException {
        to.setTcpNoDelay(true);
        Threads.named("relay").newThread(() -> copy(from, to, swallows)).start();
    }

    private void copy(Socket from, Socket to, Predicate<byte[]> swallows) {
        ScheduledExecutorService line = Executors.newSingleThreadScheduledExecutor(Threads.named("relay"));
        long opensAtNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(openingMs);
        while (System.nanoTime() < opensAtNanos) {
            LockSupport.parkNanos(opensAtNanos - System.nanoTime());
        }
        try {
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = from.getInputStream().read(buffer)) > 0 && !cut; ) {
                byte[] piece = Arrays.copyOf(buffer, length);
                String text = banned;
                if (text != null && new String(piece, ISO_8859_1).contains(text)) {
                    caughtOne = true;
                    break;
                }
                if (!swallows.test(piece)) {
                    Future<?> unused = line.schedule(() -> send(piece, to), delayMs, TimeUnit.MILLISECONDS);
                }
            }
        } catch (IOException closed) {
            drop(from);
        }
        Future<?> unused = line.schedule(() -> drop(to), delayMs, TimeUnit.MILLISECONDS);
        line.shutdown();
    }

    private void send(byte[] piece, Socket to) {
        try {
            to.getOutputStream().write(piece);
        } catch (IOException closed) {
            drop(to);
        }
    }

    private void drop(Socket socket) {
        open.remove(socket);
        IOUtils.cleanup(null, socket);
    }

    @Override
    public void close() throws IOException {
        listener.close();
        setCut(true);
    }
}
