package dev.tollgate.testbed.wan;

import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.ports.Ports;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Three sites with an echo server at c, which is 20 ms from a by way of b, and 60 ms by their own link. */
final class Triangle implements AutoCloseable {
    static final Topology TOPOLOGY = new Topology(
            Stream.of("a", "b", "c").map(name -> new Site(name, "r", 1, 1)).toList(),
            List.of(new Link("a", "b", 8, 0, 10), new Link("b", "c", 8, 0, 10), new Link("a", "c", 8, 0, 60)));

    final ServerSocket server = new ServerSocket(0, 200, InetAddress.getLoopbackAddress());
    final AtomicInteger accepted = new AtomicInteger();
    final Emulator emulator;
    private final int basePort = Ports.freeRange(Gate.Kind.values().length);

    Triangle() throws IOException {
        emulator = new Emulator(new WanConfig("", TOPOLOGY, WanConfig.DEFAULT_BULK_SCALE, gates()));
        var unused = inThread(this::acceptOne);
    }

    List<Gate> gates() {
        return Stream.of(Gate.Kind.values())
                .map(kind -> new Gate(address(kind), "127.0.0.1:" + server.getLocalPort(), "a", "c", kind))
                .toList();
    }

    Socket connect(Gate.Kind kind) throws IOException {
        Socket socket = new Socket();
        socket.setTcpNoDelay(true);
        socket.connect(WanAddresses.parse(address(kind)));
        return socket;
    }

    /** Replaces the cuts. */
    void cut(Cuts cuts) {
        emulator.changeCuts(before -> cuts);
    }

    LinkTraffic link(String name) {
        return emulator.traffic().stream()
                .filter(link -> link.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    static double pingMs(Socket socket) throws IOException {
        long start = System.nanoTime();
        socket.getOutputStream().write(1);
        if (socket.getInputStream().read() != 1) {
            throw new IOException("no echo");
        }
        return (System.nanoTime() - start) / 1e6;
    }

    /** Sends the bytes and the end of the stream, and gives what comes back. */
    static CompletableFuture<byte[]> echo(Socket socket, byte[] bytes) {
        var unused = inThread(() -> {
            socket.getOutputStream().write(bytes);
            socket.shutdownOutput();
            return socket;
        });
        return inThread(() -> {
            try (socket) {
                return socket.getInputStream().readAllBytes();
            }
        });
    }

    @Override
    public void close() throws IOException {
        emulator.close();
        server.close();
    }

    private long acceptOne() throws IOException {
        try (Socket socket = server.accept()) {
            accepted.incrementAndGet();
            var unused = inThread(this::acceptOne);
            socket.setTcpNoDelay(true);
            return socket.getInputStream().transferTo(socket.getOutputStream());
        }
    }

    private String address(Gate.Kind kind) {
        return "127.0.0.1:" + (basePort + List.of(Gate.Kind.values()).indexOf(kind));
    }

    private static <T> CompletableFuture<T> inThread(Callable<T> task) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Thread thread = new Thread(() -> {
            try {
                result.complete(task.call());
            } catch (Exception fault) {
                result.completeExceptionally(fault);
            }
        });
        thread.setDaemon(true);
        thread.start();
        return result;
    }
}
