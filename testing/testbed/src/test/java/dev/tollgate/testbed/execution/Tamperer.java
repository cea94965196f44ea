package dev.tollgate.testbed.execution;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** A link that collects each stream, and passes on what {@link #fault} makes of it, array after array. */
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
            try (Socket reader = server.accept();
                    Socket source = new Socket(server.getInetAddress(), targetPort)) {
                // It passes no receipts on, so it must promise none.
                String request = head(reader.getInputStream())
                        .replaceAll("(?i)(Tollgate-Receipts|Transfer-Encoding):.*\r\n", "");
                source.getOutputStream()
                        .write(request.replaceFirst("\r\n", "\r\nConnection: close\r\n")
                                .getBytes(US_ASCII));
                head(source.getInputStream());
                List<byte[]> versions = fault.apply(collect(source));
                int length =
                        versions.stream().mapToInt(version -> version.length).sum();
                OutputStream out = reader.getOutputStream();
                out.write(("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: " + length + "\r\n\r\n")
                        .getBytes(US_ASCII));
                for (byte[] version : versions) {
                    out.write(version);
                }
                // Closing with receipts unread would reset the connection, and lose the end of the stream.
                reader.getInputStream().transferTo(OutputStream.nullOutputStream());
            } catch (IOException closed) {
                // The stream's job, or the test, is over.
            }
        }
    }

    private static String head(InputStream in) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) new DataInputStream(in).readUnsignedByte());
        }
        return head.toString();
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
