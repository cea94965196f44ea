package dev.tollgate.trino;

import io.netty.channel.ConnectTimeoutException;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A pool of connections to one coordinator or gateway, with the router's credentials there. */
final class CoordinatorHttp {
    private static final int TIMEOUT_MS = 5000;
    private static final int CONNECTIONS = 16;
    private static final int MAX_WAITING = 10_000;

    record Reply(int status, Buffer body) {
        /** Throws unless the status is 200. */
        byte[] ok() {
            if (status != 200) {
                throw new RoutingRefusal("it answers HTTP " + status);
            }
            return body.getBytes();
        }
    }

    private final URI url;
    private final HttpClient http;
    private final MultiMap headers = HttpHeaders.headers();

    CoordinatorHttp(Vertx vertx, URI url, @Nullable Path authority) throws IOException {
        this.url = url;
        HttpClientOptions options = new HttpClientOptions().setDecompressionSupported(true);
        if (authority != null) {
            options.setTrustOptions(new PemTrustOptions().addCertValue(Buffer.buffer(Files.readAllBytes(authority))));
        }
        http = vertx.createHttpClient(
                options, new PoolOptions().setHttp1MaxSize(CONNECTIONS).setMaxWaitQueueSize(MAX_WAITING));
    }

    /** With none of the router's credentials. */
    static CoordinatorHttp anonymous(Vertx vertx, RouterConfig.Cluster cluster, Path folder) throws IOException {
        return new CoordinatorHttp(
                vertx, cluster.url(), cluster.authority() == null ? null : folder.resolve(cluster.authority()));
    }

    static CoordinatorHttp to(Vertx vertx, RouterConfig.Cluster cluster, Path folder) throws IOException {
        CoordinatorHttp pool = anonymous(vertx, cluster, folder);
        pool.headers.set(Router.USER, cluster.user());
        if (cluster.passwordFile() != null) {
            String password = Files.readString(folder.resolve(cluster.passwordFile()));
            byte[] pair = (cluster.user() + ":" + password.replace("\uFEFF", "").strip())
                    .getBytes(StandardCharsets.ISO_8859_1);
            pool.headers.set("Authorization", "Basic " + Base64.getEncoder().encodeToString(pair));
        }
        return pool;
    }

    Future<Reply> send(HttpMethod method, String path, String body, Map<String, String> more) {
        MultiMap all = HttpHeaders.headers().addAll(headers);
        more.forEach(all::set);
        RequestOptions options = new RequestOptions()
                .setMethod(method)
                .setAbsoluteURI(url.resolve(path).toString())
                .setHeaders(all)
                .setConnectTimeout(TIMEOUT_MS);
        return http.request(options)
                .recover(fault -> Future.failedFuture(
                        fault instanceof ConnectException && !(fault instanceof ConnectTimeoutException)
                                ? new Coordinator.NotRunning(String.valueOf(fault.getMessage()))
                                : fault))
                .compose(request -> request.send(body)
                        .compose(reply -> reply.body().map(bytes -> new Reply(reply.statusCode(), bytes)))
                        .timeout(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                        .onFailure(fault -> request.reset()));
    }

    Future<Reply> get(String path) {
        return send(HttpMethod.GET, path, "", Map.of());
    }

    Future<Reply> kill(String queryId, String why) {
        return send(HttpMethod.PUT, "/v1/query/" + queryId + "/killed", why, Map.of());
    }
}
