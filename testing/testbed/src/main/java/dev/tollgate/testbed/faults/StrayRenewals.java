package dev.tollgate.testbed.faults;

import dev.tollgate.deploy.ClusterFile.Node;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A broken holder. It renews IDs that nobody has submitted, on many connections, and heeds no {@code Retry-After}. */
final class StrayRenewals {
    private static final int CONNECTIONS_TO_A_NODE = 40;
    private static final int OPS_IN_A_BATCH = 1000;

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final AtomicLong sent = new AtomicLong();
    private final long endNanos;

    private StrayRenewals(Duration length) {
        endNanos = System.nanoTime() + length.toNanos();
    }

    /** Returns how many it has sent. */
    static long flood(List<Node> nodes, Duration length) {
        StrayRenewals flood = new StrayRenewals(length);
        List<CompletableFuture<?>> connections = new ArrayList<>();
        for (Node node : nodes) {
            for (int connection = 0; connection < CONNECTIONS_TO_A_NODE; connection++) {
                connections.add(flood.repeat(batch(node, connection)));
            }
        }
        connections.forEach(CompletableFuture::join);
        return flood.sent.get();
    }

    private CompletableFuture<Long> repeat(HttpRequest batch) {
        return System.nanoTime() - endNanos >= 0
                ? CompletableFuture.completedFuture(sent.get())
                : http.sendAsync(batch, HttpResponse.BodyHandlers.discarding())
                        .handle((answer, fault) -> sent.addAndGet(OPS_IN_A_BATCH))
                        .thenComposeAsync(count -> repeat(batch));
    }

    private static HttpRequest batch(Node node, int connection) {
        String ops = IntStream.range(0, OPS_IN_A_BATCH)
                .mapToObj(op -> "{\"op\":\"renew\",\"id\":\"stray%d.%d@%s\"}".formatted(connection, op, node.site()))
                .collect(Collectors.joining(",", "{\"ops\":[", "]}"));
        return HttpRequest.newBuilder(URI.create(node.url() + "/v1/batch?timeout_s=2"))
                .timeout(Duration.ofSeconds(30))
                .POST(HttpRequest.BodyPublishers.ofString(ops))
                .build();
    }
}
