package dev.tollgate.worker;

import dev.tollgate.formats.Json;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Tls;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A worker's URL. It serves {@code /health} and {@code /live}, and takes no orders. */
final class HealthPage {
    private static final int IDLE_S = 30;

    private HealthPage() {}

    static void listen(EventLoops loops, Address address, @Nullable Tls tls, BooleanSupplier counted)
            throws IOException {
        HttpServerOptions options =
                new HttpServerOptions().setHttp2ClearTextEnabled(false).setIdleTimeout(IDLE_S);
        if (tls != null) {
            tls.secureForClients(options);
        }
        loops.listenForClients(
                address,
                () -> loops.vertx()
                        .createHttpServer(options)
                        .requestHandler(request -> serve(request, counted.getAsBoolean()))
                        .listen(address.socketAddress()));
    }

    private static void serve(HttpServerRequest request, boolean counted) {
        if (request.path().equals("/live")) {
            reply(request, 200, "ok");
        } else if (!request.path().equals("/health")) {
            reply(request, 404, "A worker serves only /health and /live. Call a replica or an agent.");
        } else if (counted) {
            reply(request, 200, "ok");
        } else {
            reply(request, 503, "No agent of this site has called the roll lately.");
        }
    }

    private static void reply(HttpServerRequest request, int status, String text) {
        request.response()
                .setStatusCode(status)
                .putHeader("Content-Type", "application/json")
                .end(Buffer.buffer(Json.bytes(Map.of("status", text))));
    }
}
