package dev.tollgate.benchmarks.wire;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.BooleanSupplier;

/** Stands between two loopback ports, and can drop either direction's bytes without closing anything. */
final class Wire implements AutoCloseable {
    volatile boolean carriesOut = true;
    volatile boolean carriesBack = true;

    private final ServerSocket listener = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());

    Wire(int toPort) throws IOException {
        inBackground(() -> {
            while (!listener.isClosed()) {
                Socket near = listener.accept();
                Socket far = new Socket(InetAddress.getLoopbackAddress(), toPort);
                inBackground(() -> pump(near, far, () -> carriesOut));
                inBackground(() -> pump(far, near, () -> carriesBack));
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    private static void pump(Socket from, Socket to, BooleanSupplier carries) throws IOException {
        byte[] bytes = new byte[1 << 16];
        for (int read; (read = from.getInputStream().read(bytes)) > 0; ) {
            if (carries.getAsBoolean()) {
                to.getOutputStream().write(bytes, 0, read);
            }
        }
    }

    private interface Work {
        void run() throws IOException;
    }

    private static void inBackground(Work work) {
        Thread thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException closed) {
                // The trial is over.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }
}
