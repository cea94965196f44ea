package dev.tollgate.relay.hop;

import dev.tollgate.relay.link.LinkRates;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.RequestOptions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A relay's links. It shares out each that it sends on, and reports to the sender of each that it receives on. */
public final class SharedLinks {
    /**
     * What has been sent on one link since the relay started.
     *
     * @param bytesPerS the link's rate, or 0 until it is known
     * @param spareUpTo the share of that rate up to which spare bytes may fill it now
     */
    public record Figures(String link, long floorBytes, long spareBytes, double bytesPerS, double spareUpTo) {}

    private final LinkRates rates;
    private final double spareUpTo;
    private final Context loop;
    private final Map<String, OutgoingLink> outgoing = new ConcurrentHashMap<>();
    private final Map<String, IncomingLink> incoming = new ConcurrentHashMap<>();

    /** The loop should carry no data, so that its timers are punctual. */
    public SharedLinks(LinkRates rates, double spareUpTo, Context loop) {
        this.rates = rates;
        this.spareUpTo = spareUpTo;
        this.loop = loop;
    }

    public List<Figures> figures() {
        return outgoing.values().stream().map(OutgoingLink::figures).toList();
    }

    /** The request is about to go to the stop that the route is at, for a read that lasts until {@code over}. */
    void fetching(ReadRoute upstream, RequestOptions request, Neighbours neighbours, Future<Void> over) {
        incoming.computeIfAbsent(
                        upstream.link(),
                        link -> new IncomingLink(link, upstream.here().site(), rates, neighbours, loop))
                .open(upstream.linksSoFar(), request, over);
    }

    void hear(LinkReport report) {
        report.rates().forEach(rates::learn);
        if (report.reserved() != null) {
            report.reserved().forEach((link, reserved) -> rates.learn(link, reserved.shifted(Passage.nowS())));
        }
        outgoing(report.link()).hear(report);
    }

    OutgoingLink outgoing(String name) {
        return outgoing.computeIfAbsent(name, link -> new OutgoingLink(link, rates, spareUpTo, loop));
    }
}
