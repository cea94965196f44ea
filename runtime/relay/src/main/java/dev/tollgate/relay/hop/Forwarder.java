package dev.tollgate.relay.hop;

import dev.tollgate.transport.Address;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.HostAndPort;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One node's part in every route through it. It fetches from the stop before, and serves the stop after. */
public final class Forwarder {
    private static final String ROUTE_HEADER = "Tollgate-Route";
    private static final int MOST_HEADER_BYTES = 64 << 10;
    private static final long SWEEP_MS = 5000;
    private static final int CONNECT_TIMEOUT_MS = 5000;

    /**
     * What differs between a relay and a worker.
     *
     * @param mostReads that it serves at once, which bounds its memory
     * @param sendBufferBytes for each of them, or -1 for the system's choice
     */
    public record Limits(int mostReads, int sendBufferBytes) {}

    private final Vertx vertx;
    private final @Nullable Tls tls;
    private final Supplier<NodeConfig> config;
    private final Origin origin;
    private final Limits limits;
    private final Semaphore freeReads;
    private final Pacers pacers = new Pacers();

    /** A connection stays on the loop that made it, so each loop has its own. */
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<HttpClient> client = ThreadLocal.withInitial(this::newClient);

    public Forwarder(Vertx vertx, @Nullable Tls tls, Supplier<NodeConfig> config, Origin origin, Limits limits) {
        this.vertx = vertx;
        this.tls = tls;
        this.config = config;
        this.origin = origin;
        this.limits = limits;
        freeReads = new Semaphore(limits.mostReads);
        vertx.setPeriodic(SWEEP_MS, timer -> pacers.sweep());
    }

    private HttpClient newClient() {
        HttpClientOptions options =
                new HttpClientOptions().setMaxChunkSize(Pacer.LEAST_BURST_BYTES).setConnectTimeout(CONNECT_TIMEOUT_MS);
        if (tls != null) {
            tls.secure(options);
        }
        return vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(limits.mostReads));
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
        ReadRoute route;
        try {
            route = routeOf(request);
        } catch (ReadRefusal refusal) {
            ReadRefusal.send(refusal, request.response());
            return;
        }
        Pacer pacer = pacers.acquire(route);
        send(() -> fetch(Read.of(request, route, request.path())), request, pacer)
                .onComplete(over -> pacers.release(route));
    }

    /** Answers a reader at this site. It counts against the same limit as the reads that pass through. */
    public Future<Void> send(Supplier<Future<Content>> content, HttpServerRequest request) {
        return send(content, request, null);
    }

    private Future<Void> send(Supplier<Future<Content>> content, HttpServerRequest request, @Nullable Pacer pacer) {
        if (!freeReads.tryAcquire()) {
            String why = config.get().name() + " serves " + limits.mostReads + " reads already. Try again shortly.";
            ReadRefusal.send(new ReadRefusal(429, why), request.response());
            return Future.succeededFuture();
        }
        return Pump.send(vertx, Future.succeededFuture().compose(nothing -> content.get()), request, pacer)
                .onComplete(over -> freeReads.release());
    }

    private ReadRoute routeOf(HttpServerRequest request) {
        requireOwnName(request);
        try {
            ReadRoute route = ReadRoute.decode(Objects.requireNonNullElse(request.getHeader(ROUTE_HEADER), ""));
            if (route.here().site().equals(config.get().site())
                    && route.here().bytesPerS() > 0
                    && route.at() + 1 < route.stops().size()) {
                return route;
            }
        } catch (UncheckedIOException | IllegalArgumentException | IndexOutOfBoundsException unreadable) {
            throw new ReadRefusal(400, "This port serves only other nodes. Call the relay's URL.");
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

    /** The content as it reaches this stop of the route. */
    public Future<Content> fetch(Read read) {
        if (read.route().at() == 0) {
            return origin.open(read);
        }
        ReadRoute upstream = read.route().upstream();
        RequestOptions options = new RequestOptions()
                .setMethod(read.headOnly() ? HttpMethod.HEAD : HttpMethod.GET)
                .setURI(read.path())
                .putHeader(ROUTE_HEADER, upstream.encode());
        if (read.range() != null) {
            options.putHeader("Range", read.range());
        }
        return addressOf(upstream.here())
                .compose(address -> client.get()
                        .request(options.setHost(address.socketAddress().host()).setPort(address.port())))
                .compose(request -> request.send().map(Forwarder::content))
                .recover(fault -> Future.failedFuture(new ReadRefusal(
                        502,
                        config.get().site() + " cannot read from "
                                + upstream.here().site() + ": " + fault.getMessage())));
    }

    /** A route names sites and nodes, and never addresses, so a node dials only its own peers. */
    private Future<Address> addressOf(ReadRoute.Stop stop) {
        for (NodeConfig.Peer peer : config.get().peers()) {
            boolean named = stop.node() == null || stop.node().equals(peer.name());
            if (named && peer.site().equals(stop.site()) && peer.bulk() != null) {
                return Future.succeededFuture(Address.parse(peer.bulk()));
            }
        }
        return Future.failedFuture("its configuration lists no peer there");
    }

    private static Content content(HttpClientResponse response) {
        Map<String, String> headers = new HashMap<>();
        for (String name : Content.HEADERS) {
            headers.computeIfAbsent(name, response::getHeader);
        }
        return new Content(response.statusCode(), headers, new UpstreamBody(response));
    }
}
