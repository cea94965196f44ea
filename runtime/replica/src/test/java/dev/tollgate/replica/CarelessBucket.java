package dev.tollgate.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.objects.Payload;
import dev.tollgate.objects.StoreException;
import dev.tollgate.ports.Ports;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/** Serves a folder as an S3 bucket in which every put succeeds, whatever its condition. */
final class CarelessBucket implements AutoCloseable {
    final List<String> written = new CopyOnWriteArrayList<>();

    private final ObjectStore files;
    private final HttpServer server;

    CarelessBucket(Path folder) throws IOException {
        files = ObjectStore.open("file://" + folder, null);
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), Ports.free()), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                try {
                    answer(exchange);
                } catch (StoreException missing) {
                    exchange.sendResponseHeaders(404, -1);
                }
            }
        });
        server.start();
    }

    NodeConfig.Archive asArchive(Path folderForKeys, int graceS) throws IOException {
        Path keys = Files.writeString(
                folderForKeys.resolve("keys"), "[default]\naws_access_key_id = a\naws_secret_access_key = b\n");
        String endpoint = "http://" + Ports.HOST + ":" + server.getAddress().getPort();
        return new NodeConfig.Archive("s3://lake?region=r&endpoint=" + endpoint, keys.toString(), graceS);
    }

    private void answer(HttpExchange exchange) throws IOException {
        byte[] body = exchange.getRequestBody().readAllBytes();
        String key = exchange.getRequestURI().getPath().replaceFirst("/lake/?", "");
        String method = exchange.getRequestMethod();
        if (key.isEmpty()) {
            send(exchange, listing(exchange.getRequestURI().getQuery().replaceFirst(".*prefix=([^&]*).*", "$1")));
            return;
        } else if (method.equals("DELETE")) {
            files.delete(key);
            exchange.sendResponseHeaders(204, -1);
            return;
        } else if (method.equals("PUT")) {
            files.delete(key);
            files.putIfAbsent(key, Payload.of(body));
            written.add(key);
        }
        ObjectInfo object = files.head(key);
        exchange.getResponseHeaders().set("ETag", object.version());
        if (method.equals("GET")) {
            String range = exchange.getRequestHeaders().getFirst("Range").substring("bytes=".length());
            int first = Integer.parseInt(range.substring(0, range.indexOf('-')));
            int last = Integer.parseInt(range.substring(range.indexOf('-') + 1));
            exchange.getResponseHeaders().set("Content-Range", "bytes " + range + "/" + object.length());
            send(exchange, files.read(key, object.version(), first, last - first + 1));
        } else {
            exchange.getResponseHeaders().set("Content-Length", String.valueOf(object.length()));
            exchange.sendResponseHeaders(200, -1);
        }
    }

    private byte[] listing(String prefix) throws IOException {
        return files.listAll(prefix).stream()
                .map(object -> "<Contents><Key>%s</Key><Size>%s</Size><ETag>%s</ETag></Contents>"
                        .formatted(object.key(), object.length(), object.version()))
                .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>"))
                .getBytes(UTF_8);
    }

    private static void send(HttpExchange exchange, byte[] body) throws IOException {
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
