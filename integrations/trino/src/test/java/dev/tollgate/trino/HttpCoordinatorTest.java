package dev.tollgate.trino;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.trino.Coordinator.Listed;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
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
        int port = vertx.createHttpServer()
                .requestHandler(request -> request.response().end(list(request, reads)))
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        Coordinator coordinator = new HttpCoordinator(
                vertx,
                new RouterConfig.Cluster("fra", URI.create("http://127.0.0.1:" + port), "t", null, null),
                Path.of(""));
        for (int i = 0; i < 2; i++) {
            assertThat(coordinator.queries(false).join())
                    .filteredOn(query -> !query.ended())
                    .extracting(Listed::queryId)
                    .containsExactly("QUEUED", "RUNNING", "FINISHING");
        }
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
