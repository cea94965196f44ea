package dev.tollgate.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tollgate.replica.store.Threads;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.util.IOUtils;

/** Carries one replica's connections to another, with a delay. It can be cut. */
final class CuttableProxy implements Closeable {
    /** Shared, since a JVM on a busy machine starts threads slowly, and one at a time. */
    private static final ExecutorService THREADS = Executors.newCachedThreadPool(Threads.named("proxy"));

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Set<Socket> open = ConcurrentHashMap.newKeySet();
    private final InetSocketAddress target;
    private final long delayMs;
    private volatile boolean cut;
    private volatile String banned;
    private volatile boolean caughtOne;

    CuttableProxy(InetSocketAddress target, long delayMs) throws IOException {
        this.target = target;
        this.delayMs = delayMs;
        THREADS.execute(this::accept);
    }

    String address() {
        return "127.0.0.1:" + listener.getLocalPort();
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
                Socket to = new Socket(target.getAddress(), target.getPort());
                open.addAll(List.of(from, to));
                pipe(from, to);
                pipe(to, from);
                setCut(cut);
            } catch (IOException refused) {
                Optional.ofNullable(from).ifPresent(this::drop);
            }
        }
    }

    private void pipe(Socket from, Socket to) throws IOException {
        to.setTcpNoDelay(true);
        THREADS.execute(() -> copy(from, to));
    }

    private void copy(Socket from, Socket to) {
        ScheduledExecutorService line = Executors.newSingleThreadScheduledExecutor(Threads.named("proxy"));
        try {
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = from.getInputStream().read(buffer)) > 0 && !cut; ) {
                byte[] piece = Arrays.copyOf(buffer, length);
                String text = banned;
                if (text != null && new String(piece, ISO_8859_1).contains(text)) {
                    caughtOne = true;
                    break;
                }
                afterDelay(line, () -> send(piece, to));
            }
        } catch (IOException closed) {
            drop(from);
        }
        afterDelay(line, () -> drop(to));
        line.shutdown();
    }

    private void afterDelay(ScheduledExecutorService line, Runnable work) {
        if (delayMs > 0) {
            Future<?> unused = line.schedule(work, delayMs, TimeUnit.MILLISECONDS);
        } else {
            work.run();
        }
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
