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
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpCoordinatorTest {
    /** Which of the {@code state} parameters a coordinator reads. */
    enum Reads {
        ALL,
        FIRST,
        LAST
    }

    private static final String SIGNED_IN = "{\"id\": \"q\", \"error\": {\"errorName\": \"SYNTAX_ERROR\"}}";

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
    void anIdleClustersShortListNeedsNoHistory() throws IOException {
        Coordinator coordinator = serving(request -> request.params().contains("state") ? "[]" : "cut short");
        assertThat(coordinator.queries(false).join()).isEmpty();
    }

    @Test
    void theRulesAreAskedForAsTheRoutersOwnUser() throws IOException {
        assertThat(failingWith("the answer").rulesInForce().join()).isEqualTo("the answer");
        assertThat(posted).containsExactly("t tollgate_rules=? SELECT 1");
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {
                "Access Denied: Tollgate's rules keep c.hr.pay to the sites [iad], true",
                "Access Denied: Cannot select from table c.s.t, false",
                "Table does not exist, false"
            })
    void onlyADenialByTollgatesRulesKeepsAStatementFromACluster(String error, boolean denied) throws IOException {
        assertThat(failingWith(error).deniesReading("c.s.t\"; --").join()).isEqualTo(denied);
        String probe =
                " enable_dynamic_filtering=false,predicate_pushdown_use_table_properties=false,optimize_metadata_queries=false"
                        + " SELECT 1 FROM \"c\".\"s\".\"t\"\"; --\" LIMIT 0";
        assertThat(posted).containsExactly("t" + probe);
    }

    /** The cluster takes any name over plain HTTP. "YW5uOg==" is "ann:", with no password. */
    @ParameterizedTest
    @CsvSource(textBlock = """
            Basic right,      true
            Basic wrong,      false
            Basic of-another, false
            Basic unjudged,   false
            Basic YW5uOg==,   false
            Bearer wrong,     false
            Negotiate ticket, false
            """)
    void credentialsAreTakenOnlyIfTrinoTakesThemOverHttps(String credentials, boolean taken) throws IOException {
        Coordinator coordinator = handling(request -> {
            String given = String.valueOf(request.getHeader("Authorization"));
            posted.add(given);
            if (given.equals("Basic right") || !"https".equals(request.getHeader("X-Forwarded-Proto"))) {
                request.response().end(SIGNED_IN);
            } else if (given.equals("Basic of-another")) {
                request.response().end(failure("Access Denied: cannot impersonate"));
            } else if (given.equals("Basic unjudged")) {
                request.response().end(failure("The access control cannot reach its server"));
            } else {
                request.response()
                        .setStatusCode(401)
                        .putHeader("WWW-Authenticate", "Negotiate")
                        .end();
            }
        });

        assertThat(coordinator.takes(ann(credentials)).join()).isEqualTo(taken);
        assertThat(posted).hasSize(1).doesNotContain("Negotiate ticket");
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 406})
    void aPlainPortThatIgnoresOrRejectsTheForwardedSchemeCannotTryAnything(int status) throws IOException {
        Coordinator coordinator = handling(request -> request.response()
                .setStatusCode(status)
                .end(request.path().equals("/next") ? SIGNED_IN : "{\"nextUri\": \"http://127.0.0.1/next\"}"));

        assertThatThrownBy(coordinator.takes(ann("Bearer b"))::join).hasMessageContaining("process-forwarded=true");
    }

    @Test
    void aClusterWithNoAuthenticationNeedsNoHttpsAndIsSentNoSecret() throws IOException {
        AnalystProbes remote = onAnotherHostInTheClear(200);

        assertThat(remote.takes(ann("Bearer secret")).await()).isTrue();
        assertThat(remote.deniesRunning(Statement.of(Bench.request("Query", ""), List.of(), null), ann("Basic wrong"))
                        .await())
                .isFalse();
        assertThat(posted).containsExactly("ann null", "ann null");
    }

    /** "YW5uOng=" is "ann:x". */
    @ParameterizedTest
    @CsvSource({"Basic YW5uOng=, 200", "Bearer secret, 401"})
    void credentialsThatWouldGoToAnotherHostInTheClearAreRefusedWithTheRemedy(String credentials, int status)
            throws IOException {
        AnalystProbes remote = onAnotherHostInTheClear(status);

        assertThatThrownBy(() -> remote.takes(ann(credentials)).await())
                .hasMessageContaining("an https url in router.yaml");
        assertThat(posted).isSubsetOf("ann null");
    }

    private AnalystProbes onAnotherHostInTheClear(int status) throws IOException {
        URI local = listening(request -> {
            posted.add(request.getHeader(Router.USER) + " " + request.getHeader("Authorization"));
            request.response().setStatusCode(status).end(SIGNED_IN);
        });
        return new AnalystProbes(URI.create("http://fra"), new CoordinatorHttp(vertx, local, null));
    }

    private static Analyst ann(String credentials) {
        return new Analyst(
                Map.of("authorization", credentials, "Content-Length", "9999", "x-trino-session", "a=b"),
                Map.of(Router.USER, "ann"));
    }

    private static String failure(String message) {
        return "{\"id\": \"q\", \"error\": {\"message\": \"" + message + "\"}}";
    }

    private Coordinator failingWith(String message) throws IOException {
        return handling(request -> request.body().onSuccess(sql -> {
            posted.add(request.getHeader(Router.USER) + " " + request.getHeader(Router.SESSION) + " " + sql);
            request.response().end(failure(message));
        }));
    }

    private Coordinator serving(Function<HttpServerRequest, String> answer) throws IOException {
        return handling(request -> request.response().end(answer.apply(request)));
    }

    private Coordinator handling(Handler<HttpServerRequest> handler) throws IOException {
        return new HttpCoordinator(
                vertx, new RouterConfig.Cluster("fra", listening(handler), "t", null, null), Path.of(""));
    }

    private URI listening(Handler<HttpServerRequest> handler) {
        int port = vertx.createHttpServer()
                .requestHandler(handler)
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        return URI.create("http://127.0.0.1:" + port);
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
