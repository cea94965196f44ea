package dev.tollgate.trino;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Says in a lease's labels which coordinator it is for, so that a router whose tag has changed still knows it. Another estate
 * may have the same URL, authority, private address or copied node ID, so no one of them is enough.
 */
final class ClusterMarks {
    private static final int MARK_LENGTH = 8;

    final String label;
    private final URI url;
    private final String authority;
    private final Coordinator coordinator;
    private volatile List<String> marks = List.of();
    private CompletableFuture<?> asking = CompletableFuture.completedFuture(true);

    ClusterMarks(RouterConfig.Cluster cluster, String authority, Coordinator coordinator) {
        label = "tollgate.trino." + cluster.site();
        url = cluster.url();
        this.authority = authority;
        this.coordinator = coordinator;
    }

    /** Call it once a second, since the coordinator may have been replaced. */
    synchronized void refresh() {
        if (asking.isDone()) {
            asking = coordinator
                    .node()
                    .thenAccept(node -> marks = Stream.of(
                                    url + " " + node.address(),
                                    url + " " + node.id(),
                                    authority + " " + node.address() + " " + node.id())
                            .map(facts -> Statement.digestOf(node.environment() + " " + facts)
                                    .substring(0, MARK_LENGTH))
                            .toList());
        }
    }

    boolean areKnown() {
        return !marks.isEmpty();
    }

    String text() {
        return String.join(" ", marks);
    }

    boolean anyAmong(Map<String, String> labels) {
        return marks.stream().anyMatch(labels.getOrDefault(label, "")::contains);
    }
}
