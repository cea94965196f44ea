package dev.tollgate.trino;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tollgate.trino.Coordinator.Behind;
import io.vertx.core.Future;
import io.vertx.core.http.HttpMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Statements of the router's own, for what a coordinator tells in no other way. None of them reads a row. */
final class Probes {
    /** Trino's JSON may be nested deeper than the product's own mapper allows. */
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final Duration PATIENCE_FOR_WORKERS = Duration.ofMinutes(1);
    private static final Set<String> ABSENT = Set.of("TABLE_NOT_FOUND", "SCHEMA_NOT_FOUND", "CATALOG_NOT_FOUND");

    /** Trino's word for a table that it redirects to another catalog. */
    private static final String OTHER_CONNECTORS = "UNSUPPORTED_TABLE_TYPE";

    private static final int MOST_NAME_PARTS = 8;

    /** It is no SQL, so it fails whether or not the router may act for the user. Trino lists it as the user's. */
    private static final String SIGHT_TEST = "-- Tollgate's router checks that it can see this user's queries.";

    /** {@code error} is a missing node if the statement finished. */
    private record Outcome(String queryId, JsonNode error) {
        String errorName() {
            return error.path("errorName").asText();
        }

        String message() {
            return error.path("message").asText();
        }
    }

    private final CoordinatorHttp http;

    Probes(CoordinatorHttp http) {
        this.http = http;
    }

    Future<Boolean> shows(String user) {
        return run(SIGHT_TEST, Map.of(Router.USER, user), PATIENCE)
                .compose(failed -> info(failed)
                        .compose(seen -> seen.status() == 403
                                ? Future.succeededFuture(false)
                                : mayKill(failed, json(seen.ok()), user)));
    }

    Future<Behind> behind(String name) {
        return eachReading(name, this::behindQuoted);
    }

    Future<Behind> redirect(String name) {
        return eachReading(name, this::redirectQuoted);
    }

    /** The gateway joins a name's parts with dots, which the parts may hold too. So each reading is tried. */
    private static Future<Behind> eachReading(String name, Function<String, Future<Behind>> probe) {
        List<String> parts = List.of(name.split("\\.", -1));
        if (parts.size() > MOST_NAME_PARTS) {
            return Future.failedFuture(new RoutingRefusal(name + " has too many dots."));
        }
        List<Future<Behind>> readings = new ArrayList<>();
        for (int schema = 1; schema < parts.size(); schema++) {
            for (int table = schema + 1; table < parts.size(); table++) {
                readings.add(probe.apply(Stream.of(
                                parts.subList(0, schema),
                                parts.subList(schema, table),
                                parts.subList(table, parts.size()))
                        .map(part -> '"' + String.join(".", part).replace("\"", "\"\"") + '"')
                        .collect(Collectors.joining("."))));
            }
        }
        return Future.all(readings)
                .map(all -> new Behind(union(readings, Behind::tables), union(readings, Behind::viewTexts)));
    }

    private static Set<String> union(List<Future<Behind>> readings, Function<Behind, Set<String>> part) {
        return readings.stream()
                .flatMap(reading -> part.apply(reading.result()).stream())
                .collect(Collectors.toSet());
    }

    Future<?> runTrivialQuery() {
        return run("SELECT 1", Map.of(), PATIENCE_FOR_WORKERS);
    }

    /** Trino checks the right before it finds that the query has ended, which is 409. */
    private Future<Boolean> mayKill(Outcome failed, JsonNode info, String user) {
        return info.path("session").path("user").asText().equals(user)
                ? http.kill(failed.queryId, "").map(reply -> reply.status() == 409)
                : Future.succeededFuture(false);
    }

    /** Trino says what kind a name is before it checks any right. A view's text lacks the schema that it was made in. */
    private Future<Behind> behindQuoted(String quoted) {
        return kindOf(quoted)
                .compose(kind -> ABSENT.contains(kind.errorName())
                                || (kind.errorName().equals("NOT_SUPPORTED")
                                        && kind.message().endsWith("' is a table, not a view"))
                        ? Future.succeededFuture(Behind.NOTHING)
                        : readNoRows(quoted, kind.errorName().equals(OTHER_CONNECTORS)));
    }

    /** A fault of the cluster or its metastore does not say what the name is. One about a view does. */
    private Future<Behind> redirectQuoted(String quoted) {
        return kindOf(quoted).compose(kind -> {
            if (kind.errorName().equals(OTHER_CONNECTORS)) {
                return readNoRows(quoted, true);
            }
            return kind.error.isMissingNode()
                            || kind.error.path("errorType").asText().equals("USER_ERROR")
                            || kind.errorName().contains("VIEW")
                    ? Future.succeededFuture(Behind.NOTHING)
                    : Future.failedFuture(new RoutingRefusal(kind.message()));
        });
    }

    private Future<Outcome> kindOf(String quoted) {
        return run("SHOW CREATE VIEW " + quoted, Map.of(), PATIENCE);
    }

    private Future<Behind> readNoRows(String quoted, boolean isTable) {
        return run("SELECT 1 FROM " + quoted + " LIMIT 0", Map.of(), PATIENCE)
                .compose(read -> referenced(read, isTable));
    }

    /** Trino's record lists no table function, so those are known only from the views' texts. */
    private Future<Behind> referenced(Outcome read, boolean isTable) {
        if (!read.error.isMissingNode()) {
            return Future.failedFuture(new RoutingRefusal(read.message()));
        }
        return info(read).map(reply -> {
            Set<String> names = new TreeSet<>();
            Set<String> texts = new TreeSet<>();
            for (JsonNode table : json(reply.ok()).required("referencedTables")) {
                names.add(Stream.of("catalog", "schema", "table")
                        .map(part -> table.required(part).asText())
                        .collect(Collectors.joining(".")));
                if (table.hasNonNull("viewText")) {
                    texts.add(table.get("viewText").asText());
                }
            }
            if (texts.isEmpty() && !isTable) {
                throw new RoutingRefusal("its Trino does not give the text of a view that the statement reads");
            }
            return new Behind(names, texts);
        });
    }

    private Future<CoordinatorHttp.Reply> info(Outcome outcome) {
        return http.get("/v1/query/" + outcome.queryId + "?pruned=true");
    }

    private Future<Outcome> run(String sql, Map<String, String> user, Duration patience) {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        Map<String, String> headers = new HashMap<>(user);
        headers.put("X-Trino-Source", "tollgate-router");
        return Future.succeededFuture()
                .compose(start -> http.send(HttpMethod.POST, "/v1/statement", sql, headers))
                .compose(reply -> follow(reply, deadlineNanos));
    }

    private Future<Outcome> follow(CoordinatorHttp.Reply reply, long deadlineNanos) {
        JsonNode page = json(reply.ok());
        if (!page.hasNonNull("nextUri")) {
            return Future.succeededFuture(new Outcome(page.required("id").asText(), page.path("error")));
        }
        // Only the path is used, so that the router's password goes to no other host.
        String next = URI.create(page.get("nextUri").asText()).getRawPath().replaceFirst("^/+", "/");
        if (System.nanoTime() - deadlineNanos > 0) {
            http.send(HttpMethod.DELETE, next, "", Map.of());
            return Future.failedFuture(new RoutingRefusal("it is too slow to answer the router's own query"));
        }
        return http.get(next).compose(later -> follow(later, deadlineNanos));
    }

    private static JsonNode json(byte[] body) {
        try {
            return MAPPER.readTree(body);
        } catch (IOException notJson) {
            throw new UncheckedIOException(notJson);
        }
    }
}
