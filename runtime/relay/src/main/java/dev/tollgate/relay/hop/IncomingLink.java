package dev.tollgate.relay.hop;

import dev.tollgate.relay.link.LinkRates;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.RequestOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells a link's sender its rate and its round trip, for as long as anything is read over it. One event loop owns its state. */
final class IncomingLink {
    private static final long PERIOD_MS = 100;

    private final String name;
    private final String sender;
    private final LinkRates rates;
    private final Neighbours neighbours;
    private final Context loop;
    private final Map<String, Integer> readsByLink = new HashMap<>();
    private boolean reporting;

    IncomingLink(String name, String sender, LinkRates rates, Neighbours neighbours, Context loop) {
        this.name = name;
        this.sender = sender;
        this.rates = rates;
        this.neighbours = neighbours;
        this.loop = loop;
    }

    /** The request is for a read over these links, of which this is the last. Any thread may call it. */
    void open(List<String> links, RequestOptions request, Future<Void> over) {
        LinkReport.of(name, rates, links, null).addTo(request);
        loop.runOnContext(now -> {
            links.forEach(link -> readsByLink.merge(link, 1, Integer::sum));
            if (!reporting) {
                report(null);
            }
        });
        over.onComplete(ended -> loop.runOnContext(now -> links.forEach(
                link -> readsByLink.computeIfPresent(link, (same, reads) -> reads > 1 ? reads - 1 : null))));
    }

    private void report(@Nullable Double lastRoundTripS) {
        reporting = !readsByLink.isEmpty();
        if (reporting) {
            long nextMs = Monotonic.millis() + PERIOD_MS;
            LinkReport.of(name, rates, readsByLink.keySet(), lastRoundTripS)
                    .send(neighbours, sender)
                    .onComplete(trip -> loop.owner()
                            .setTimer(Math.max(1, nextMs - Monotonic.millis()), timer -> report(trip.result())));
        }
    }
}
