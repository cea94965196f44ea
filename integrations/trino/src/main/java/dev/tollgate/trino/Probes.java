package dev.tollgate.trino;

import static java.util.Objects.requireNonNull;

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

    /** The router has cancelled a statement of its own. */
    private static final class TooSlow extends RoutingRefusal {
        private static final long serialVersionUID = 1;

        private final String queryId;

        TooSlow(String queryId) {
            super("it is too slow to answer the router's own query");
            this.queryId = queryId;
        }
    }

    /** {@code error} is a missing node if the statement finished. */
    private record Outcome(String queryId, JsonNode error, List<String> firstColumn) {
        String errorName() {
            return error.path("errorName").asText();
        }

        String message() {
            return error.path("message").asText();
        }

        boolean isUsersError() {
            return error.path("errorType").asText().equals("USER_ERROR");
        }

        /** A filter or mask whose own table is absent is called invalid. */
        boolean isOfNoTable() {
            return ABSENT.contains(errorName()) && !message().contains("Invalid ");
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

    Future<String> transactionStartedBy(String queryId) {
        return Future.succeededFuture(queryId)
                .compose(this::info)
                .map(reply -> requireNonNull(
                        json(reply.ok()).path("startedTransactionId").textValue()));
    }

    Future<Behind> behind(String name) {
        return eachReading(name, this::behindQuoted);
    }

    Future<Behind> redirect(String name) {
        return eachReading(name, this::redirectQuoted);
    }

    Future<Behind> readFor(Statement statement, String name) {
        return Future.succeededFuture(statement.sql()).compose(sql -> {
            List<Future<Behind>> reads = new ArrayList<>();
            for (String clause : new Versions(sql).clausesOf(name)) {
                reads.add(eachReading(name, quoted -> readVersionFor(statement, quoted, clause)));
            }
            reads.add(eachReading(name, quoted -> readAllColumnsFor(statement, quoted)));
            return together(reads);
        });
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
                        .map(part -> quote(String.join(".", part)))
                        .collect(Collectors.joining("."))));
            }
        }
        return together(readings);
    }

    private static Future<Behind> together(List<Future<Behind>> readings) {
        return Future.all(readings)
                .map(all -> new Behind(union(readings, Behind::tables), union(readings, Behind::viewTexts)));
    }

    private static String quote(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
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
                            || kind.isUsersError()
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
        return info(read.queryId).map(reply -> {
            Set<String> names = new TreeSet<>();
            Set<String> texts = new TreeSet<>();
            for (JsonNode table : json(reply.ok()).required("referencedTables")) {
                names.add(nameOf(table));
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

    /** The record gives a mask's text only if its column is selected. */
    private Future<Behind> readAllColumnsFor(Statement statement, String quoted) {
        return runFor(statement, "SELECT * FROM " + quoted + " LIMIT 0").compose(read -> {
            if (read.isOfNoTable()) {
                return Future.succeededFuture(Behind.NOTHING);
            }
            return read.isUsersError()
                    ? readMentionedColumnsFor(statement, quoted)
                    : referencedFor(statement, quoted, read);
        });
    }

    /** Nothing lists an older version's columns, so the user must be able to select them all. */
    private Future<Behind> readVersionFor(Statement statement, String quoted, String clause) {
        return runFor(statement, "SELECT * FROM " + quoted + " " + clause + " LIMIT 0")
                .compose(read -> {
                    if (read.isOfNoTable()) {
                        return Future.succeededFuture(Behind.NOTHING);
                    }
                    return read.isUsersError()
                            ? Future.failedFuture(untold(statement, quoted + " " + clause, read))
                            : referencedFor(statement, quoted, read);
                });
    }

    /** A user may be denied some columns, and Trino may list those too. */
    private Future<Behind> readMentionedColumnsFor(Statement statement, String quoted) {
        return runFor(statement, "SHOW COLUMNS FROM " + quoted).compose(shown -> {
            String columns = shown.firstColumn.stream()
                    .filter(new OmittedTables(statement).words()::contains)
                    .map(column -> ", " + quote(column))
                    .collect(Collectors.joining());
            return shown.error.isMissingNode()
                    ? runFor(statement, "SELECT 1" + columns + " FROM " + quoted + " LIMIT 0")
                            .compose(read -> referencedFor(statement, quoted, read))
                    : Future.failedFuture(untold(statement, quoted, shown));
        });
    }

    /** The record has all the tables once the query is analyzed, even if it then waits for a worker or in a queue. */
    private Future<Behind> referencedFor(Statement statement, String quoted, Outcome read) {
        return info(read.queryId).map(reply -> {
            JsonNode info = json(reply.ok());
            Set<String> names = new TreeSet<>();
            Set<String> texts = new TreeSet<>();
            for (JsonNode table : info.path("referencedTables")) {
                names.add(nameOf(table));
                table.required("filters").forEach(filter -> texts.add(filter.asText()));
                texts.addAll(table.required("columns").findValuesAsText("mask"));
                texts.addAll(table.findValuesAsText("viewText"));
            }
            if (names.isEmpty() || !info.path("session").path("user").asText().equals(statement.user())) {
                throw untold(statement, quoted, read);
            }
            return new Behind(names, texts);
        });
    }

    /** Trino's message is left out, since it has not yet checked that the post is that user's. */
    private static RoutingRefusal untold(Statement statement, String quoted, Outcome failed) {
        String table = quoted.replace("\"", "");
        return new RoutingRefusal("the router cannot learn what row filters and column masks " + table + " has for "
                + statement.user() + " (Trino's query " + (failed.queryId + " " + failed.errorName()).strip()
                + "). That user must be able to select from it, and the router's user to impersonate that user");
    }

    /** With the headers that the statement itself will have. One that is too slow ends as cancelled. */
    private Future<Outcome> runFor(Statement statement, String sql) {
        Map<String, String> headers =
                new HashMap<>(Map.of(Router.USER, statement.user(), Router.ORIGINAL_USER, statement.user()));
        if (!statement.roles().isEmpty()) {
            headers.put(Router.ROLE, statement.roles());
        }
        return run(sql, headers, PATIENCE)
                .recover(fault -> fault instanceof TooSlow slow
                        ? Future.succeededFuture(new Outcome(
                                slow.queryId, MAPPER.createObjectNode().put("errorName", "was too slow"), List.of()))
                        : Future.failedFuture(fault));
    }

    private static String nameOf(JsonNode table) {
        return Stream.of("catalog", "schema", "table")
                .map(part -> table.required(part).asText())
                .collect(Collectors.joining("."));
    }

    private Future<CoordinatorHttp.Reply> info(String queryId) {
        return http.get("/v1/query/" + queryId + "?pruned=true");
    }

    private Future<Outcome> run(String sql, Map<String, String> user, Duration patience) {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        Map<String, String> headers = new HashMap<>(user);
        headers.put("X-Trino-Source", "tollgate-router");
        return Future.succeededFuture()
                .compose(start -> http.send(HttpMethod.POST, "/v1/statement", sql, headers))
                .compose(reply -> follow(reply, deadlineNanos, new ArrayList<>()));
    }

    private Future<Outcome> follow(CoordinatorHttp.Reply reply, long deadlineNanos, List<String> firstColumn) {
        JsonNode page = json(reply.ok());
        page.path("data").forEach(row -> firstColumn.add(row.path(0).asText()));
        if (!page.hasNonNull("nextUri")) {
            return Future.succeededFuture(new Outcome(page.required("id").asText(), page.path("error"), firstColumn));
        }
        // Only the path is used, so that the router's password goes to no other host.
        String next = URI.create(page.get("nextUri").asText()).getRawPath().replaceFirst("^/+", "/");
        if (System.nanoTime() - deadlineNanos > 0) {
            http.send(HttpMethod.DELETE, next, "", Map.of());
            return Future.failedFuture(new TooSlow(page.required("id").asText()));
        }
        return http.get(next).compose(later -> follow(later, deadlineNanos, firstColumn));
    }

    private static JsonNode json(byte[] body) {
        try {
            return MAPPER.readTree(body);
        } catch (IOException notJson) {
            throw new UncheckedIOException(notJson);
        }
    }
}
