package dev.tollgate.ledger;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Capability;
import dev.tollgate.model.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The other ledgers that a checkpoint of 0.4.0 may stand for, by its {@link LinesInDoubt}. They apply the log beside the
 * replica's own. A leader logs only what its own ledger has room for, so a record that one of them takes and the replica
 * refuses shows which ledger has answered the clients.
 *
 * <p>Only one round of them fits in memory. Further rounds are tried when an admission would otherwise be lost.
 */
public final class OtherReadings {
    /** Each is a whole ledger, so a large checkpoint gets fewer. */
    private static final int MAX_READINGS_PER_ROUND = 15;

    /** Each applies the log since the checkpoint again. */
    private static final int MAX_ROUNDS = 32;

    /** About 5 MB. One copy of any ledger also fits, since leases may fill only a third of the heap. */
    private static final int MAX_COPIED_LEASES = 10_000;

    /** The replica takes no checkpoint meanwhile. */
    private static final long MAX_ENTRIES = 2_000_000;

    private final List<Reading> readings = new ArrayList<>();
    private final Map<Integer, Long> mostUncounted;
    private final int perRound;

    /** Null once the checkpoint and the log since may be gone. */
    private @Nullable LinesInDoubt lines;

    private long entries;

    /** Whether the right reading may be none of those in memory. */
    private boolean othersArePossible;

    /** Until a lease comes on to a share that some reading has no room on, they differ only in their counts. */
    private boolean mayRestOtherLeases;

    /** Until a loan lapses after that, they all take the same admissions. */
    private boolean mayHoldOtherLeases;

    /** From then on no leader runs 0.4.0, and the replicas compare their ledgers. */
    private boolean isCountedAnew;

    /** A reading that lost by refusing a record may still be right, since the old leader may have lost a race with the lapse. */
    private boolean anyHasLost;

    private @Nullable String admissionInDoubt;
    private List<Entry> latest = List.of();

    public OtherReadings(Snapshot stored) {
        LinesInDoubt doubted = new LinesInDoubt(stored);
        mostUncounted = doubted.mostUncounted();
        int affordable =
                MAX_COPIED_LEASES / (stored.leases().size() + stored.replaced().size() + 1);
        perRound = Math.max(1, Math.min(MAX_READINGS_PER_ROUND, affordable));
        if (doubted.listedReadings() > 0) {
            lines = doubted;
            othersArePossible = !doubted.areAllAmongFirst(perRound);
            beginRound(0);
        }
    }

    /** Until then, the replica must keep the checkpoint and the log since. */
    public boolean areSettled() {
        return lines == null;
    }

    /** The replica's own ledger is the cell's. */
    public void settle() {
        giveUpLog();
        othersArePossible = false;
        admissionInDoubt = null;
    }

    /** No other reading can be taken up from now on, but an admission that one might take is still noticed. */
    public void giveUpLog() {
        othersArePossible |= !readings.isEmpty();
        readings.clear();
        lines = null;
    }

    /** How many rounds a search has. */
    public int rounds() {
        return lines == null ? 0 : Math.min(MAX_ROUNDS, (lines.listedReadings() + perRound - 1) / perRound);
    }

    /** If so, what no round takes was refused by the old leader too. */
    public boolean roundsCoverAll() {
        return lines != null && !anyHasLost && lines.areAllAmongFirst(rounds() * perRound);
    }

    /** Of those in memory. The rest of them have lost, or go on like the replica's own ledger. */
    public boolean anyIsLeft() {
        return !readings.isEmpty();
    }

    /** Takes that round's readings in place of the present ones. They need the log from the checkpoint on. */
    public void beginRound(int round) {
        LinesInDoubt doubted = requireNonNull(lines);
        readings.clear();
        IntStream.range(round * perRound, Math.min((round + 1) * perRound, doubted.listedReadings()))
                .forEach(index -> readings.add(new Reading(doubted.reading(index))));
    }

    /** Call it just before the replica's own ledger applies the batch. */
    public void apply(Batch batch, History soFar) {
        latest = batch.entries();
        readings.forEach(reading -> reading.apply(batch, soFar));
    }

    /** Call it just after that ledger has applied the batch for the first time. */
    public void follow(Ledger own, Applied applied) {
        admissionInDoubt = null;
        if (lines == null && !othersArePossible) {
            return;
        }
        applied.leastLeftOfShares()
                .forEach((quota, left) ->
                        mayRestOtherLeases |= mostUncounted.containsKey(quota) && left < mostUncounted.get(quota));
        mayHoldOtherLeases |= mayRestOtherLeases && latest.stream().anyMatch(OtherReadings::endsATerm);
        entries += latest.size();
        dropRefuted(applied.outcomes());
        if (othersArePossible && mayHoldOtherLeases) {
            admissionInDoubt = firstDoubtfulRefusal(own, applied.outcomes());
        }
        // The reading in which all lines are stale is the last whose count comes to agree.
        boolean allAgree = readings.isEmpty() && lines != null && !(othersArePossible && mayRestOtherLeases);
        if (allAgree || isCountedAnew) {
            settle();
        } else if (entries > MAX_ENTRIES) {
            giveUpLog();
        }
        isCountedAnew = applied.books().estate().has(Capability.SHARES_BY_LINE);
    }

    private static boolean endsATerm(Entry entry) {
        return entry instanceof Entry.TermOver || entry instanceof Entry.WrittenOff;
    }

    private @Nullable String firstDoubtfulRefusal(Ledger own, List<Outcome> outcomes) {
        for (int at = 0; at < outcomes.size(); at++) {
            if (latest.get(at) instanceof Entry.Admit admit && own.mayOweRefusalToALapse(admit, outcomes.get(at))) {
                return admit.query().id();
            }
        }
        return null;
    }

    /** An ID that the replica refused in the latest batch, and that a reading which is not in memory may have admitted. */
    public @Nullable String admissionInDoubt() {
        return admissionInDoubt;
    }

    /** Drops those that refused a record of the latest batch which had these outcomes at the replica. */
    public void dropRefuted(List<Outcome> outcomes) {
        if (readings.removeIf(reading -> compare(reading.outcomes, outcomes) < 0)) {
            noteLoser();
        }
    }

    private void noteLoser() {
        anyHasLost = true;
        othersArePossible = true;
    }

    /** Null if the replica's own ledger stands, and otherwise the snapshot to apply the log to again. */
    public @Nullable Snapshot betterThan(Ledger own, List<Outcome> outcomes) {
        dropRefuted(outcomes);
        readings.removeIf(reading -> reading.ledger.goesOnLike(own));
        Reading best = readings.stream()
                .max((one, other) -> compare(one.outcomes, other.outcomes))
                .orElse(null);
        if (best == null || compare(best.outcomes, outcomes) == 0) {
            return null;
        }
        noteLoser();
        readings.remove(best);
        dropRefuted(best.outcomes);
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
