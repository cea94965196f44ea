package dev.tollgate.server.http;

import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Waits for a version to reach the cells, since a cell that lacks it goes on admitting by the one before. */
final class Spread {
    private final ClusterRouter cluster;

    Spread(ClusterRouter cluster) {
        this.cluster = cluster;
    }

    /**
     * The names of the silent cells, once all the others have the version. It fails with a 503 if one answers, and
     * still lacks it at the deadline.
     */
    CompletableFuture<List<String>> silentOnceOthersHave(long version, Set<String> except, Deadline deadline) {
        return cluster.versions(except).thenCompose(versions -> {
            List<String> silent = new ArrayList<>();
            List<String> behind = new ArrayList<>();
            versions.forEach((cell, has) -> {
                if (has.orElse(-1) < version) {
                    (has.isEmpty() ? silent : behind).add(cell);
                }
            });
            if (behind.isEmpty()) {
                return CompletableFuture.completedFuture(silent);
            }
            if (deadline.remainingMs() < ClusterRouter.ASK_AGAIN_MS) {
                throw lacking(version, behind);
            }
            Set<String> done = new HashSet<>(except);
            versions.keySet().stream().filter(cell -> !behind.contains(cell)).forEach(done::add);
            return CompletableFuture.runAsync(
                            () -> {},
                            CompletableFuture.delayedExecutor(ClusterRouter.ASK_AGAIN_MS, TimeUnit.MILLISECONDS))
                    .thenCompose(later -> silentOnceOthersHave(version, done, deadline))
                    .thenApply(more ->
                            Stream.concat(silent.stream(), more.stream()).toList());
        });
    }

    static HttpRefusal lacking(long version, List<String> cells) {
        return new HttpRefusal(
                503,
                "",
                "Version " + version + " is made, but " + String.join(", ", cells)
                        + " has not taken it up. Send the request again once that cell answers, or is fenced.");
    }
}
