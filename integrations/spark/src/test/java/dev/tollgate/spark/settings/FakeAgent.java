package dev.tollgate.spark.settings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;

/** Has no queries. A token's text is its tenant's name, or {@code all}. It knows no token while it is not {@link #ready}. */
public final class FakeAgent implements AutoCloseable {
    volatile boolean ready = true;

    private final HttpServer server;

    public FakeAgent() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::answer);
        server.start();
    }

    public URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String tenant =
                    exchange.getRequestHeaders().getFirst("Authorization").substring("Bearer ".length());
            boolean owns = tenant.equals("all")
                    || exchange.getRequestURI().getPath().startsWith("/v1/queries/" + tenant + ":");
            byte[] body = "{\"error\": \"No.\"}".getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "application/json");
            exchange.sendResponseHeaders(!ready ? 401 : owns ? 404 : 403, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
