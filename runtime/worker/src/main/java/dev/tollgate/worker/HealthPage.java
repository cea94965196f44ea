package dev.tollgate.worker;

import dev.tollgate.formats.Json;
import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** A worker's URL. It takes no orders. */
record HealthPage(BooleanSupplier counted) implements Handler<HttpServerRequest> {
    @Override
    public void handle(HttpServerRequest request) {
        boolean live = "/live".equals(request.path());
        if (!live && !"/health".equals(request.path())) {
            reply(request, 404, "A worker serves only /health and /live. Call a replica or an agent.");
        } else if (live || counted.getAsBoolean()) {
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
