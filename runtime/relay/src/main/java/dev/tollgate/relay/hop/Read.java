package dev.tollgate.relay.hop;

import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A request for a file, or a range of it.
 *
 * @param path {@code /FOLDER/FILE}, percent-encoded
 * @param headers its range and its conditions
 * @param headOnly whether only the headers are wanted
 */
public record Read(ReadRoute route, String path, Map<String, String> headers, boolean headOnly) {
    /** A header that asks for an ETag which every copy with the same bytes shares. */
    public static final String WANT_DIGEST = "Tollgate-Digest";

    /** Those that are passed on from hop to hop. */
    private static final List<String> HEADERS = List.of(
            "Range", "If-Range", "If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since", WANT_DIGEST);

    public static Read of(HttpServerRequest request, ReadRoute route, String path) {
        Map<String, String> headers = new HashMap<>();
        for (String name : HEADERS) {
            if (request.headers().contains(name)) {
                headers.put(name, String.join(", ", request.headers().getAll(name)));
            }
        }
        return new Read(route, path, headers, request.method().equals(HttpMethod.HEAD));
    }

    public Read wantingDigest() {
        Map<String, String> more = new HashMap<>(headers);
        more.put(WANT_DIGEST, "sha-256");
        return new Read(route, path, more, headOnly);
    }
}
