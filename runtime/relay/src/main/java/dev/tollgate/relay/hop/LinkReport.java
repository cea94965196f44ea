package dev.tollgate.relay.hop;

import dev.tollgate.formats.Binary;
import dev.tollgate.relay.link.LinkRates;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.RequestOptions;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the relay at the far end of a link tells its sender. Only a reader's relay has a token with which to read the topology,
 * so rates travel back along the routes.
 *
 * @param rates of this link, and of those before it on the routes that are being read
 * @param reserved on the same links. Null from a relay of 0.4.0.
 * @param roundTripS that of the report before, whose answer crossed the link among the data
 */
record LinkReport(
        String link,
        Map<String, LinkRates.Rate> rates,
        @Nullable Map<String, LinkRates.Reserved> reserved,
        @Nullable Double roundTripS) {
    private static final long TIMEOUT_MS = 5000;
    private static final String HEADER = "Tollgate-Link";

    static LinkReport of(String link, LinkRates rates, Collection<String> links, @Nullable Double roundTripS) {
        return new LinkReport(link, rates.of(links), rates.reservedOn(links, Passage.nowS()), roundTripS);
    }

    RequestOptions addTo(RequestOptions request) {
        return request.putHeader(HEADER, Base64.getUrlEncoder().encodeToString(Binary.encode(this)));
    }

    /** By itself. Gives the round trip in seconds, without the time to connect. */
    Future<Double> send(Neighbours neighbours, String site) {
        RequestOptions options =
                new RequestOptions().setMethod(HttpMethod.OPTIONS).setURI("/").setTimeout(TIMEOUT_MS);
        return neighbours.request(site, null, addTo(options)).compose(request -> {
            long sentMicros = Monotonic.micros();
            return request.send().compose(HttpClientResponse::end).map(end -> (Monotonic.micros() - sentMicros) / 1e6);
        });
    }

    /** Null from a worker, or from a relay that knows no spare. */
    static @Nullable LinkReport of(HttpServerRequest request) {
        String header = request.getHeader(HEADER);
        try {
            return header == null ? null : Binary.decode(Base64.getUrlDecoder().decode(header), LinkReport.class);
        } catch (UncheckedIOException | IllegalArgumentException unreadable) {
            throw ReadRefusal.notFromANode();
        }
    }
}
