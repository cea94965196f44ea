package dev.tollgate.relay.hop;

import dev.tollgate.relay.link.LinkRates;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.RequestOptions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A relay's links. It shares out each that it sends on, and reports to the sender of each that it receives on. */
final class SharedLinks implements Pacing {
    private static final Pattern READ_ID = Pattern.compile("-?\\d{1,10}");

    private final LinkRates rates;
    private final double spareUpTo;
    private final Neighbours neighbours;
    private final List<Neighbours> lanes;
    private final Context loop;
    private final Map<String, OutgoingLink> outgoing = new ConcurrentHashMap<>();
    private final Map<String, IncomingLink> incoming = new ConcurrentHashMap<>();

    /** The loop should carry no data, so that its timers are punctual. Each {@code connection} is one to each neighbour. */
    SharedLinks(LinkRates rates, double spareUpTo, Supplier<Neighbours> connection, Context loop) {
        this.spareUpTo = spareUpTo;
        this.rates = rates;
        neighbours = connection.get();
        lanes = Stream.generate(connection).limit(Beats.LANES).toList();
        this.loop = loop;
    }

    /** A relay of the last release gives no rank. */
    @Override
    public Throttle throttle(ReadRoute route) {
        double rank = Objects.requireNonNullElse(route.rank(), Double.POSITIVE_INFINITY);
        return outgoing(route.link()).throttle(route.here().bytesPerS(), rank);
    }

    @Override
    public Throttle forRead(Throttle flow, HttpServerRequest request, ReadRoute route, Future<Void> over) {
        String read = request.getHeader(LinkReport.READ_HEADER);
        return read != null && READ_ID.matcher(read).matches()
                ? outgoing(route.link()).windowed(flow, (int) Long.parseLong(read), over)
                : flow;
    }

    @Override
    public Intake fetching(ReadRoute upstream, RequestOptions request, Future<Void> over) {
        String sender = upstream.here().site();
        return incoming.computeIfAbsent(
                        upstream.link(),
                        link -> new IncomingLink(
                                link, sender, rates, neighbours, new Beats(link, sender, rates, lanes, loop), loop))
                .open(upstream.linksSoFar(), request, over);
    }

    @Override
    public void hear(HttpServerRequest request, @Nullable ReadRoute route) {
        LinkReport report = LinkReport.of(request);
        if (report != null) {
            report.rates().forEach(rates::learn);
            outgoing(report.link()).hear(report);
        } else if (route != null) {
            outgoing(route.link()).expectNoReports();
        }
    }

    private OutgoingLink outgoing(String name) {
        return outgoing.computeIfAbsent(name, link -> new OutgoingLink(link, rates, spareUpTo, loop));
    }
}
