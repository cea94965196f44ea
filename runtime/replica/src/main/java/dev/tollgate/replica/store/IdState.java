package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Decided;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the index knows of an ID, in one long: the seq of its decision, and how it was settled. A lease may be released
 * long after its admission was indexed, so one run may know only the first, and another only the second. A stored format.
 */
final class IdState {
    static final long UNKNOWN = 0;

    private static final int FATE_BITS = 3;
    private static final long FATE = (1 << FATE_BITS) - 1;
    private static final long REJECTED = 1;
    private static final int FIRST_CAUSE = 2;
    private static final List<Lease.State> CAUSES =
            List.of(Lease.State.COMPLETED, Lease.State.CANCELLED, Lease.State.EXPIRED);

    private IdState() {}

    static long admitted(long seq) {
        return seq << FATE_BITS;
    }

    static long rejected(long seq) {
        return seq << FATE_BITS | REJECTED;
    }

    static long released(Lease.State cause) {
        return (long) FIRST_CAUSE + Objects.checkIndex(CAUSES.indexOf(cause), CAUSES.size());
    }

    /** The order does not matter. */
    static long combine(long one, long other) {
        return Math.max(one & ~FATE, other & ~FATE) | Math.max(one & FATE, other & FATE);
    }

    /** Zero if it is not known. */
    static long seq(long state) {
        return state >>> FATE_BITS;
    }

    static Lease.@Nullable State ending(long state) {
        int fate = (int) (state & FATE);
        return fate < FIRST_CAUSE ? null : CAUSES.get(fate - FIRST_CAUSE);
    }

    /** How a complete one was settled, in two bits. */
    static long fate(long state) {
        return (state & FATE) - REJECTED;
    }

    static long ofFate(long fate) {
        return fate + REJECTED;
    }

    /** {@code event} is the one at the state's seq. */
    static Decided decided(String id, long state, Event event) throws IOException {
        if (requireDecision(id, state, event) instanceof Event.Admit admit) {
            return new Decided(admit.query(), admit.decision(), ending(state));
        }
        Event.Reject reject = (Event.Reject) event;
        return new Decided(reject.query(), reject.decision(), null);
    }

    /** Returns the event at the state's seq, if it decides that ID. */
    static Event requireDecision(String id, long state, @Nullable Event event) throws IOException {
        if ((event instanceof Event.Admit admit && admit.id().equals(id))
                || (event instanceof Event.Reject reject && reject.id().equals(id))) {
            return requireNonNull(event);
        }
        throw new IOException("The index has event " + seq(state) + " for " + id + ", which is not its decision.");
    }

    /** Whether no other run can know more. */
    static boolean isComplete(long state) {
        return seq(state) != 0 && (state & FATE) != 0;
    }
}
