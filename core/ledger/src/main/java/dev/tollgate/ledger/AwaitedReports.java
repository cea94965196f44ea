package dev.tollgate.ledger;

import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The clients complete a replaced query at once, to free its room, and may be given its figures only later. This remembers
 * the latest such completions, so that the same holder can add the figures, once.
 */
final class AwaitedReports {
    static final int MAX_KEPT = 16_384;

    /** The oldest first. They are digests, since IDs and names may be long. */
    private final Set<Long> completions;

    AwaitedReports(@Nullable List<Long> stored) {
        completions = new LinkedHashSet<>(requireNonNullElse(stored, List.of()));
    }

    void expectAfter(Entry.Complete bare) {
        completions.add(digestOf(bare));
        if (completions.size() > MAX_KEPT) {
            completions.remove(completions.iterator().next());
        }
    }

    /** Returns whether it was awaited. */
    boolean take(Entry.Complete withFigures) {
        return !completions.isEmpty() && completions.remove(digestOf(withFigures));
    }

    @Nullable
    List<Long> stored() {
        return completions.isEmpty() ? null : List.copyOf(completions);
    }

    private static long digestOf(Entry.Complete complete) {
        return Digests.of(Digests.ofText(complete.id()), Digests.ofText(requireNonNullElse(complete.holder(), "")));
    }
}
