package dev.tollgate.ledger.migration;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.model.Reasons;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The log does not say which records the old ledger took, but its leader went on from what that ledger held. It decided an ID
 * again only if the first decision had been refused, and proposed a replacement only for a lease that was held.
 */
final class LaterDecisions {
    private record Turn(long epoch, long seq) {
        int compareWith(Batch batch) {
            return epoch != batch.epoch() ? Long.compare(epoch, batch.epoch()) : Long.compare(seq, batch.seq());
        }
    }

    private record Replacement(String id, Turn turn) {}

    private final LedgerMigration.Log log;
    private final Map<String, Turn> lastDecided = new HashMap<>();
    private final Map<String, List<Replacement>> replacementsOf = new HashMap<>();

    /** The IDs whose next decision or replacement would change an answer that has been given. */
    private final Set<String> takenAsLast = new HashSet<>();

    private final Set<String> takenAsNotReplaced = new HashSet<>();
    private boolean isContradicted;

    LaterDecisions(LedgerMigration.Log log) {
        this.log = log;
    }

    boolean overrule(Entry.Admit admit, Batch present) {
        log.readOn(this::note);
        Turn last = lastDecided.get(admit.query().id());
        boolean overruled = last != null && last.compareWith(present) > 0;
        if (!overruled) {
            takenAsLast.add(admit.query().id());
        }
        return overruled;
    }

    /** Whether an admission that nothing overrules replaces that lease, in the present batch or later. */
    boolean replace(String id, Batch present) {
        log.readOn(this::note);
        for (Replacement next : replacementsOf.getOrDefault(id, List.of())) {
            if (next.turn.compareWith(present) >= 0 && next.turn.equals(lastDecided.get(next.id))) {
                takenAsLast.add(next.id);
                return true;
            }
        }
        takenAsNotReplaced.add(id);
        return false;
    }

    /** Whether records that the replica did not have yet would have changed an answer. */
    boolean haveChanged() {
        log.readOn(this::note);
        return isContradicted;
    }

    private void note(Batch batch) {
        Turn turn = new Turn(batch.epoch(), batch.seq());
        for (Entry entry : batch.entries()) {
            if (entry instanceof Entry.Admit admit) {
                decided(admit.query().id(), turn);
                String replaces = admit.query().replaces();
                if (replaces != null) {
                    isContradicted |= takenAsNotReplaced.contains(replaces);
                    replacementsOf
                            .computeIfAbsent(replaces, old -> new ArrayList<>(1))
                            .add(new Replacement(admit.query().id(), turn));
                }
            } else if (entry instanceof Entry.Reject reject
                    && !reject.decision().reason().equals(Reasons.CANCELLED)) {
                // A cancellation is left out, since it does not wait for an admission that is on its way.
                decided(reject.decision().id(), turn);
            }
        }
    }

    private void decided(String id, Turn turn) {
        lastDecided.put(id, turn);
        isContradicted |= takenAsLast.contains(id);
    }
}
