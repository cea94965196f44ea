package dev.tollgate.ledger;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.ledger.Snapshot.ReplacedLease;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The lines of replacements that a running replica of 0.4.0 may have counted twice on a standing share, since its checkpoint
 * lacks {@link ReplacedLease#staleShares}. Each choice of them is a reading. Every replica numbers the readings alike.
 */
final class LinesInDoubt {
    /** Up to this many doubts, every reading is listed. Beyond it, a sample that is as large. */
    private static final int MAX_LISTED_DOUBTS = 8;

    /** Whether the successor came on to the share of that quota only at a renewal. */
    private record Doubt(String successor, int quota) {}

    private final Snapshot stored;
    private final Map<String, Claims> counted = new HashMap<>();
    private final Map<Doubt, Integer> numbers = new LinkedHashMap<>();
    private final Map<Integer, Long> mostUncounted = new HashMap<>();

    LinesInDoubt(Snapshot stored) {
        this.stored = stored;
        Estate estate = new Estate(stored.charter());
        if (estate.has(Capability.SHARES_BY_LINE)) {
            return;
        }
        countSuccessors();
        for (ReplacedLease old : stored.replaced()) {
            Claims resting = StandingShares.borrowedQuotas(old.lease().onShares(), estate, stored.cell());
            for (int quota : resting.resources()) {
                long amount = counted.getOrDefault(old.successor(), Claims.NONE).amountOf(quota);
                if (amount > 0 && numbers.putIfAbsent(new Doubt(old.successor(), quota), numbers.size()) == null) {
                    mostUncounted.merge(quota, amount, Long::sum);
                }
            }
        }
    }

    private void countSuccessors() {
        Map<String, ReplacedLease> bySuccessor = new HashMap<>();
        stored.replaced().forEach(old -> bySuccessor.put(old.successor(), old));
        for (Snapshot.HeldLease lease : stored.leases()) {
            ReplacedLease old = bySuccessor.get(lease.id());
            if (old != null) {
                counted.put(lease.id(), requireNonNullElse(old.staleShares(), lease.onShares()));
            }
        }
    }

    /** By quota, a bound on how much more of its share any reading counts than the checkpoint does. */
    Map<Integer, Long> mostUncounted() {
        return mostUncounted;
    }

    /** Not counting the checkpoint's own, in which no further line is stale. */
    int listedReadings() {
        return (1 << Math.min(numbers.size(), MAX_LISTED_DOUBTS)) - 1;
    }

    boolean areAllAmongFirst(int readings) {
        return numbers.size() <= MAX_LISTED_DOUBTS && readings >= listedReadings();
    }

    /** In the first, every line is stale. */
    Snapshot reading(int index) {
        IntPredicate stale = staleIn(index);
        return stored.withReplaced(stored.replaced().stream()
                .map(old -> old.withStaleShares(counted.getOrDefault(old.successor(), Claims.NONE)
                        .map((quota, amount) -> {
                            Integer number = numbers.get(new Doubt(old.successor(), quota));
                            return number != null && stale.test(number) ? 0 : amount;
                        })))
                .toList());
    }

    private IntPredicate staleIn(int index) {
        if (numbers.size() <= MAX_LISTED_DOUBTS) {
            return number -> ((index >> number) & 1) == 0;
        }
        // Stale lines act through their sum, so the sample spreads over how many are sound: none, 1/2, 1/4, 3/4 and so
        // on.
        int sound = (int) ((Integer.toUnsignedLong(Integer.reverse(index)) * numbers.size()) >> Integer.SIZE);
        List<Integer> shuffled = new ArrayList<>(numbers.values());
        Collections.shuffle(shuffled, new Random(Digests.of(index)));
        return Set.copyOf(shuffled.subList(sound, shuffled.size()))::contains;
    }
}
