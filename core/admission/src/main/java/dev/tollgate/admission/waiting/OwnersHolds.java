package dev.tollgate.admission.waiting;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.attempts.Attempt;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Claims;
import java.util.Map;
import java.util.TreeMap;

/**
 * This cell's part in the holds on other cells' resources. Its small queries could take each other's room within a loan for
 * ever, so that none fell free at the owner. So it tells the owner when they end, and leaves alone what the hold lacks.
 */
final class OwnersHolds {
    private final ResourceStates states;
    private final Timeline time;
    private final RunningQueries running;
    /** By resource that its owner asks about, when it was last told. */
    private final Map<Integer, Long> toldAt = new TreeMap<>();

    OwnersHolds(ResourceStates states, Timeline time, RunningQueries running) {
        this.states = states;
        this.time = time;
        this.running = running;
    }

    /** Follows a change of another cell's resource. */
    void review(ResourceState state) {
        if (state.sought() == null) {
            toldAt.remove(state.index);
        } else if (time.now() - toldAt.getOrDefault(state.index, Timeline.LONG_AGO) >= WaitingRules.TICK) {
            toldAt.put(state.index, time.now());
            state.setEndings(running.endingsOn(state));
        }
    }

    /** Of the room that is left alone, what the query may have all the same. */
    Claims lentTo(Attempt attempt) {
        Claims lent = Claims.NONE;
        for (int resource : toldAt.keySet()) {
            lent = lent.plus(Claims.of(resource, lentTo(attempt, states.get(resource))));
        }
        return lent;
    }

    static long lentTo(Attempt attempt, ResourceState state) {
        Message.Sought hold = state.sought();
        return hold != null && Holds.outranks(attempt, hold.value(), hold.allowance()) ? state.yielded() : 0;
    }
}
