package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.LocalReplica;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a node says about itself, and the files that it serves. */
final class NodeEndpoints {
    record Health(
            String status,
            String node,
            NodeConfig.Role role,
            String site,
            @Nullable String leader) {}

    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml",
            "json", HttpFront.JSON);

    private final NodeConfig config;
    private final ClusterRouter cluster;
    private final @Nullable LocalReplica replica;
    private final Metrics metrics;

    NodeEndpoints(NodeConfig config, ClusterRouter cluster, @Nullable LocalReplica replica, Metrics metrics) {
        this.config = config;
        this.cluster = cluster;
        this.replica = replica;
        this.metrics = metrics;
    }

    List<Endpoint> endpoints() {
        return List.of(
                new Endpoint("GET", "/health", Authenticator.Access.OPEN, 0, this::health),
                new Endpoint("GET", "/live", Authenticator.Access.OPEN, 0, this::live),
                new Endpoint("GET", "/metrics", Authenticator.Access.ANY_TOKEN, 0, this::metrics),
                new Endpoint("GET", "/", Authenticator.Access.OPEN, 0, exchange -> serve(exchange, "index.html")),
                new Endpoint(
                        "GET",
                        "/openapi.json",
                        Authenticator.Access.OPEN,
                        0,
                        exchange -> serve(exchange, "openapi.json")),
                new Endpoint(
                        "GET",
                        "/web/{file}",
                        Authenticator.Access.OPEN,
                        0,
                        exchange -> serve(exchange, exchange.variable())));
    }

    /** Ready means that this site's cell has just committed for this node, and that a replica here has caught up. */
    private void health(HttpExchange exchange) {
        String leader = replica == null ? null : replica.leader();
        if (replica != null && replica.isReplaced()) {
            throw new HttpRefusal(
                    503, "", "This replica's cell has been restored as another. Stop it, and call other nodes.");
        }
        String obstacle = replica == null ? null : replica.obstacle();
        if (obstacle != null) {
            throw new HttpRefusal(503, "", "This replica takes no part yet: " + obstacle);
        }
        exchange.respondWith(
                cluster.syncNearest(),
                answer -> answer instanceof Answer.Synced
                        ? Response.ok(new Health("ready", config.name(), config.role(), config.site(), leader))
                        : Response.problem(
                                503,
                                "",
                                answer instanceof Answer.Unavailable silent
                                        ? silent.why()
                                        : "The cell of this site does not answer. Ask again shortly."));
    }

    /** It asks no cell, so it tells a node that is dead from one whose cell is slow. */
    private void live(HttpExchange exchange) {
        exchange.respond(Response.ok(new Health("alive", config.name(), config.role(), config.site(), null)));
    }

    private void metrics(HttpExchange exchange) {
        exchange.respondWith(metrics.scrape(), Response::ok);
    }

    private static void serve(HttpExchange exchange, String file) {
        String contentType = CONTENT_TYPES.get(file.substring(file.lastIndexOf('.') + 1));
        boolean servable = contentType != null && file.matches("[a-z0-9-]+\\.[a-z]+");
        try (InputStream bytes = servable ? NodeEndpoints.class.getResourceAsStream("/web/" + file) : null) {
            if (bytes == null || contentType == null) {
                throw new HttpRefusal(404, "", "The page has no such file.");
            }
            exchange.respond(Response.ok(new Response.Raw(contentType, bytes.readAllBytes())));
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }
}
