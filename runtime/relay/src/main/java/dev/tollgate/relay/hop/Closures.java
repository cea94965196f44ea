package dev.tollgate.relay.hop;

import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.Tls;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.RequestOptions;
import java.net.ConnectException;
import org.jspecify.annotations.Nullable;

/**
 * Removing an authority closes the connections that began under it, between sound nodes too. This tells such a break from a
 * fault, by whether either end has closed a connection for its certificates.
 */
final class Closures {
    private static final String HEADER = "Tollgate-Closed-Ms-Ago";

    /** A request may begin on a connection whose closing has yet to take effect, or to be heard of. */
    private static final long CLOSING_MS = 5000;

    private static final long TIMEOUT_MS = 5000;
    private static final long RETRY_MS = 200;

    private final Vertx vertx;
    private final @Nullable Tls tls;
    private final Neighbours neighbours;

    Closures(Vertx vertx, @Nullable Tls tls, Neighbours neighbours) {
        this.vertx = vertx;
        this.tls = tls;
        this.neighbours = neighbours;
    }

    void tell(HttpServerResponse response) {
        if (tls != null) {
            response.putHeader(HEADER, Long.toString(tls.connections().millisSinceItClosedOne()));
        }
    }

    /**
     * Whether that may be why a request broke that began at {@code sinceMs}, and the two ends accept each other now. It never
     * fails.
     */
    Future<Boolean> explain(ReadRoute.Stop sender, long sinceMs, long patienceMs) {
        Tls own = tls;
        if (own == null) {
            return Future.succeededFuture(false);
        }
        return ask(sender, Monotonic.millis() + patienceMs)
                .map(agoMs -> Math.min(agoMs, own.connections().millisSinceItClosedOne())
                        <= Monotonic.millis() - sinceMs + CLOSING_MS)
                .otherwise(false);
    }

    /** The question may itself meet a connection that is being closed, or a node that has yet to see its new files. */
    private Future<Long> ask(ReadRoute.Stop sender, long untilMs) {
        RequestOptions options =
                new RequestOptions().setMethod(HttpMethod.OPTIONS).setURI("/").setTimeout(TIMEOUT_MS);
        return neighbours
                .request(sender.site(), sender.node(), options)
                .compose(HttpClientRequest::send)
                .map(response -> {
                    String agoMs = response.getHeader(HEADER);
                    return agoMs == null ? Long.MAX_VALUE : Long.parseLong(agoMs);
                })
                .recover(fault -> fault instanceof ConnectException || Monotonic.millis() >= untilMs
                        ? Future.failedFuture(fault)
                        : vertx.timer(RETRY_MS).compose(later -> ask(sender, untilMs)));
    }
}
