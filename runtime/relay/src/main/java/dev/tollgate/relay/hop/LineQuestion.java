package dev.tollgate.relay.hop;

import dev.tollgate.formats.Binary;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.RequestOptions;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a relay for the worth of what a line's earlier queries have read at its site. Only neighbours may call each other, so
 * it is passed along links.
 *
 * @param first the ID that names the line
 * @param replacements how many queries of the line came before the one that asks
 * @param way the sites that it has yet to reach. The last one answers.
 */
public record LineQuestion(String first, long replacements, List<String> way) {
    private static final String HEADER = "Tollgate-Line";
    private static final String ANSWER_HEADER = "Tollgate-Line-Usd";
    private static final long TIMEOUT_MS = 30_000;

    static @Nullable LineQuestion of(HttpServerRequest request) {
        String header = request.getHeader(HEADER);
        try {
            return header == null ? null : Binary.decode(Base64.getUrlDecoder().decode(header), LineQuestion.class);
        } catch (UncheckedIOException | IllegalArgumentException unreadable) {
            throw ReadRefusal.notFromANode();
        }
    }

    static void answer(HttpServerResponse response, double usd) {
        response.setStatusCode(204)
                .putHeader(ANSWER_HEADER, Double.toString(usd))
                .end();
    }

    /** A relay of 0.4.0 keeps no such count. */
    Future<Double> passOn(Neighbours neighbours) {
        LineQuestion rest = new LineQuestion(first, replacements, List.copyOf(way.subList(1, way.size())));
        RequestOptions options = new RequestOptions()
                .setMethod(HttpMethod.OPTIONS)
                .setURI("/")
                .setTimeout(TIMEOUT_MS)
                .putHeader(HEADER, Base64.getUrlEncoder().encodeToString(Binary.encode(rest)));
        return neighbours
                .request(way.get(0), null, options)
                .compose(HttpClientRequest::send)
                .map(response -> {
                    if (response.statusCode() != 204) {
                        throw new ReadRefusal(502, way.get(0) + " answered " + response.statusCode() + ".");
                    }
                    String usd = response.getHeader(ANSWER_HEADER);
                    return usd == null ? 0 : Double.parseDouble(usd);
                });
    }
}
