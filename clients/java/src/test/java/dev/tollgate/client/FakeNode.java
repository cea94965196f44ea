package dev.tollgate.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.Speed;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;

/** A node on loopback whose answers a test scripts. By default it admits everything, and promises 30 s. */
final class FakeNode implements AutoCloseable {
    record Answer(int status, Object body, int retryAfterS) {}

    record Asked(String op, String id, long atUs, double waitedS) {}

    private static final Vertx VERTX = Vertx.vertx();

    final List<Asked> asked = Collections.synchronizedList(new ArrayList<>());
    final List<Integer> batchSizes = Collections.synchronizedList(new ArrayList<>());
    final List<JsonNode> actuals = Collections.synchronizedList(new ArrayList<>());
    volatile BiFunction<String, String, Future<Answer>> script = (op, id) -> held(id, 30);
    final AtomicInteger connections = new AtomicInteger();
    volatile boolean paused;
    volatile boolean starved;
    volatile boolean cellCommits = true;
    volatile boolean streams = true;
    volatile boolean knowsWaitedS = true;
    volatile String authorization = "";
    private final HttpServer server = VERTX.createHttpServer()
            .connectionHandler(connection -> connections.incrementAndGet())
            .requestHandler(request -> request.body().onSuccess(body -> serve(request, body)))
            .listen(0, "127.0.0.1")
            .await();

    static Future<Answer> held(String id, double remainingS) {
        return record(200, id, new Lease(Lease.State.HELD, remainingS));
    }

    static Future<Answer> record(int status, String id, Lease lease) {
        Placement empty = new Placement(List.of(), new Placement.Reserved(Map.of(), Map.of()), 0);
        return Future.succeededFuture(
                new Answer(status, new QueryRecord(new Decision.Admission(id, empty, 0, 1), lease), 0));
    }

    /** An admission of 10 cores at site a, which is likely to need 2 s. */
    static Future<Answer> floor(String id, double floor, double finishWithinS) {
        Placement placement = new Placement(
                List.of(new Placement.Part(0, 1, "a", List.of("a"), List.of())),
                new Placement.Reserved(floor == 0 ? Map.of() : Map.of("a", (long) (floor * 10_000)), Map.of()),
                0,
                floor,
                new Placement.Deadline(finishWithinS, 1, 2));
        Lease lease = new Lease(Lease.State.HELD, 300);
        return Future.succeededFuture(
                new Answer(200, new QueryRecord(new Decision.Admission(id, placement, 0, 1), lease), 0));
    }

    static Future<Answer> speed(String id, double speed, double validS) {
        return Future.succeededFuture(
                new Answer(200, new Speed(id, speed, 0, Map.of("a", 10 * speed), speed < 1 ? "a" : null, validS), 0));
    }

    static Future<Answer> problem(int status, int retryAfterS) {
        return Future.succeededFuture(new Answer(status, Map.of("detail", "Problem " + status), retryAfterS));
    }

    static Future<Answer> never() {
        return Promise.<Answer>promise().future();
    }

    static Future<Answer> after(long millis, Future<Answer> answer) {
        return VERTX.timer(millis).compose(rung -> answer);
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.actualPort());
    }

    List<String> ops() {
        return List.copyOf(asked).stream().map(Asked::op).toList();
    }

    @Override
    public void close() {
        server.close().await();
    }

    private void serve(HttpServerRequest request, Buffer body) {
        String[] path = request.path().split("/", -1);
        authorization = String.valueOf(request.getHeader("Authorization"));
        if (paused) {
            VERTX.setTimer(50, timer -> serve(request, body));
            return;
        }
        if (starved) {
            request.response().putHeader("Tollgate-Starved", "true");
        }
        if (body.length() > 0) {
            actuals.addAll(Json.parseReply(body.getBytes(), JsonNode.class).findValues("actual"));
        }
        if (path[1].equals("live")) {
            request.response().end("alive");
        } else if (path[1].equals("health")) {
            if (cellCommits) {
                request.response().end("ok");
            }
        } else if (path[2].equals("batch")) {
            batch(
                    request.response(),
                    Json.parseReply(body.getBytes(), JsonNode.class).get("ops"));
        } else {
            String op = path.length > 4 ? path[4] : request.method().name().equals("PUT") ? "submit" : "get";
            ask(op, path[3], Double.parseDouble(request.getParam("waited_s", "0")))
                    .onSuccess(answer -> request.response()
                            .setStatusCode(answer.status())
                            .putHeader("Retry-After", Integer.toString(answer.retryAfterS()))
                            .end(Json.text(answer.body())));
        }
    }

    private void batch(HttpServerResponse response, JsonNode ops) {
        batchSizes.add(ops.size());
        response.setChunked(true).putHeader("Content-Type", streams ? Transport.STREAMED : "application/json");
        List<Future<Map<String, Object>>> results = new ArrayList<>();
        for (JsonNode op : ops) {
            int index = results.size();
            results.add(ask(
                            op.get("op").asText(),
                            op.findValue("id").asText(),
                            op.path("waited_s").asDouble())
                    .map(answer -> {
                        Map<String, Object> result = Map.of("status", answer.status(), "body", answer.body());
                        if (streams) {
                            response.write("{\"index\":" + index + ","
                                    + Json.text(result).substring(1) + "\n");
                        }
                        return result;
                    }));
        }
        Future.all(results).onSuccess(all -> response.end(streams ? "" : Json.text(Map.of("results", all.list()))));
    }

    private Future<Answer> ask(String op, String id, double waitedS) {
        if (waitedS > 0 && !knowsWaitedS) {
            return Future.succeededFuture(new Answer(400, Map.of("detail", "waited_s: is not known."), 0));
        }
        asked.add(new Asked(op, id, ClientClock.micros(), waitedS));
        return script.apply(op, id);
    }
}
