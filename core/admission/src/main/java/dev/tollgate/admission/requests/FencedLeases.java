package dev.tollgate.admission.requests;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Custody;
import dev.tollgate.ledger.Fences;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Ownership;
import dev.tollgate.model.Query;
import java.util.HashMap;
import java.util.Map;

/**
 * A fence stops a cell, but not the holders of its leases, and those on spare have no loan that would show them. This is how long
 * they may still run: for the longest lease, unless the operator has said less with a move or a restore.
 */
final class FencedLeases {
    private static final long LONGEST_S = (long) Query.MAX_LEASE_S;

    private final LeaderContext context;

    /** By cell, on this leader's clock, since lease time stands still in a cell with nothing to expire. */
    private final Map<Integer, Long> endsAt = new HashMap<>();

    FencedLeases(LeaderContext context) {
        this.context = context;
    }

    /** The cell must be fenced in the ledger. */
    long endInMs(int fenced) {
        long now = context.time().now();
        long end = endsAt.getOrDefault(fenced, Timeline.NEVER);
        if (end > now) {
            end = Math.min(end, now + leftByTheLogMs(fenced) * Timeline.MILLISECOND);
            endsAt.put(fenced, end);
        }
        return Math.max(0, (end - now) / Timeline.MILLISECOND);
    }

    private long leftByTheLogMs(int fenced) {
        LedgerView ledger = context.states().ledger();
        Estate estate = ledger.estate();
        Fences fences = ledger.fences();
        // Without this, each new leader of an idle cell would wait again, years after the fence.
        if (fences.isOlderThan(fenced, LONGEST_S, context.calendar().bounds().earliestMs())) {
            return 0;
        }
        Ownership.Restore restore = estate.restoreOf(fenced);
        long endMs = Fences.runOutAtMs(fences.atMs()[fenced], restore == null ? LONGEST_S : restore.leasesEndInS());
        for (int move = 0; move < estate.moves().size(); move++) {
            Custody.Closing closing = ledger.custody().closingOf(move, estate, ledger.cell());
            endMs = closing == null ? endMs : Math.min(endMs, closing.runOutAtMs(fenced, fences));
            // The log does not date a word that came after its move had drained, so that counts from now.
            endMs = Math.min(
                    endMs,
                    Fences.runOutAtMs(ledger.clockMs(), estate.moves().get(move).leasesEndInS(fenced)));
        }
        return endMs - ledger.clockMs();
    }
}
