package dev.tollgate.testbed.execution;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** A link that collects each stream, and passes on what {@link #fault} makes of it: one connection for each array. */
final class Tamperer implements AutoCloseable {
    final AtomicLong bytes = new AtomicLong();
    final AtomicInteger streamsEnded = new AtomicInteger();
    volatile Function<byte[], List<byte[]>> fault = List::of;
    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final int targetPort;

    Tamperer(int targetPort) throws IOException {
        this.targetPort = targetPort;
        Thread thread = new Thread(this::serve, "tamperer");
        thread.setDaemon(true);
        thread.start();
    }

    String address() {
        return "127.0.0.1:" + server.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private void serve() {
        while (!server.isClosed()) {
            try (Socket from = server.accept()) {
                for (byte[] version : fault.apply(collect(from))) {
                    try (Socket to = new Socket(server.getInetAddress(), targetPort)) {
                        to.getOutputStream().write(version);
                    }
                }
            } catch (IOException closed) {
                // The stream's job, or the test, is over.
            }
        }
    }

    private byte[] collect(Socket from) throws IOException {
        ByteArrayOutputStream stream = new ByteArrayOutputStream();
        byte[] buffer = new byte[1 << 16];
        for (int size; (size = from.getInputStream().read(buffer)) > 0; ) {
            stream.write(buffer, 0, size);
            bytes.addAndGet(size);
        }
        streamsEnded.incrementAndGet();
        return stream.toByteArray();
    }
}
