package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds this cell's resources for other cells' waiting queries. Each has a stand-in here, which is never planned. */
final class BorrowersHolds {
    private static final class StandIn {
        final int cell;
        final Message.Awaited first;
        final Attempt attempt;
        double agreedCost = Double.POSITIVE_INFINITY;
        long judgedAt = Timeline.LONG_AGO;

        StandIn(int cell, Message.Awaited first, long now) {
            this.cell = cell;
            this.first = first;
            Input work = Input.of(List.of("elsewhere"), 0, Math.min(first.cores(), 1e9));
            attempt = new Attempt(
                    Query.of("elsewhere", 1, List.of(work)).withTenant(first.tenant()),
                    first.value(),
                    first.waitS(),
                    now,
                    false);
            attempt.expectedS = first.expectedS();
        }

        /** A later query that looks the same may wait for longer. */
        boolean standsFor(int by, Message.Awaited wish, long now) {
            return cell == by
                    && first.tenant().equals(wish.tenant())
                    && first.value() == wish.value()
                    && first.cores() == wish.cores()
                    && wish.waitS() <= first.waitS()
                    && now <= attempt.waitsUntil + WaitingRules.TICK;
        }
    }

    private final Timeline time;
    private final Holds holds;
    private final Map<Integer, StandIn> byResource = new HashMap<>();

    BorrowersHolds(Timeline time, Holds holds) {
        this.time = time;
        this.holds = holds;
    }

    /** Follows a change of one of the cell's own resources. */
    void review(ResourceState state) {
        Message.Awaited wish = state.awaited();
        StandIn known = byResource.isEmpty() ? null : byResource.get(state.index);
        if (known != null && (wish == null || !known.standsFor(state.awaitedBy(), wish, time.now()))) {
            holds.giveBack(known.attempt);
            byResource.remove(state.index);
        }
        state.setOwnerHolds(wish != null && hold(state, wish));
    }

    /** Once all is lent there is nothing to hold here, and the borrower holds on to it. */
    private boolean hold(ResourceState state, Message.Awaited wish) {
        StandIn standIn =
                byResource.computeIfAbsent(state.index, resource -> new StandIn(state.awaitedBy(), wish, time.now()));
        if (wish.amount() == 0) {
            holds.giveBack(standIn.attempt);
            standIn.judgedAt = Timeline.LONG_AGO;
            return state.held() == 0;
        }
        if (time.now() - standIn.judgedAt >= WaitingRules.TICK) {
            standIn.judgedAt = time.now();
            standIn.agreedCost = holds.considerFor(standIn.attempt, state, wish.amount(), standIn.agreedCost);
        }
        return holds.resize(standIn.attempt, state, wish.amount());
    }
}
