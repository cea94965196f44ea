package dev.tollgate.relay.hop;

import dev.tollgate.transport.Address;
import dev.tollgate.transport.Monotonic;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node's part in every route through it. It fetches from the stop before, and serves the stop after. */
public final class Forwarder {
    private static final String ROUTE_HEADER = "Tollgate-Route";
    private static final int MOST_HEADER_BYTES = 64 << 10;
    private static final int MOST_REPEATS = 8;

    /** How long a sender may refuse this node before a read that is under way is given up. */
    private static final long RESUME_PATIENCE_MS = 3000;

    /** The same before an answer has begun. It is shorter, since each request of a revoked node waits as long. */
    private static final long REPEAT_PATIENCE_MS = 500;

    /**
     * What differs between a relay and a worker.
     *
     * @param mostReads that it serves at once, which bounds its memory
     * @param sendBufferBytes for each of them, or -1 for the system's choice
     * @param overflowBytes that all stalled reads together may hold beyond their own room
     */
    public record Limits(int mostReads, int sendBufferBytes, int overflowBytes) {}

    private final Vertx vertx;
    private final @Nullable Tls tls;
    private final Supplier<NodeConfig> config;
    private final Origin origin;
    private final Limits limits;
    private final Slots slots;
    private final Semaphore overflow;
    private final Flows flows = new Flows();
    private final Neighbours neighbours;
    private final Closures closures;
    private final @Nullable SharedLinks links;

    /** A worker's, which holds each flow to the rate in its route. */
    public Forwarder(Vertx vertx, @Nullable Tls tls, Supplier<NodeConfig> config, Origin origin, Limits limits) {
        this(vertx, tls, config, origin, limits, null);
    }

    /** With {@code links}, the rate in a route is a floor, and the rest of each link is shared out. */
    public Forwarder(
            Vertx vertx,
            @Nullable Tls tls,
            Supplier<NodeConfig> config,
            Origin origin,
            Limits limits,
            @Nullable SharedLinks links) {
        this.links = links;
        this.vertx = vertx;
        this.tls = tls;
        this.config = config;
        this.origin = origin;
        this.limits = limits;
        slots = new Slots(limits.mostReads);
        overflow = new Semaphore(limits.overflowBytes);
        neighbours = new Neighbours(vertx, tls, config, limits.mostReads);
        closures = new Closures(vertx, tls, neighbours);
    }

    /** Only other nodes call this port: off loopback they must show a certificate. */
    public Future<HttpServer> listen(Address address) {
        HttpServerOptions options = new HttpServerOptions()
                .setHttp2ClearTextEnabled(false)
                .setMaxHeaderSize(MOST_HEADER_BYTES)
                .setSendBufferSize(limits.sendBufferBytes)
                .setTcpKeepAlive(true);
        if (tls != null) {
            tls.secure(options.setClientAuth(ClientAuth.REQUIRED));
        }
        return vertx.createHttpServer(options).requestHandler(this::serve).listen(address.socketAddress());
    }

    private void serve(HttpServerRequest request) {
        try {
            requireOwnName(request);
            neighbours.requireRecipient(request);
            LinkReport report = LinkReport.of(request);
            if (links != null && report != null) {
                links.hear(report);
            }
            if (request.method().equals(HttpMethod.OPTIONS)) {
                if (report == null) {
                    closures.tell(request.response());
                }
                request.response().setStatusCode(204).end();
            } else {
                forward(request, routeOf(request));
            }
        } catch (ReadRefusal refusal) {
            ReadRefusal.send(refusal, request.response());
        }
    }

    private void forward(HttpServerRequest request, ReadRoute route) {
        Pump pump = accept(request, route.owner());
        Flow flow = flows.acquire(route);
        pump.over().onComplete(over -> flows.release(route));
        Read read = Read.of(request, route, request.path());
        ReadRoute.Paid paid = route.paid();
        if (paid != null) {
            PaidCount count = flow.paidCountOf(route);
            count.hear(paid);
            if (paid.asksForCounts()) {
                pump.send(askSenders(read, pump.over())
                        .map(earlier -> Carried.answer(Stream.concat(earlier.stream(), Stream.of(count.carried()))
                                .toList())));
                return;
            }
        }
        OutgoingLink link = links == null ? null : links.outgoing(route.link());
        if (link != null) {
            link.open(flow);
            pump.over().onComplete(over -> link.close(flow));
        }
        pump.send(fetch(read, pump.over()).map(content -> counted(content, read, flow)), route, flow, link);
    }

    /** What each stop before this one has carried. See {@link Read#asking}. */
    public Future<List<Carried>> askSenders(Read question, Future<Void> unwanted) {
        return question.route().at() == 0
                ? Future.succeededFuture(List.of())
                : fetch(question, unwanted)
                        .compose(answer -> answer.discard(unwanted).map(gone -> Carried.in(answer)));
    }

    /** Gives the read a slot until it is over, whether its reader is at this site or further on. */
    public Pump accept(HttpServerRequest request, Slots.Owner owner) {
        Pump pump = new Pump(vertx, request);
        Slots.Slot slot =
                new Slots.Slot(owner, () -> pump.abort("the relay is full, and another read needs its place"));
        if (!slots.tryTake(slot)) {
            throw new ReadRefusal(
                    429,
                    config.get().name() + " serves " + limits.mostReads
                            + " reads already, and this query has its share. Try again shortly.");
        }
        pump.over().onComplete(over -> slots.release(slot));
        return pump;
    }

    /** Only the sender knows what a link has carried: a reader that leaves never sees what was on its way. */
    private static Content counted(Content content, Read read, Flow flow) {
        ReadRoute route = read.route();
        ReadRoute.Allowance allowance = route.here().allowance();
        long bytes = content.dataBytes(read);
        if (allowance == null || bytes == 0) {
            return content;
        }
        Unsent tooLarge = new Unsent(route.at(), bytes, null);
        // The reader's relay would refuse it too, but only after it had spent a link that other sites may share.
        ReadRoute.Allowance atSite = route.last().allowance();
        if (atSite != null && bytes > atSite.bytes() - atSite.usedBytes()) {
            content.body().close();
            throw ReadRefusal.beyondAllowance(
                            route.flow(), atSite.bytes(), "to " + route.last().site())
                    .of(tooLarge);
        }
        Flow.Receiver receiver =
                flow.tryCount(bytes, route, allowance, read.headers().containsKey("Range"));
        if (receiver == null) {
            content.body().close();
            throw ReadRefusal.beyondAllowance(route.flow(), allowance.bytes(), "on " + route.link())
                    .of(tooLarge);
        }
        Content allowed = content.metered(bytes, receiver::sent, receiver::refund);
        ReadRoute.Paid paid = route.paid();
        if (paid == null) {
            return allowed;
        }
        PaidCount count = flow.paidCountOf(route);
        PaidCount.Open open = count.tryCount(bytes, paid);
        if (open == null) {
            allowed.body().close();
            throw ReadRefusal.beyondAllowance(route.flow(), paid.bytes(), "on " + route.link())
                    .of(new Unsent(route.at(), bytes, count.bytes()));
        }
        return allowed.metered(bytes, open::send, unsent -> open.close());
    }

    private ReadRoute routeOf(HttpServerRequest request) {
        try {
            ReadRoute route = ReadRoute.decode(Objects.requireNonNullElse(request.getHeader(ROUTE_HEADER), ""));
            if (route.here().site().equals(config.get().site())
                    && (route.here().bytesPerS() > 0 || (links != null && route.rank() != null))
                    && route.at() + 1 < route.stops().size()) {
                return route;
            }
        } catch (UncheckedIOException | IllegalArgumentException | IndexOutOfBoundsException unreadable) {
            throw ReadRefusal.notFromANode();
        }
        throw new ReadRefusal(421, "The route does not leave " + config.get().site() + ". Check the peers' addresses.");
    }

    /** A web page can point its own host name at loopback, where no certificate or token keeps it out. */
    public void requireOwnName(HttpServerRequest request) {
        HostAndPort authority = request.authority();
        if (tls == null && (authority == null || !Address.isLoopback(authority.host()))) {
            throw new ReadRefusal(403, "Host does not name this machine. Call it as 127.0.0.1 or localhost.");
        }
    }

    /** The content as it reaches this stop of the route. The request is given up when {@code unwanted} completes. */
    public Future<Content> fetch(Read read, Future<Void> unwanted) {
        if (read.route().at() == 0) {
            return origin.open(read);
        }
        ReadRoute upstream = read.route().upstream();
        Fetch fetch = new Fetch(upstream, unwanted);
        return fetch.ask(read)
                .map(content -> ResumingBody.of(
                        content,
                        read,
                        rest -> fetch.askAgain(rest, RESUME_PATIENCE_MS, new IOException("the connection broke"))))
                .recover(fault -> {
                    var refusal = new ReadRefusal(
                            502,
                            config.get().site() + " cannot read from "
                                    + upstream.here().site() + ": " + fault.getMessage());
                    return Future.failedFuture(fetch.hasLeft ? refusal : refusal.of(Unsent.NOTHING));
                });
    }

    /** One read's requests to the stop before. There are several if {@link Closures} explain a break. */
    private final class Fetch {
        private final ReadRoute upstream;
        private final Future<Void> unwanted;
        private long askedAtMs;
        private int repeats;
        private boolean hasLeft;

        Fetch(ReadRoute upstream, Future<Void> unwanted) {
            this.upstream = upstream;
            this.unwanted = unwanted;
        }

        Future<Content> ask(Read read) {
            askedAtMs = Monotonic.millis();
            RequestOptions options = new RequestOptions()
                    .setMethod(read.headOnly() ? HttpMethod.HEAD : HttpMethod.GET)
                    .setURI(read.path())
                    .putHeader(ROUTE_HEADER, upstream.afterFaults(repeats).encode());
            read.headers().forEach(options::putHeader);
            boolean mayUseSpare = upstream.rank() != null && !read.headOnly();
            if (links != null && mayUseSpare) {
                links.fetching(upstream, options, neighbours, unwanted);
            }
            return neighbours
                    .request(upstream.here().site(), upstream.here().node(), options)
                    .compose(request -> {
                        hasLeft = true;
                        return send(request, mayUseSpare, unwanted)
                                .recover(fault -> askAgain(read, REPEAT_PATIENCE_MS, fault));
                    });
        }

        Future<Content> askAgain(Read read, long patienceMs, Throwable fault) {
            if (unwanted.isComplete() || repeats == MOST_REPEATS) {
                return Future.failedFuture(fault);
            }
            repeats++;
            return closures.explain(upstream.here(), askedAtMs, patienceMs)
                    .compose(explained -> explained && !unwanted.isComplete() ? ask(read) : Future.failedFuture(fault));
        }
    }

    private Future<Content> send(HttpClientRequest request, boolean mayUseSpare, Future<Void> unwanted) {
        Future<Content> content = (request.getMethod().equals(HttpMethod.HEAD)
                        ? request.send()
                        : Receipts.promise(request))
                .map(response -> content(response, mayUseSpare));
        unwanted.onComplete(gone -> {
            if (!content.isComplete()) {
                request.connection().close();
            }
        });
        return content;
    }

    private Content content(HttpClientResponse response, boolean mayUseSpare) {
        Map<String, String> headers = new HashMap<>();
        for (String name : Content.HEADERS) {
            headers.computeIfAbsent(name, response::getHeader);
        }
        return new Content(response.statusCode(), headers, new UpstreamBody(response, mayUseSpare, overflow));
    }
}
