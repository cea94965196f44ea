package dev.tollgate.testbed.cluster;

import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.formats.Json;
import dev.tollgate.model.CapacityView;
import dev.tollgate.model.TopologyView;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Asks nodes whether they work, by requests that leave no record. */
final class Readiness {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final HttpClient http;

    Readiness(HttpClient http) {
        this.http = http;
    }

    /** Whether the node answers at all. Asked for its health, it would search for a leader, and hold up the start. */
    CompletableFuture<Boolean> listens(Node node) {
        return get(node, "/live").handle((response, fault) -> fault == null);
    }

    /** Whether the node is healthy, and reaches a leader in every cell that is not fenced. */
    CompletableFuture<Boolean> admits(Node node) {
        // A relay is unhealthy while a folder is missing, and an engine may make its scratch folder later.
        return get(node, node.role().equals("relay") ? "/live" : "/health")
                .thenCompose(health -> health.statusCode() == 200 && node.serves()
                        ? get(node, "/v1/capacity").thenApply(Readiness::everyCellLeads)
                        : CompletableFuture.completedFuture(health.statusCode() == 200))
                .exceptionally(fault -> false);
    }

    /** Whether a replica of another cell says that this one's is fenced. */
    CompletableFuture<Boolean> isFenced(Node replica, List<Node> nodes) {
        return nodes.stream()
                .filter(other -> other.role().equals("replica") && !Objects.equals(other.cell(), replica.cell()))
                .findFirst()
                .map(other -> get(other, "/v1/topology")
                        .thenApply(view -> Json.parseReply(view.body(), TopologyView.class)
                                .fencedCells()
                                .contains(replica.cell())))
                .orElse(CompletableFuture.completedFuture(false))
                .exceptionally(fault -> false);
    }

    private static boolean everyCellLeads(HttpResponse<byte[]> response) {
        return response.statusCode() == 200
                && Json.parseReply(response.body(), CapacityView.class).cells().stream()
                        .allMatch(cell -> cell.reachable() || cell.fenced());
    }

    private CompletableFuture<HttpResponse<byte[]>> get(Node node, String path) {
        return http.sendAsync(
                HttpRequest.newBuilder(URI.create(node.url() + path))
                        .timeout(TIMEOUT)
                        .build(),
                HttpResponse.BodyHandlers.ofByteArray());
    }
}
