package dev.tollgate.relay.hop;

import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import org.jspecify.annotations.Nullable;

/**
 * A request for a file, or a range of it.
 *
 * @param path {@code /FOLDER/FILE}, percent-encoded
 * @param range the Range header
 * @param headOnly whether only the headers are wanted
 */
public record Read(ReadRoute route, String path, @Nullable String range, boolean headOnly) {
    public static Read of(HttpServerRequest request, ReadRoute route, String path) {
        return new Read(
                route, path, request.getHeader("Range"), request.method().equals(HttpMethod.HEAD));
    }
}
