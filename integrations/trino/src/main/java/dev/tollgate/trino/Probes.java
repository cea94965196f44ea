package dev.tollgate.trino;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tollgate.trino.plugin.Handshake;
import io.vertx.core.Future;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Statements of the router's own, for what a coordinator tells in no other way. None of them reads a table's row. */
final class Probes {
    /** Trino's JSON may be nested deeper than the product's own mapper allows. */
    private static final ObjectMapper MAPPER = new ObjectMapper();

    static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final Duration PATIENCE_FOR_WORKERS = Duration.ofMinutes(1);

    /** It is no SQL, so it fails whether or not the router may act for the user. Trino lists it as the user's. */
    private static final String SIGHT_TEST = "-- Tollgate's router checks that it can see this user's queries.";

    /** {@code error} is Trino's message. It and its name are empty if the statement finished. */
    record Outcome(String queryId, String error, String errorName, List<JsonNode> rows) {
        boolean deniedByRules() {
            return error.contains(Handshake.DENIAL);
        }
    }

    private final CoordinatorHttp http;

    Probes(CoordinatorHttp http) {
        this.http = http;
    }

    Future<Boolean> shows(String user) {
        return run(SIGHT_TEST, Map.of(Router.USER, user), PATIENCE)
                .compose(failed -> info(failed.queryId)
                        .compose(seen -> seen.status() == 403
                                ? Future.succeededFuture(false)
                                : mayKill(failed, json(seen.ok()), user)));
    }

    Future<Boolean> hasEnded(String queryId) {
        return Future.succeededFuture(queryId)
                .compose(this::info)
                .map(reply -> reply.status() == 410
                        || Coordinator.Listed.isEnded(
                                json(reply.ok()).path("state").asText()));
    }

    Future<String> transactionStartedBy(String queryId) {
        return Future.succeededFuture(queryId)
                .compose(this::info)
                .map(reply -> requireNonNull(
                        json(reply.ok()).path("startedTransactionId").textValue()));
    }

    Future<String> rulesInForce() {
        return run("SELECT 1", Map.of(Router.SESSION, Handshake.PROPERTY + "=?"), PATIENCE)
                .map(Outcome::error);
    }

    Future<Coordinator.Node> node() {
        return http.get("/v1/status")
                .map(reply -> json(reply.ok()))
                .map(status -> new Coordinator.Node(
                        status.required("environment").asText(),
                        status.required("nodeId").asText(),
                        status.required("internalAddress").asText()));
    }

    Future<Boolean> deniesReading(String name) {
        return run(readOf(List.of(name)), Map.of(Router.SESSION, SessionProperties.NO_PUSHDOWNS), PATIENCE)
                .map(Outcome::deniedByRules);
    }

    static String readOf(Collection<String> tables) {
        return tables.stream().map(Probes::quoted).collect(Collectors.joining(", ", "SELECT 1 FROM ", " LIMIT 0"));
    }

    private static String quoted(String name) {
        return Stream.of(name.split("\\.", 3))
                .map(part -> '"' + part.replace("\"", "\"\"") + '"')
                .collect(Collectors.joining("."));
    }

    /** The third column is the default, which no session property manager has changed for the router's user. */
    Future<String> maxRunTime() {
        return run("SHOW SESSION LIKE '" + RunLimit.PROPERTY + "'", Map.of(), PATIENCE_FOR_WORKERS)
                .map(shown -> {
                    if (shown.rows.isEmpty()) {
                        throw new RoutingRefusal("it does not show its " + RunLimit.PROPERTY + ". " + shown.error);
                    }
                    return shown.rows.get(0).path(2).asText();
                });
    }

    /** Trino checks the right before it finds that the query has ended, which is 409. */
    private Future<Boolean> mayKill(Outcome failed, JsonNode info, String user) {
        return info.path("session").path("user").asText().equals(user)
                ? http.kill(failed.queryId, "").map(reply -> reply.status() == 409)
                : Future.succeededFuture(false);
    }

    private Future<CoordinatorHttp.Reply> info(String queryId) {
        return http.get("/v1/query/" + queryId + "?pruned=true");
    }

    private Future<Outcome> run(String sql, Map<String, String> more, Duration patience) {
        long startNanos = System.nanoTime();
        return post(sql, more).compose(reply -> follow(reply, startNanos, state -> patience, new ArrayList<>()));
    }

    Future<CoordinatorHttp.Reply> post(String sql, Map<String, String> more) {
        Map<String, String> headers = new HashMap<>(more);
        headers.put("X-Trino-Source", "tollgate-router");
        return Future.succeededFuture().compose(start -> http.send(HttpMethod.POST, "/v1/statement", sql, headers));
    }

    /** Trino names the next page by the scheme that it believes the post came by. */
    static boolean continuesInTheClear(CoordinatorHttp.Reply reply) {
        return reply.status() == 200
                && json(reply.ok()).path("nextUri").asText().startsWith("http:");
    }

    /** {@code patience} goes by the query's state. */
    Future<Outcome> follow(CoordinatorHttp.Reply reply, Function<String, Duration> patience) {
        return follow(reply, System.nanoTime(), patience, new ArrayList<>());
    }

    private Future<Outcome> follow(
            CoordinatorHttp.Reply reply, long startNanos, Function<String, Duration> patience, List<JsonNode> rows) {
        JsonNode page = json(reply.ok());
        page.path("data").forEach(rows::add);
        if (!page.hasNonNull("nextUri")) {
            return Future.succeededFuture(new Outcome(
                    page.required("id").asText(),
                    page.at("/error/message").asText(),
                    page.at("/error/errorName").asText(),
                    rows));
        }
        // Only the path is used, so that the router's password goes to no other host.
        String next = URI.create(page.get("nextUri").asText()).getRawPath().replaceFirst("^/+", "/");
        if (System.nanoTime() - startNanos
                > patience.apply(page.at("/stats/state").asText()).toNanos()) {
            return http.send(HttpMethod.DELETE, next, "", Map.of())
                    .transform(left ->
                            Future.failedFuture(new RoutingRefusal("it is too slow to answer the router's own query")));
        }
        return http.get(next).compose(later -> follow(later, startNanos, patience, rows));
    }

    private static JsonNode json(byte[] body) {
        try {
            return MAPPER.readTree(body);
        } catch (IOException notJson) {
            throw new UncheckedIOException(notJson);
        }
    }
}
