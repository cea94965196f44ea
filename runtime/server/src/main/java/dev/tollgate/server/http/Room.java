package dev.tollgate.server.http;

import dev.tollgate.admission.state.FairShare;
import org.jspecify.annotations.Nullable;

/** Memory of one kind at this node, which callers share fairly. Any thread may use it. */
final class Room {
    /** All of a node's. Bodies and answers about leases have their own, so that no flood of queries or reads costs a lease. */
    record Kinds(
            Room tinyBodies,
            Room smallBodies,
            Room largeBodies,
            Room leaseBodies,
            Room leaseAnswers,
            Room shortAnswers,
            Room longAnswers) {
        Kinds() {
            this(
                    new Room(Limits.OPEN_BODY_BYTES / 2),
                    new Room(Limits.OPEN_BODY_BYTES),
                    new Room(Limits.OPEN_BODY_BYTES),
                    new Room(Limits.OPEN_BODY_BYTES / 2),
                    new Room(Limits.UNSENT_BYTES),
                    new Room(Limits.UNSENT_BYTES),
                    new Room(Limits.UNSENT_BYTES));
        }

        Room forBody(long bytes) {
            return bytes <= Limits.TINY_BODY_BYTES
                    ? tinyBodies
                    : bytes <= Limits.SMALL_BODY_BYTES ? smallBodies : largeBodies;
        }

        Room forAnswer(boolean aboutLease, long bytes) {
            return aboutLease ? leaseAnswers : bytes <= Limits.SHORT_ANSWER_BYTES ? shortAnswers : longAnswers;
        }
    }

    private final long most;
    private final FairShare shares;

    /** {@code most} is what a caller that is alone can have. */
    Room(long most) {
        this.most = most;
        shares = FairShare.givingOneTenant(most);
    }

    /** What gives the bytes back, to be run once, or null if the caller has had its share. One piece may always be all of it. */
    @Nullable
    Runnable take(String caller, long bytes) {
        long counted = Math.min(bytes, most - most / 100);
        return shares.tryTake(caller, counted) ? () -> shares.giveBack(caller, counted) : null;
    }
}
