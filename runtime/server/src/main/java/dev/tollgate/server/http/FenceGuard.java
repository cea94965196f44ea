package dev.tollgate.server.http;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Capability;
import dev.tollgate.model.FenceBasis;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.server.routing.ClusterRouter;
import dev.tollgate.server.routing.Deadline;
import dev.tollgate.transport.Monotonic;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Holds a fence back while other cells are silent too. The leader that logs a fence refuses it if any cell that it hears
 * still hears the victim, but a silent cell's word is missing, and the side that asks may be the one that is cut off.
 */
final class FenceGuard {
    private static final Duration WORD_LASTS = Duration.ofMinutes(10);

    private final ClusterRouter cluster;

    /** By cell, when the operator last asked this node to fence it. */
    private final Map<String, Long> calledLostAtMs = new HashMap<>();

    FenceGuard(ClusterRouter cluster) {
        this.cluster = cluster;
    }

    /** Fails unless each other cell answers, is fenced, or has been called lost too, and none that answers hears it. */
    CompletableFuture<Void> check(String cell, Deadline deadline) {
        return cluster.versions(Set.of(cell)).thenCompose(others -> {
            if (cluster.fencedCells().contains(cell)) {
                return CompletableFuture.completedFuture(null);
            }
            checkSilent(cell, others);
            return CompletableFuture.allOf(others.entrySet().stream()
                    .filter(other -> other.getValue().isPresent())
                    .map(other -> checkUnheardBy(other.getKey(), cell, deadline))
                    .toArray(CompletableFuture[]::new));
        });
    }

    /** Call it after {@link #check}, which brings a node that was paused up to date with the feature level. */
    void requireBasis(String cell, @Nullable String seen) {
        if (seen == null
                && cluster.estate().has(Capability.DATED_FENCES)
                && !cluster.fencedCells().contains(cell)) {
            throw new HttpRefusal(
                    428,
                    FenceBasis.PARAMETER,
                    "is missing, so a late copy of this request could shut out a cell that has come back."
                            + " Add ?seen=TEXT, with the text from a GET of this path.");
        }
    }

    /** The cell that logs the fence may not hear this witness, though this node does. */
    private CompletableFuture<Void> checkUnheardBy(String witness, String cell, Deadline deadline) {
        int victim = cluster.estate().cellIndex(cell);
        return cluster.ask(cluster.estate().cellIndex(witness), new Request.Report(), deadline)
                .thenAccept(answer -> {
                    if (answer instanceof Answer.Unavailable || answer instanceof Answer.Overloaded) {
                        throw new HttpRefusal(
                                503, "", witness + " did not say whether it hears " + cell + ". Send it again.");
                    } else if (answer instanceof Answer.Reported reported
                            && reported.report().peers().stream()
                                    .anyMatch(peer -> peer.cell() == victim && peer.everHeard() && !peer.silent())) {
                        throw new InvalidInputException(
                                "cell",
                                "is still answering " + witness
                                        + ". Stop all its replicas for good, and then fence it.");
                    }
                });
    }

    private synchronized void checkSilent(String cell, Map<String, OptionalLong> others) {
        long nowMs = Monotonic.millis();
        calledLostAtMs.values().removeIf(atMs -> nowMs - atMs > WORD_LASTS.toMillis());
        calledLostAtMs
                .keySet()
                .removeIf(other ->
                        others.getOrDefault(other, OptionalLong.empty()).isPresent());
        List<String> unexplained = others.keySet().stream()
                .filter(other -> OptionalLong.empty().equals(others.get(other)))
                .filter(other -> !calledLostAtMs.containsKey(other)
                        && !cluster.fencedCells().contains(other))
                .toList();
        if (!unexplained.isEmpty()) {
            calledLostAtMs.put(cell, nowMs);
            throw new InvalidInputException(
                    "cell",
                    "is not fenced, since these do not answer either, and may still hear it: "
                            + String.join(", ", unexplained)
                            + ". This node may be the one that is cut off. If they have stopped for good too, fence each of"
                            + " them through this node within " + WORD_LASTS.toMinutes()
                            + " minutes, and then this one again.");
        }
    }
}
