package dev.tollgate.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.trino.Coordinator.Listed;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class HttpCoordinatorTest {
    /** Which of the {@code state} parameters a coordinator reads. */
    enum Reads {
        ALL,
        FIRST,
        LAST
    }

    private static final Statement ANNS = new Statement(
            "ann", "SELECT \"Bonus\" FROM t", "Query", List.of(), List.of(), "c", "s", "", "system=ROLE{hr}");
    private static final String ALL_COLUMNS = "SELECT * FROM \"c\".\"s\".\"t\" LIMIT 0";
    private static final String FILTERED = """
            {"catalog": "ice", "schema": "hr", "table": "pay", "filters": [], "columns": []},
            {"catalog": "c", "schema": "s", "table": "t", "filters": ["a filter"],
             "columns": [{"column": "id"}, {"column": "bonus", "mask": "a mask"}]}""";

    private final Vertx vertx = Vertx.vertx();
    private final List<String> posted = new CopyOnWriteArrayList<>();

    @AfterEach
    void stop() {
        vertx.close().await();
    }

    @ParameterizedTest
    @EnumSource
    void everyQueryThatHasNotEndedIsListed(Reads reads) throws IOException {
        Coordinator coordinator = serving(request -> list(request, reads));
        for (int i = 0; i < 2; i++) {
            assertThat(coordinator.queries(false).join())
                    .filteredOn(query -> !query.ended())
                    .extracting(Listed::queryId)
                    .containsExactly("QUEUED", "RUNNING", "FINISHING");
        }
    }

    @Test
    void theTextsOfAllViewsBehindAViewAreRead() throws IOException {
        Coordinator.Behind behind = referencing("""
                {"catalog": "c", "schema": "s", "table": "v", "viewText": "TABLE w"},
                {"catalog": "c", "schema": "s", "table": "w", "viewText": "VALUES 1"}""").behind("c.s.v").join();
        assertThat(behind.tables()).containsOnly("c.s.v", "c.s.w");
        assertThat(behind.viewTexts()).containsOnly("TABLE w", "VALUES 1");
    }

    @Test
    void aViewWithNoTextIsRefused() throws IOException {
        Coordinator coordinator = referencing("""
                {"catalog": "c", "schema": "s", "table": "v"}""");
        assertThatThrownBy(coordinator.behind("c.s.v")::join).hasMessageContaining("text of a view");
    }

    @ParameterizedTest
    @CsvSource({
        "UNSUPPORTED_TABLE_TYPE, EXTERNAL, ice.hr.pay",
        "NOT_SUPPORTED, USER_ERROR, ''",
        "PERMISSION_DENIED, USER_ERROR, ''",
        "HIVE_VIEW_TRANSLATION_ERROR, EXTERNAL, ''"
    })
    void onlyAnotherConnectorsTableIsFollowedAsARedirect(String error, String type, String tables) throws IOException {
        assertThat(String.join(
                        " ",
                        leadingToPay(error, type, "").redirect("c.s.t").join().tables()))
                .isEqualTo(tables);
    }

    @Test
    void aFaultIsNotTakenForNoRedirect() throws IOException {
        Coordinator coordinator = leadingToPay("HIVE_METASTORE_ERROR", "EXTERNAL", "It is down");
        assertThatThrownBy(coordinator.redirect("c.s.t")::join).hasMessageContaining("It is down");
    }

    @Test
    void whatATablesRowFilterReadsIsBehindIt() throws IOException {
        Coordinator.Behind behind =
                recording("ann", FILTERED, Map.of()).readFor(ANNS, "c.s.t").join();
        assertThat(behind.tables()).contains("ice.hr.pay");
        assertThat(behind.viewTexts()).containsOnly("a filter", "a mask");
        assertThat(posted).containsExactly("ann ann system=ROLE{hr} " + ALL_COLUMNS);
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {
                "t for Version as of 12 x, FOR Version AS OF 12",
                "s.\"T\" /* c */ FOR VERSION AS OF 'Tag' JOIN u FOR VERSION AS OF 1, FOR VERSION AS OF 'Tag'",
                "(c.s.t FOR TIMESTAMP AS OF TIMESTAMP '2026-01-01'), FOR TIMESTAMP AS OF TIMESTAMP '2026-01-01'"
            })
    void theMasksOfAnOlderVersionAreAskedForToo(String from, String clause) throws IOException {
        recording("ann", FILTERED, Map.of())
                .readFor(ANNS.withSql("SELECT * FROM " + from), "c.s.t")
                .join();
        assertThat(posted)
                .map(post -> post.replaceFirst(".*\"t\" ", ""))
                .containsExactlyInAnyOrder("LIMIT 0", clause + " LIMIT 0");
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {"?", "1 + 1", "'a' || 'b'", "'a''b'", "now()", "current_date", "TIMESTAMP '1' AT TIME ZONE 'UTC'"})
    void aVersionThatIsNoLiteralIsRefused(String version) throws IOException {
        Coordinator coordinator = recording("ann", FILTERED, Map.of());
        Statement statement = ANNS.withSql("SELECT * FROM t FOR VERSION AS OF " + version);
        assertThatThrownBy(() -> coordinator.readFor(statement, "c.s.t").join()).hasMessageContaining("literal");
    }

    @Test
    void aUserWhoIsDeniedSomeColumnsIsTriedWithThoseOfTheStatement() throws IOException {
        Coordinator coordinator = recording(
                "ann",
                FILTERED,
                Map.of(
                        ALL_COLUMNS,
                        userError("PERMISSION_DENIED", ""),
                        "SHOW COLUMNS",
                        "\"data\": [[\"bonus\", \"integer\"], [\"hidden\", \"integer\"]]"));
        assertThat(coordinator.readFor(ANNS, "c.s.t").join().tables()).contains("ice.hr.pay");
        assertThat(posted).last().asString().endsWith("SELECT 1, \"bonus\" FROM \"c\".\"s\".\"t\" LIMIT 0");
    }

    @ParameterizedTest
    @CsvSource({
        "PERMISSION_DENIED, Access Denied: secret",
        "TABLE_NOT_FOUND, Invalid row filter: Table secret does not exist"
    })
    void rulesThatTrinoDoesNotShowAreNotTakenForNone(String error, String message) throws IOException {
        Coordinator coordinator = recording("ann", "", Map.of("SELECT", userError(error, message)));
        assertThatThrownBy(coordinator.readFor(ANNS, "c.s.t")::join)
                .hasMessageContainingAll("cannot learn", error)
                .hasMessageNotContaining("secret");
    }

    @Test
    void anotherUsersRulesAreNotTakenForThisOnes() throws IOException {
        assertThatThrownBy(recording("t", FILTERED, Map.of()).readFor(ANNS, "c.s.t")::join)
                .hasMessageContaining("cannot learn");
    }

    @Test
    void aNameThatTheClusterLacksHasNoRules() throws IOException {
        Coordinator coordinator = recording("ann", "", Map.of("SELECT", userError("TABLE_NOT_FOUND", "")));
        assertThat(coordinator.readFor(ANNS, "c.s.t").join()).isEqualTo(Coordinator.Behind.NOTHING);
    }

    /** Every record has that user and those tables. A statement that begins with a key of {@code fields} gets those too. */
    private Coordinator recording(String user, String tables, Map<String, String> fields) throws IOException {
        String record = """
                {"id": "q", "session": {"user": "%s"}, "referencedTables": [%s]""".formatted(user, tables);
        return handling(request -> request.body().onSuccess(body -> {
            String sql = body.toString();
            if (!sql.isEmpty()) {
                posted.add(Stream.of(Router.USER, Router.ORIGINAL_USER, Router.ROLE)
                        .map(request::getHeader)
                        .collect(Collectors.joining(" ", "", " " + sql)));
            }
            request.response()
                    .end(fields.keySet().stream()
                            .filter(sql::startsWith)
                            .map(start -> ", " + fields.get(start))
                            .collect(Collectors.joining("", record, "}")));
        }));
    }

    private static String userError(String name, String message) {
        return """
                "error": {"errorName": "%s", "errorType": "USER_ERROR", "message": "%s"}""".formatted(name, message);
    }

    /** The first statement fails so. Later ones finish, and their records list ice.hr.pay. */
    private Coordinator leadingToPay(String error, String type, String message) throws IOException {
        String failed = """
                {"id": "q", "error": {"errorName": "%s", "errorType": "%s", "message": "%s"}}""".formatted(error, type, message);
        String finished = """
                {"id": "q", "referencedTables": [{"catalog": "ice", "schema": "hr", "table": "pay"}]}""";
        AtomicBoolean asked = new AtomicBoolean();
        return serving(request -> asked.getAndSet(true) ? finished : failed);
    }

    /** Every statement finishes at once, and its record lists these tables. */
    private Coordinator referencing(String tables) throws IOException {
        return serving(request -> "{\"id\": \"q\", \"referencedTables\": [" + tables + "]}");
    }

    private Coordinator serving(Function<HttpServerRequest, String> answer) throws IOException {
        return handling(request -> request.response().end(answer.apply(request)));
    }

    private Coordinator handling(Handler<HttpServerRequest> handler) throws IOException {
        int port = vertx.createHttpServer()
                .requestHandler(handler)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        return new HttpCoordinator(
                vertx,
                new RouterConfig.Cluster("fra", URI.create("http://127.0.0.1:" + port), "t", null, null),
                Path.of(""));
    }

    private static String list(HttpServerRequest request, Reads reads) {
        List<String> asked = request.params().getAll("state");
        return Stream.of("QUEUED", "RUNNING", "FINISHING", "FINISHED")
                .filter(state -> asked.isEmpty()
                        || switch (reads) {
                            case ALL -> asked.contains(state);
                            case FIRST -> asked.get(0).equals(state);
                            case LAST -> asked.get(asked.size() - 1).equals(state);
                        })
                .map(state -> "{\"queryId\": \"%s\", \"state\": \"%s\", \"session\": {}}".formatted(state, state))
                .collect(Collectors.joining(",", "[", "]"));
    }
}
