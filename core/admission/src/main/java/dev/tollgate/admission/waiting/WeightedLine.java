package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.TenantTree;
import dev.tollgate.spare.WeightedTurns;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Charges tenants that have weights for the core-seconds that they get out of the line. A query pays for its planned time
 * when it is booked, so that room which falls free all at once is shared too, and for any further time as that passes.
 * Nothing is refunded for an early end: room would then always go back to the tenant that released it.
 */
final class WeightedLine {
    /** If a query of hours paid in advance, its tenant's next turn would be hours off. */
    private static final double MOST_PREPAID_S = 60;

    private static final long CHARGED_EVERY = 10 * Timeline.SECOND;

    private static final class Run {
        final String tenant;
        final double cores;
        final double prepaidS;
        long paidUntil;

        Run(Attempt attempt, long now) {
            tenant = attempt.query.tenant();
            cores = attempt.cores;
            prepaidS = Math.min(MOST_PREPAID_S, attempt.query.durationS());
            paidUntil = now + (long) (prepaidS * Timeline.SECOND);
        }
    }

    private final Timeline time;
    private final Consumer<String> onCharge;
    private final Map<String, WeightedTurns.Seat> asking = new HashMap<>();
    private final Map<String, Run> running = new LinkedHashMap<>();
    private TenantTree tree = TenantTree.EMPTY;
    private WeightedTurns turns = new WeightedTurns();
    private long chargedAt = Timeline.LONG_AGO;

    WeightedLine(Timeline time, Consumer<String> onCharge) {
        this.time = time;
        this.onCharge = onCharge;
    }

    TenantTree tree() {
        return tree;
    }

    /** All tenants start level, and none asks. */
    void restart(TenantTree next) {
        tree = next.hasWeights() ? next : TenantTree.EMPTY;
        turns = new WeightedTurns();
        asking.clear();
    }

    void setAsking(String tenant, boolean asks) {
        if (!tree.hasWeights()) {
            return;
        }
        WeightedTurns.Seat seat = seatOf(tenant);
        if (asks) {
            seat.ask();
            asking.put(tenant, seat);
        } else {
            seat.stopAsking();
            asking.remove(tenant);
        }
    }

    WeightedTurns.Seat seatOf(String tenant) {
        WeightedTurns.Seat seat = asking.get(tenant);
        return seat != null ? seat : turns.seat(tree.weightsOf(tenant));
    }

    /** Whether both wait in this cell, and it is the first one's turn. */
    boolean isAheadHere(String tenant, String other) {
        WeightedTurns.Seat seat = asking.get(tenant);
        WeightedTurns.Seat rival = asking.get(other);
        return seat != null && rival != null && seat.compareTurn(rival) < 0;
    }

    void booked(Attempt attempt) {
        if (tree.hasWeights()) {
            Run run = new Run(attempt, time.now());
            running.put(attempt.query.id(), run);
            seatOf(run.tenant).takeTurn(Rank.workOf(run.cores, run.prepaidS));
        }
    }

    /** A booking that was never admitted costs its tenant no turn. */
    void fellThrough(String id) {
        Run run = running.remove(id);
        if (run != null) {
            charge(run, -run.prepaidS);
        }
    }

    void released(String id) {
        Run run = running.isEmpty() ? null : running.remove(id);
        if (run != null) {
            chargeUntilNow(run);
        }
    }

    void sweep() {
        if (!running.isEmpty() && time.now() >= chargedAt + CHARGED_EVERY) {
            chargedAt = time.now();
            running.values().forEach(this::chargeUntilNow);
        }
    }

    private void chargeUntilNow(Run run) {
        if (time.now() > run.paidUntil) {
            charge(run, (double) (time.now() - run.paidUntil) / Timeline.SECOND);
            run.paidUntil = time.now();
        }
    }

    private void charge(Run run, double seconds) {
        seatOf(run.tenant).correct(Rank.workOf(run.cores, seconds));
        onCharge.accept(run.tenant);
    }
}
