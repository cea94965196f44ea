package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.ledger.Claims;
import java.util.Map;
import java.util.TreeMap;

/** Room that other cells hold for their waiting queries counts as in use, but a query that outranks those may be planned on it. */
public final class HeldElsewhere {
    private final Map<Integer, ResourceState> withHolds = new TreeMap<>();

    HeldElsewhere() {}

    void review(ResourceState state) {
        if (state.othersHold().amount() > 0) {
            withHolds.put(state.index, state);
        } else if (!withHolds.isEmpty()) {
            withHolds.remove(state.index);
        }
    }

    Claims lentTo(Attempt attempt) {
        Claims lent = Claims.NONE;
        for (ResourceState state : withHolds.values()) {
            long amount = lentTo(attempt, state);
            lent = amount == 0 ? lent : lent.plus(Claims.of(state.index, amount));
        }
        return lent;
    }

    public static long lentTo(Attempt attempt, ResourceState state) {
        return state.ownerSilent() || !outranks(attempt, state)
                ? 0
                : Math.min(state.othersHold().amount(), state.usedByOthers());
    }

    /** False if no other cell has a hold on the resource. */
    public static boolean outranks(Attempt attempt, ResourceState state) {
        Message.Hold hold = state.othersHold();
        return hold.exists() && Holds.outranks(attempt, hold.value(), hold.allowance());
    }
}
