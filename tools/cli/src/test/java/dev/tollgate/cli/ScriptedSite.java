package dev.tollgate.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A node on loopback that admits the query q, of 10 cores at site a, with no floor. A test sets its speed. */
final class ScriptedSite implements AutoCloseable {
    /** The last body that came, by the last word of its path. */
    final Map<String, String> heard = new ConcurrentHashMap<>();

    volatile double speed = 1;
    volatile double finishWithinS = 3600;
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    ScriptedSite() throws IOException {
        server.createContext("/", this::serve);
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void serve(HttpExchange exchange) throws IOException {
        String op = exchange.getRequestURI().getPath().replaceAll(".*/", "");
        heard.put(op, new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
        byte[] body = Json.bytes(op.equals("speed") ? speed(speed) : admission());
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    private static Speed speed(double now) {
        return new Speed("q", now, 0, Map.of("a", 10 * now), now < 1 ? "a" : null, 600);
    }

    private QueryRecord admission() {
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "a", List.of("a"), List.of("a"))),
                new Placement.Reserved(Map.of(), Map.of()),
                0,
                0,
                new Placement.Deadline(finishWithinS, 1, 1));
        return new QueryRecord(new Decision.Admission("q", placement, 0, 1), new Lease(Lease.State.HELD, 600));
    }
}
