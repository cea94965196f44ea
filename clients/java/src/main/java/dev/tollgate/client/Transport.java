package dev.tollgate.client;

import dev.tollgate.model.InvalidInputException;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** HTTP to the nodes, with the token and the trusted authority. */
final class Transport {
    static final String STREAMED = "application/x-ndjson";
    private static final int CONNECT_TIMEOUT_MS = 10_000;

    private final HttpClientAgent http;
    private final @Nullable String authorization;

    Transport(Vertx vertx, ClientOptions options) {
        HttpClientOptions settings = new HttpClientOptions().setConnectTimeout(CONNECT_TIMEOUT_MS);
        if (options.authority() != null) {
            settings.setTrustOptions(trust(vertx, options.authority()));
        }
        http = vertx.createHttpClient(settings);
        authorization = options.token() == null ? null : "Bearer " + options.token();
    }

    Future<HttpClientConnection> connect(URI node) {
        boolean tls = node.getScheme().equals("https");
        return http.connect(new HttpConnectOptions()
                .setSsl(tls)
                .setHost(node.getHost())
                .setPort(node.getPort() >= 0 ? node.getPort() : tls ? 443 : 80));
    }

    Future<HttpClientResponse> send(HttpClientConnection connection, URI node, HttpRequest request) {
        RequestOptions options = new RequestOptions()
                .setMethod(HttpMethod.valueOf(request.method()))
                .setURI(withoutLastSlash(node.getRawPath()) + request.path())
                .putHeader("Content-Type", "application/json")
                .putHeader("Accept", STREAMED + ", application/json");
        if (authorization != null) {
            options.putHeader("Authorization", authorization);
        }
        // Failures arrive through the response.
        return connection
                .request(options)
                .compose(open -> open.exceptionHandler(fault -> {}).send(Buffer.buffer(request.body())));
    }

    private static PemTrustOptions trust(Vertx vertx, Path authority) {
        try {
            PemTrustOptions trust = new PemTrustOptions().addCertValue(Buffer.buffer(Files.readAllBytes(authority)));
            trust.loadKeyStore(vertx);
            return trust;
        } catch (Exception unusable) {
            throw new InvalidInputException(
                    "ca", authority + " cannot be read as PEM certificates: " + unusable.getMessage());
        }
    }

    private static String withoutLastSlash(String path) {
        return path.endsWith("/") ? path.substring(0, path.length() - 1) : path;
    }
}
