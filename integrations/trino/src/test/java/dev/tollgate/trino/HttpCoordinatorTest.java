package dev.tollgate.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.trino.Coordinator.Listed;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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
