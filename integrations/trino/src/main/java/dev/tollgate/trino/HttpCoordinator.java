package dev.tollgate.trino;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's {@code /v1/query}. */
final class HttpCoordinator implements Coordinator {
    private static final Logger LOG = LoggerFactory.getLogger(HttpCoordinator.class);
    private static final int TIMEOUT_MS = 5000;
    private static final Set<String> ENDED = Set.of("FINISHED", "FAILED");
    private static final List<String> NOT_ENDED =
            List.of("QUEUED", "WAITING_FOR_RESOURCES", "DISPATCHING", "PLANNING", "STARTING", "RUNNING", "FINISHING");

    /** A reader of only the first or only the last {@code state} would list no query in any of these. */
    private static final List<String> INNER_STATES = NOT_ENDED.subList(1, NOT_ENDED.size() - 1);

    private record Info(@JsonProperty("queryId") String queryId, String state, JsonNode session) {
        Listed listed() {
            return new Listed(
                    queryId,
                    session.path("user").asText(""),
                    session.path("traceToken").asText(""),
                    ENDED.contains(state));
        }
    }

    private final RouterConfig.Cluster cluster;
    private final HttpClient http;
    private final MultiMap headers = HttpHeaders.headers();

    /** Trino 469 and older read one {@code state} and ignore the rest, so the filter is not trusted until it is proven. */
    private volatile boolean filtersByAllStates;

    HttpCoordinator(Vertx vertx, RouterConfig.Cluster cluster, Path folder) throws IOException {
        this.cluster = cluster;
        HttpClientOptions options = new HttpClientOptions().setDecompressionSupported(true);
        if (cluster.authority() != null) {
            byte[] pem = Files.readAllBytes(folder.resolve(cluster.authority()));
            options.setTrustOptions(new PemTrustOptions().addCertValue(Buffer.buffer(pem)));
        }
        http = vertx.createHttpClient(options);
        headers.set("X-Trino-User", cluster.user());
        if (cluster.passwordFile() != null) {
            String password = Files.readString(folder.resolve(cluster.passwordFile()));
            byte[] pair = (cluster.user() + ":" + password.replace("\uFEFF", "").strip())
                    .getBytes(StandardCharsets.ISO_8859_1);
            headers.set("Authorization", "Basic " + Base64.getEncoder().encodeToString(pair));
        }
    }

    @Override
    public CompletableFuture<List<Listed>> queries(boolean endedToo) {
        return (endedToo ? list("") : notEnded())
                .map(infos -> infos.stream().map(Info::listed).toList())
                // It may come back as another version.
                .onFailure(fault -> filtersByAllStates = false)
                .toCompletionStage()
                .toCompletableFuture();
    }

    private Future<List<Info>> notEnded() {
        return list("?state=" + String.join("&state=", NOT_ENDED)).compose(infos -> {
            if (infos.stream().anyMatch(info -> INNER_STATES.contains(info.state()))) {
                filtersByAllStates = true;
            }
            return filtersByAllStates ? Future.succeededFuture(infos) : list("");
        });
    }

    private Future<List<Info>> list(String filter) {
        return send(HttpMethod.GET, filter, "", HttpResponseExpectation.SC_OK)
                .map(body -> List.of(Json.parseReply(body.getBytes(), Info[].class)));
    }

    @Override
    public void kill(String queryId, String why) {
        // 409 and 410 say that it has ended.
        HttpResponseExpectation gone = reply -> Set.of(202, 409, 410).contains(reply.statusCode());
        send(HttpMethod.PUT, "/" + queryId + "/killed", why, gone)
                .onFailure(fault -> LOG.error("Cannot kill {} at {}: {}", queryId, cluster.site(), fault.getMessage()));
    }

    private Future<Buffer> send(HttpMethod method, String path, String body, HttpResponseExpectation expected) {
        RequestOptions options = new RequestOptions()
                .setMethod(method)
                .setAbsoluteURI(cluster.url().resolve("/v1/query" + path).toString())
                .setHeaders(HttpHeaders.headers().addAll(headers))
                .setConnectTimeout(TIMEOUT_MS);
        return http.request(options)
                .compose(request -> request.send(body)
                        .expecting(expected)
                        .compose(reply -> reply.body())
                        .timeout(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .onFailure(fault -> request.reset()));
    }
}
