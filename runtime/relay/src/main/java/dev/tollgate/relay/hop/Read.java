package dev.tollgate.relay.hop;

import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A request for a file, or a range of it.
 *
 * @param path {@code /FOLDER/FILE}, percent-encoded
 * @param headers its range and its conditions
 * @param headOnly whether only the headers are wanted
 */
public record Read(ReadRoute route, String path, Map<String, String> headers, boolean headOnly) {
    /**
     * A header by which the reader's relay says that all its routes lead to one copy, so the ETag needs no digest. A relay of
     * 0.4.0 neither sends it nor passes it on, and so gets an ETag that equal copies share.
     */
    public static final String ONE_COPY = "Tollgate-One-Copy";

    /** Those that are passed on from hop to hop. */
    private static final List<String> HEADERS = List.of(
            "Range", "If-Range", "If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since", ONE_COPY);

    public static Read of(HttpServerRequest request, ReadRoute route, String path) {
        Map<String, String> headers = new HashMap<>();
        for (String name : HEADERS) {
            if (request.headers().contains(name)) {
                headers.put(name, String.join(", ", request.headers().getAll(name)));
            }
        }
        return new Read(route, path, headers, request.method().equals(HttpMethod.HEAD));
    }

    /** In place of its own range and conditions, which that version has met. */
    Read ofVersion(String etag, String range) {
        Read plain = new Read(route, path, Map.of("If-Match", etag, "Range", range), headOnly);
        return headers.containsKey(ONE_COPY) ? plain.ofOneCopy() : plain;
    }

    /** Asks only which version the file is in. */
    public Read ofItsVersion() {
        return new Read(route, path, Map.of(), true);
    }

    /** Its first sender refuses it, and states its size, if that is above {@code mostBytes}. */
    public Read paidWith(ReadRoute.Paid paid, long mostBytes) {
        return new Read(route.paidWith(paid).limitedTo(mostBytes), path, headers, headOnly);
    }

    /** A relay of 0.6.0 takes the question for a read of one byte that is not paid for, and states its count as it refuses that. */
    public Read asking(ReadRoute.Paid question) {
        return new Read(route.paidWith(question).unlimited(), path, Map.of("Range", "bytes=0-0"), false).ofOneCopy();
    }

    /** Whether a request with these headers asks for a part of whichever version the file is in. */
    public static boolean isBlindRange(Function<String, @Nullable String> headers) {
        return headers.apply("Range") != null && headers.apply("If-Range") == null && !namesAVersion(headers);
    }

    public static boolean namesAVersion(Function<String, @Nullable String> headers) {
        String match = headers.apply("If-Match");
        return match != null && !match.equals("*");
    }

    public Read matching(String etag) {
        return with("If-Match", etag);
    }

    public Read ofOneCopy() {
        return with(ONE_COPY, "1");
    }

    private Read with(String header, String value) {
        Map<String, String> more = new HashMap<>(headers);
        more.put(header, value);
        return new Read(route, path, more, headOnly);
    }
}
