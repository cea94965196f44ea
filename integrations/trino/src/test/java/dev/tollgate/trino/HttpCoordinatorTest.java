package dev.tollgate.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.testing.KnownBug;
import dev.tollgate.trino.Coordinator.Listed;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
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

    private final Vertx vertx = Vertx.vertx();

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
    @KnownBug("NEW82")
    void whatATablesRowFilterReadsIsBehindIt() throws IOException {
        Coordinator coordinator =
                leadingToPay("NOT_SUPPORTED", "USER_ERROR", "Relation 'c.s.t' is a table, not a view");
        assertThat(coordinator.behind("c.s.t").join().tables()).contains("ice.hr.pay");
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
        int port = vertx.createHttpServer()
                .requestHandler(request -> request.response().end(answer.apply(request)))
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
