package dev.tollgate.ledger;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.ledger.Snapshot.ReplacedLease;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The other ledgers that a checkpoint of 0.4.0 may stand for, since it lacks {@link ReplacedLease#staleShares}. They apply
 * the log beside the replica's own. A leader logs only what its own ledger has room for, so a record that one of them takes
 * and the replica refuses shows which ledger has answered the clients.
 */
public final class OtherReadings {
    /** Each is a whole ledger, so a large checkpoint gets fewer. Further doubts are then settled in groups. */
    private static final int MAX_READINGS = 15;

    /** About 5 MB. One copy of any ledger also fits, since leases may fill only a third of the heap. */
    private static final int MAX_COPIED_LEASES = 10_000;

    /** The replica takes no checkpoint meanwhile. */
    private static final long MAX_ENTRIES = 2_000_000;

    /** Whether the successor came on to the share of that quota only at a renewal. */
    private record Doubt(String successor, int quota) {}

    private final List<Reading> readings = new ArrayList<>();
    private long entries;

    public OtherReadings(Snapshot stored) {
        Estate estate = new Estate(stored.charter());
        if (estate.has(Capability.SHARES_BY_LINE)) {
            return;
        }
        Map<String, Claims> counted = countedForSuccessors(stored);
        Map<Doubt, Integer> doubts = new LinkedHashMap<>();
        for (ReplacedLease old : stored.replaced()) {
            Claims resting = StandingShares.borrowedQuotas(old.lease().onShares(), estate, stored.cell());
            for (int quota : resting.resources()) {
                if (counted.getOrDefault(old.successor(), Claims.NONE).amountOf(quota) > 0) {
                    doubts.putIfAbsent(new Doubt(old.successor(), quota), doubts.size());
                }
            }
        }
        int affordable = Math.min(
                MAX_READINGS,
                MAX_COPIED_LEASES / (stored.leases().size() + stored.replaced().size() + 1));
        int groups = Math.min(doubts.size(), Math.max(1, 31 - Integer.numberOfLeadingZeros(affordable + 1)));
        for (int choice = 1; choice < 1 << groups; choice++) {
            int chosen = choice;
            Predicate<Doubt> stale = doubt -> {
                Integer number = doubts.get(doubt);
                return number != null && ((chosen >> (number % groups)) & 1) == 1;
            };
            readings.add(new Reading(withStale(stored, counted, stale)));
        }
    }

    private static Map<String, Claims> countedForSuccessors(Snapshot stored) {
        Map<String, ReplacedLease> bySuccessor = new HashMap<>();
        stored.replaced().forEach(old -> bySuccessor.put(old.successor(), old));
        Map<String, Claims> counted = new HashMap<>();
        for (Snapshot.HeldLease lease : stored.leases()) {
            ReplacedLease old = bySuccessor.get(lease.id());
            if (old != null) {
                counted.put(lease.id(), requireNonNullElse(old.staleShares(), lease.onShares()));
            }
        }
        return counted;
    }

    private static Snapshot withStale(Snapshot stored, Map<String, Claims> counted, Predicate<Doubt> stale) {
        return stored.withReplaced(stored.replaced().stream()
                .map(old -> old.withStaleShares(counted.getOrDefault(old.successor(), Claims.NONE)
                        .map((quota, amount) -> stale.test(new Doubt(old.successor(), quota)) ? 0 : amount)))
                .toList());
    }

    /** Until then, the replica must keep the checkpoint and the log since. */
    public boolean areSettled() {
        return readings.isEmpty();
    }

    /** The replica's own ledger stands. */
    public void settle() {
        readings.clear();
    }

    /** Call it just before the replica's own ledger applies the batch. */
    public void apply(Batch batch, History soFar) {
        entries += batch.entries().size();
        if (entries > MAX_ENTRIES) {
            settle();
        }
        readings.forEach(reading -> reading.apply(batch, soFar));
    }

    /** Call it just after. Null if the replica's own ledger stands, and otherwise the snapshot to apply the log to again. */
    public @Nullable Snapshot betterThan(Ledger own, List<Outcome> outcomes) {
        readings.removeIf(reading -> compare(reading.outcomes, outcomes) < 0 || reading.ledger.goesOnLike(own));
        Reading best = readings.stream()
                .max((one, other) -> compare(one.outcomes, other.outcomes))
                .orElse(null);
        if (best == null || compare(best.outcomes, outcomes) == 0) {
            return null;
        }
        readings.remove(best);
        readings.removeIf(reading -> compare(reading.outcomes, best.outcomes) < 0);
        return best.from;
    }

    /** The greater is the one that took the first record on which they differ. */
    private static int compare(List<Outcome> one, List<Outcome> other) {
        int order = 0;
        for (int at = 0; at < one.size() && order == 0; at++) {
            order = Boolean.compare(other.get(at) instanceof Outcome.Refused, one.get(at) instanceof Outcome.Refused);
        }
        return order;
    }

    /** It has made the same decisions as the replica, or it would be gone, so it keeps only those of the present batch. */
    private static final class Reading implements History {
        final Snapshot from;
        final Ledger ledger;
        List<Outcome> outcomes = List.of();
        private MemoryHistory inBatch = new MemoryHistory();
        private History earlier = inBatch;

        Reading(Snapshot from) {
            this.from = from;
            ledger = new Ledger(from, this);
        }

        void apply(Batch batch, History soFar) {
            earlier = soFar;
            inBatch = new MemoryHistory();
            Applied applied = ledger.apply(batch);
            outcomes = applied == null ? List.of() : applied.outcomes();
        }

        @Override
        public void append(Event event) {
            inBatch.append(event);
        }

        @Override
        public List<Event> eventsBackFrom(long seq, int limit) {
            return earlier.eventsBackFrom(seq, limit);
        }

        @Override
        public @Nullable Decided find(String id) {
            Decided decided = inBatch.find(id);
            return decided != null ? decided : earlier.find(id);
        }
    }
}
