package dev.tollgate.admission.waiting;

import dev.tollgate.admission.state.Timeline;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The lines that have room to offer. Cells that book the same room and give it up make it look released again and again, so
 * plans in vain have a budget. Once that is spent, a line rests after each such plan, and the resting lines take turns.
 * A line whose offers are taken never rests.
 */
final class Offers {
    private final Timeline time;
    private final Set<WaitingLine> open = new LinkedHashSet<>();
    private final Set<WaitingLine> resting = new LinkedHashSet<>();

    /** When the budget will be whole again. */
    private long repaidAt = Timeline.LONG_AGO;

    Offers(Timeline time) {
        this.time = time;
    }

    /** The caller removes those whose offer has ended. */
    Set<WaitingLine> open() {
        return open;
    }

    void add(WaitingLine line) {
        if (!resting.contains(line)) {
            open.add(line);
        }
    }

    /** The query that the line woke waits again, after that many plans. */
    void inVain(WaitingLine line, int plans) {
        repaidAt = Math.max(repaidAt, time.now()) + plans * WaitingRules.REST_PER_VAIN_PLAN;
        if (nextTurn() > time.now()) {
            open.remove(line);
            if (resting.add(line) && resting.size() == 1) {
                awaitTurn();
            }
        }
    }

    /** A query that a line woke has its decision. */
    void taken() {
        if (repaidAt > time.now()) {
            repaidAt -= WaitingRules.VAIN_PLANS_PER_RELEASE * WaitingRules.REST_PER_VAIN_PLAN;
        }
    }

    private long nextTurn() {
        return repaidAt - WaitingRules.VAIN_PLANS_AT_ONCE * WaitingRules.REST_PER_VAIN_PLAN;
    }

    private void awaitTurn() {
        long wait = Math.max(Timeline.MILLISECOND, Math.min(WaitingRules.TICK, nextTurn() - time.now()));
        time.exactTimeout(time.now() + wait, () -> {
            WaitingLine first = resting.iterator().next();
            resting.remove(first);
            open.add(first);
            if (!resting.isEmpty()) {
                awaitTurn();
            }
        });
    }
}
