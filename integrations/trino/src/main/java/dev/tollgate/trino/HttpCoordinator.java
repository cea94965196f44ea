package dev.tollgate.trino;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's {@code /v1/query}. */
final class HttpCoordinator implements Coordinator {
    private static final Logger LOG = LoggerFactory.getLogger(HttpCoordinator.class);
    private static final List<String> NOT_ENDED =
            List.of("QUEUED", "WAITING_FOR_RESOURCES", "DISPATCHING", "PLANNING", "STARTING", "RUNNING", "FINISHING");

    /** A reader of only the first or only the last {@code state} would list no query in any of these. */
    private static final List<String> INNER_STATES = NOT_ENDED.subList(1, NOT_ENDED.size() - 1);

    /** 409 and 410 say that it has ended. */
    private static final Set<Integer> KILLED = Set.of(202, 409, 410);

    private static final Duration UNKNOWN_AGE = Duration.ofDays(365);

    private record Stats(
            @JsonProperty("elapsedTime") @Nullable String elapsedTime) {}

    private record Info(
            @JsonProperty("queryId") String queryId,
            String state,
            @Nullable String query,
            JsonNode session,
            @JsonProperty("queryStats") @Nullable Stats queryStats) {
        Listed listed() {
            Duration age = TrinoDurations.parse(queryStats == null ? "" : String.valueOf(queryStats.elapsedTime));
            String token = session.path("traceToken").asText("");
            return new Listed(
                    queryId,
                    session.path("user").asText(""),
                    token,
                    state,
                    age == null ? UNKNOWN_AGE : age,
                    token.isEmpty() && query != null ? query : "",
                    session.path("systemProperties").path(RunLimit.PROPERTY).textValue());
        }
    }

    private final String site;
    private final CoordinatorHttp http;

    /** With connections of their own, so that they delay no list and no kill. */
    private final Probes probes;

    private final AnalystProbes analysts;

    /** Trino 469 and older read one {@code state} and ignore the rest, so the filter is not trusted until it is proven. */
    private volatile boolean filtersByAllStates;

    HttpCoordinator(Vertx vertx, RouterConfig.Cluster cluster, Path folder) throws IOException {
        site = cluster.site();
        http = CoordinatorHttp.to(vertx, cluster, folder);
        probes = new Probes(CoordinatorHttp.to(vertx, cluster, folder));
        analysts = new AnalystProbes(cluster.url(), CoordinatorHttp.anonymous(vertx, cluster, folder));
    }

    @Override
    public CompletableFuture<List<Listed>> queries(boolean endedToo) {
        return standard((endedToo ? list("") : notEnded())
                .map(infos -> infos.stream().map(Info::listed).toList())
                // It may come back as another version.
                .onFailure(fault -> filtersByAllStates = false));
    }

    @Override
    public CompletableFuture<Boolean> hasEnded(String queryId) {
        return standard(probes.hasEnded(queryId));
    }

    @Override
    public void kill(String queryId, String why) {
        http.kill(queryId, why).onComplete(reply -> {
            if (reply.failed() || !KILLED.contains(reply.result().status())) {
                Object cause = reply.failed()
                        ? reply.cause()
                        : "HTTP " + reply.result().status();
                LOG.error("Cannot kill {} at {}: {}", queryId, site, String.valueOf(cause));
            }
        });
    }

    @Override
    public CompletableFuture<String> transactionStartedBy(String queryId) {
        return standard(probes.transactionStartedBy(queryId));
    }

    @Override
    public CompletableFuture<Boolean> shows(String user) {
        return standard(probes.shows(user));
    }

    @Override
    public CompletableFuture<String> rulesInForce() {
        return standard(probes.rulesInForce());
    }

    @Override
    public CompletableFuture<Boolean> deniesReading(String name) {
        return standard(probes.deniesReading(name));
    }

    @Override
    public CompletableFuture<Boolean> deniesRunning(Statement statement, Analyst analyst) {
        return standard(analysts.deniesRunning(statement, analyst));
    }

    @Override
    public CompletableFuture<Boolean> takes(Analyst analyst) {
        return standard(analysts.takes(analyst));
    }

    @Override
    public CompletableFuture<Node> node() {
        return standard(probes.node());
    }

    @Override
    public CompletableFuture<String> maxRunTime() {
        return standard(probes.maxRunTime());
    }

    private Future<List<Info>> notEnded() {
        return list("?state=" + String.join("&state=", NOT_ENDED)).compose(infos -> {
            if (infos.stream().anyMatch(info -> INNER_STATES.contains(info.state()))) {
                filtersByAllStates = true;
            }
            return filtersByAllStates ? Future.succeededFuture(infos) : stateByState();
        });
    }

    /** A query only moves on to later states, so asking for each in their order misses none. */
    private Future<List<Info>> stateByState() {
        Map<String, Info> byId = new LinkedHashMap<>();
        Future<?> asked = Future.succeededFuture();
        for (String state : NOT_ENDED) {
            asked = asked.compose(done -> list("?state=" + state)).map(infos -> {
                infos.forEach(info -> byId.put(info.queryId(), info));
                return infos;
            });
        }
        return asked.map(done -> List.copyOf(byId.values()));
    }

    private Future<List<Info>> list(String filter) {
        return http.get("/v1/query" + filter).map(reply -> List.of(Json.parseReply(reply.ok(), Info[].class)));
    }

    private static <T> CompletableFuture<T> standard(Future<T> future) {
        return future.toCompletionStage().toCompletableFuture();
    }
}
