package dev.tollgate.server.http;

import dev.tollgate.model.InvalidInputException;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.LocalReplica;
import dev.tollgate.server.spare.Speeds;
import dev.tollgate.transport.Address;
import dev.tollgate.transport.ClientConnections;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.NodeConfig;
import dev.tollgate.transport.Tls;
import dev.tollgate.transport.VertxInternals;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP server: it finds a request's endpoint, and lets it through the gate. */
public final class HttpFront {
    static final String JSON = "application/json";

    private static final long DRAIN_MS = 1000;
    private static final Logger LOG = LoggerFactory.getLogger(HttpFront.class);

    private final ClusterRouter cluster;
    private final Authenticator gate;
    private final Metrics metrics;
    private final List<Endpoint> endpoints = new ArrayList<>();
    private final ClientConnections connections = new ClientConnections();
    private final Room.Kinds rooms = new Room.Kinds();
    private List<HttpServer> servers = List.of();

    public HttpFront(
            NodeConfig config,
            ClusterRouter cluster,
            @Nullable LocalReplica replica,
            Speeds speeds,
            Authenticator gate,
            Metrics metrics) {
        this.cluster = cluster;
        this.gate = gate;
        this.metrics = metrics;
        endpoints.addAll(new QueryEndpoints(cluster, speeds, metrics).endpoints());
        endpoints.addAll(new ActivityEndpoints(cluster).endpoints());
        endpoints.addAll(new EstateEndpoints(cluster).endpoints());
        endpoints.addAll(new CellEndpoints(cluster).endpoints());
        endpoints.addAll(new NodeEndpoints(config, cluster, replica, metrics).endpoints());
        metrics.gauge("http_connections", "Open connections from clients", connections::count);
    }

    public void listen(EventLoops loops, Address address, @Nullable Tls tls) throws IOException {
        // HTTP/2 would put all of a client's requests on one event loop, and batches already give what it offers.
        HttpServerOptions options = new HttpServerOptions()
                .setHttp2ClearTextEnabled(false)
                .setAcceptBacklog(4096)
                .setIdleTimeout(Limits.IDLE_CONNECTION_S);
        if (tls != null) {
            tls.secureForClients(options);
        }
        loops.limitClients(address, connections);
        servers = loops.listenForClients(
                address,
                () -> loops.vertx()
                        .createHttpServer(options)
                        .exceptionHandler(fault -> LOG.debug("A client's connection failed", fault))
                        .connectionHandler(HttpFront::closeOnFault)
                        .invalidRequestHandler(this::refuse)
                        .requestHandler(handlerFor(loops.vertx()))
                        .listen(address.socketAddress()));
    }

    /** Takes no more connections, and closes each open one once it is answered, or after a moment. */
    public Future<?> drain() {
        return Future.join(servers.stream()
                .map(server -> server.shutdown(DRAIN_MS, TimeUnit.MILLISECONDS))
                .toList());
    }

    List<Endpoint> endpoints() {
        return endpoints;
    }

    static Response failure(Throwable fault) {
        if (fault instanceof InvalidInputException invalid) {
            return Response.of(invalid);
        }
        if (fault instanceof HttpRefusal refusal) {
            return refusal.response();
        }
        LOG.error("A request failed", fault);
        return Response.problem(500, "", "The node failed. Its log has the cause. The outcome is unknown.");
    }

    /** One for each loop. A timer, unlike a task, runs only after the loop has looked at its sockets. */
    private Handler<HttpServerRequest> handlerFor(Vertx vertx) {
        BodyTurns turns = new BodyTurns(System::nanoTime, step -> vertx.setTimer(1, timer -> step.run()));
        return request -> handle(request, turns);
    }

    private void handle(HttpServerRequest request, BodyTurns turns) {
        RequestContext context = new RequestContext(request, metrics, rooms, cluster.shed());
        try {
            route(request, context, turns);
        } catch (RuntimeException fault) {
            context.respond(failure(fault));
        }
    }

    /** Netty fails a connection at 128 unanswered requests, but TLS would then go on reading from it for 3 s. */
    private static void closeOnFault(HttpConnection connection) {
        connection.exceptionHandler(fault -> VertxInternals.closeAtOnce(connection));
    }

    private void refuse(HttpServerRequest request) {
        Throwable cause = request.decoderResult().cause();
        new RequestContext(request, metrics, rooms, cluster.shed())
                .refuseAndClose(
                        cause instanceof TooLongHttpLineException
                                ? Response.problem(414, "", "The URL is too long. Keep it under 4 KiB.")
                                : cause instanceof TooLongHttpHeaderException
                                        ? Response.problem(431, "", "The headers are too long. Keep them under 8 KiB.")
                                        : Response.problem(
                                                400,
                                                "",
                                                "The request is not valid HTTP/1.1. Check its first line and its headers."));
    }

    private void route(HttpServerRequest request, RequestContext context, BodyTurns turns) {
        RequestTarget target = RequestTarget.of(request);
        String method = request.method().name().equals("HEAD")
                ? "GET"
                : request.method().name();
        List<String> allowed = new ArrayList<>();
        for (Endpoint endpoint : endpoints) {
            String variable = endpoint.match(target.path());
            if (variable != null && endpoint.method().equals(method)) {
                context.label(endpoint.path());
                Caller caller = gate.admit(request, target, endpoint.access());
                connections.usedBy(request.connection(), caller.share());
                context.countFor(caller.share());
                endpoint.check(target.parameters());
                context.readBody(
                        endpoint,
                        turns,
                        body -> endpoint.handler()
                                .accept(new HttpExchange(caller, variable, target.parameters(), body, context)));
                return;
            } else if (variable != null) {
                allowed.add(endpoint.method());
            }
        }
        if (allowed.isEmpty()) {
            throw new HttpRefusal(404, "", "There is no such path. /openapi.json lists them.");
        }
        request.response().putHeader("Allow", String.join(", ", allowed));
        throw new HttpRefusal(
                405, "", "This path does not take that method. Use " + String.join(" or ", allowed) + ".");
    }
}
