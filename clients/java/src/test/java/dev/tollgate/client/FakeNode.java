package dev.tollgate.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Decision;
import dev.tollgate.model.GroupRound;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** A node whose answers a test scripts. By default it admits everything, and promises 30 s. */
final class FakeNode {
    record Answer(int status, Object body, int retryAfterS) {}

    record Asked(String op, String id, long atUs) {}

    interface Responder {
        void begin(int status, Map<String, String> headers);

        void write(String text);

        void end();
    }

    /** What clients have learned of an address is shared by the whole process. */
    private static final AtomicInteger NODES = new AtomicInteger();

    final List<Asked> asked = Collections.synchronizedList(new ArrayList<>());
    final List<Integer> batchSizes = Collections.synchronizedList(new ArrayList<>());
    final AtomicInteger connections = new AtomicInteger();

    /** By ID: the first query that came alone, and the last holder that resumed it. */
    final Map<String, JsonNode> queries = new HashMap<>();

    final Map<String, String> resumedBy = new HashMap<>();
    final Map<String, Double> reportedGb = new HashMap<>();

    /** The holder that each completion and cancellation named, or an empty string. */
    final List<String> endedBy = Collections.synchronizedList(new ArrayList<>());

    final List<String> paths = Collections.synchronizedList(new ArrayList<>());
    final List<JsonNode> actuals = Collections.synchronizedList(new ArrayList<>());

    volatile BiFunction<String, String, Future<Answer>> script = (op, id) -> held(id, 30);
    volatile BiFunction<String, GroupRound, Future<Answer>> groups = (name, round) -> problem(404, 0);
    volatile Supplier<Future<Answer>> health = () -> problem(200, 0);
    volatile boolean paused;
    volatile boolean dead;
    volatile boolean streams = true;
    volatile Throwable handshakeFault;
    private final URI url;
    private final Loop loop;

    FakeNode(Loop loop, String scheme) {
        url = URI.create(scheme + "://node-" + NODES.incrementAndGet() + ".invalid");
        this.loop = loop;
    }

    static Future<Answer> held(String id, double remainingS) {
        return record(200, id, new Lease(Lease.State.HELD, remainingS));
    }

    static Future<Answer> record(int status, String id, Lease lease) {
        Placement empty = new Placement(List.of(), new Placement.Reserved(Map.of(), Map.of()), 0);
        return Future.succeededFuture(
                new Answer(status, new QueryRecord(new Decision.Admission(id, empty, 0, 1), lease), 0));
    }

    static Future<Answer> problem(int status, int retryAfterS) {
        return Future.succeededFuture(new Answer(status, Map.of("detail", "Problem " + status), retryAfterS));
    }

    static Future<Answer> never() {
        return Promise.<Answer>promise().future();
    }

    Future<Answer> after(long millis, Future<Answer> answer) {
        Promise<Answer> later = Promise.promise();
        loop.after(millis * 1000, () -> answer.onComplete(later));
        return later.future();
    }

    URI url() {
        return url;
    }

    List<String> ops() {
        return asked.stream().map(Asked::op).toList();
    }

    List<String> endings() {
        return asked.stream()
                .filter(one -> one.op().matches("complete|cancel"))
                .map(one -> one.op() + " " + one.id())
                .toList();
    }

    void serve(HttpRequest request, Responder responder) {
        String[] path = request.path().replaceFirst("\\?.*", "").split("/", -1);
        paths.add(request.path());
        if (paused) {
            loop.after(50_000, () -> serve(request, responder));
        } else if (path[1].equals("live")) {
            respond(responder, problem(200, 0));
        } else if (path[1].equals("health")) {
            respond(responder, health.get());
        } else if (path[2].equals("groups")) {
            respond(responder, groups.apply(path[3], Json.parse(request.body(), GroupRound.class)));
        } else if (path[2].equals("batch")) {
            batch(responder, Json.parseReply(request.body(), JsonNode.class).get("ops"));
        } else {
            String op = path.length > 4 ? path[4] : request.method().equals("PUT") ? "submit" : "get";
            if (op.equals("submit")) {
                queries.putIfAbsent(path[3], Json.parseReply(request.body(), JsonNode.class));
            } else if (op.equals("resume")) {
                resumedBy.put(
                        path[3],
                        Json.parseReply(request.body(), JsonNode.class)
                                .get("holder")
                                .asText());
            } else if (op.matches("complete|cancel")) {
                JsonNode body = request.body().length == 0
                        ? Json.STRICT.createObjectNode()
                        : Json.parseReply(request.body(), JsonNode.class);
                endedBy.add(body.path("holder").asText());
                if (body.hasNonNull("actual")) {
                    reportedGb.put(path[3], body.at("/actual/gb").asDouble());
                }
            }
            if (op.equals("complete") && request.body().length > 0) {
                actuals.addAll(Json.parseReply(request.body(), JsonNode.class).findValues("actual"));
            }
            respond(responder, ask(op, path[3]));
        }
    }

    private static void respond(Responder responder, Future<Answer> answered) {
        answered.onSuccess(answer -> {
            responder.begin(answer.status(), Map.of("Retry-After", Integer.toString(answer.retryAfterS())));
            responder.write(Json.text(answer.body()));
            responder.end();
        });
    }

    private void batch(Responder responder, JsonNode ops) {
        batchSizes.add(ops.size());
        responder.begin(200, Map.of("Content-Type", streams ? Transport.STREAMED : "application/json"));
        List<Future<Map<String, Object>>> results = new ArrayList<>();
        for (JsonNode op : ops) {
            int index = results.size();
            results.add(ask(op.get("op").asText(), op.findValue("id").asText()).map(answer -> {
                Map<String, Object> result = Map.of("status", answer.status(), "body", answer.body());
                if (streams) {
                    responder.write(
                            "{\"index\":" + index + "," + Json.text(result).substring(1) + "\n");
                }
                return result;
            }));
        }
        Future.all(results).onSuccess(all -> {
            if (!streams) {
                responder.write(Json.text(Map.of("results", all.list())));
            }
            responder.end();
        });
    }

    private Future<Answer> ask(String op, String id) {
        asked.add(new Asked(op, id, loop.micros()));
        return op.equals("query") ? Future.succeededFuture(new Answer(200, queries.get(id), 0)) : script.apply(op, id);
    }
}
