package dev.tollgate.spark.relay;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tollgate.formats.Json;
import dev.tollgate.spark.plan.Copy;
import dev.tollgate.spark.settings.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Serves a folder's files by range, under any query's name, and can refuse one of the requests. */
final class FakeRelay implements AutoCloseable {
    final AtomicInteger requests = new AtomicInteger();
    final AtomicInteger bytesSent = new AtomicInteger();

    /** The number of the request to refuse, counted from 1. */
    volatile int refused;

    volatile boolean namesVersions = true;
    volatile boolean knowsInodes = true;

    /** While it is set, requests wait in {@link #held} for the test to answer them. */
    volatile boolean holds;

    final BlockingQueue<HttpExchange> held = new LinkedBlockingQueue<>();

    private final Path folder;
    private final HttpServer server;
    private String query = "";

    FakeRelay(Path folder) throws IOException {
        this.folder = folder;
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            if (holds) {
                held.add(exchange);
            } else {
                answer(exchange);
            }
        });
        server.start();
    }

    synchronized RelayClient newQuery() {
        query = UUID.randomUUID().toString();
        requests.set(0);
        bytesSent.set(0);
        return new RelayClient("http://localhost:" + server.getAddress().getPort(), new Credentials(null, null))
                .at(query);
    }

    @Override
    public void close() {
        server.stop(0);
    }

    synchronized void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String path = exchange.getRequestURI().getPath().split("/", 3)[2];
            boolean describes = path.startsWith("copies/");
            Path file = folder.resolve(describes ? path.split("/", 3)[2] : path);
            // A failed query's last requests may still be arriving.
            boolean counts = exchange.getRequestURI().getPath().contains(query);
            boolean refuses = counts && requests.incrementAndGet() == refused;
            if (refuses || !Files.exists(file)) {
                exchange.sendResponseHeaders(refuses ? 409 : 404, -1);
                return;
            }
            byte[] bytes = Files.readAllBytes(file);
            FileTime time = Files.getLastModifiedTime(file);
            String version =
                    "\"%x-%x-%x\"".formatted(time.to(TimeUnit.NANOSECONDS), bytes.length, Arrays.hashCode(bytes));
            if (describes) {
                String identity = Files.getAttribute(file, "unix:ino") + "@"
                        + ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.NANOSECONDS);
                byte[] copy =
                        Json.bytes(new Copy(bytes.length, time.toMillis(), version, knowsInodes ? identity : null));
                exchange.sendResponseHeaders(200, copy.length);
                exchange.getResponseBody().write(copy);
                return;
            }
            String wanted = exchange.getRequestHeaders().getFirst("If-Match");
            if (namesVersions) {
                exchange.getResponseHeaders().set("ETag", version);
            }
            if (wanted != null && !wanted.equals(version)) {
                exchange.sendResponseHeaders(412, -1);
            } else if (exchange.getRequestMethod().equals("HEAD")) {
                exchange.getResponseHeaders().set("Content-Length", "" + bytes.length);
                exchange.sendResponseHeaders(200, -1);
            } else {
                String[] ends = exchange.getRequestHeaders().getFirst("Range").split("[=-]", -1);
                int first = Integer.parseInt(ends[1]);
                int length = Math.min(bytes.length, Integer.parseInt(ends[2]) + 1) - first;
                if (length <= 0) {
                    exchange.sendResponseHeaders(416, -1);
                    return;
                }
                exchange.getResponseHeaders()
                        .set("Content-Range", "bytes %d-%d/%d".formatted(first, first + length - 1, bytes.length));
                bytesSent.addAndGet(length);
                exchange.sendResponseHeaders(206, length);
                exchange.getResponseBody().write(bytes, first, length);
            }
        }
    }
}
