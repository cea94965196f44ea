package dev.tollgate.replica;

import dev.tollgate.admission.Request;
import dev.tollgate.admission.state.FairShare;
import dev.tollgate.model.QueryId;
import dev.tollgate.transport.RoundRobin;
import java.util.function.Consumer;

/**
 * Orders the requests that need no plan, once more have come than a leader can take in a turn. Renewals of live leases go
 * first, and then whatever else concerns one, or the whole cell. Requests about other IDs get what is left. Within each
 * rank, the IDs' owners take turns. Only the leader's thread may use it.
 */
final class Triage {
    /** Of each rank for leases, for an owner that is alone. */
    private static final int MOST_FOR_LEASES = 100_000;

    /** Nothing but this bounds those, and they must fit in a small heap. */
    static final int MOST_FOR_OTHER_IDS = 20_000;

    /** The clients have given such a request up by then, and sent it again. */
    static final long STALE_MS = 5000;

    /** A turn keeps commits and plans waiting for only a few milliseconds. */
    static final int FOR_LEASES_IN_A_TURN = 2048;

    private static final int FOR_OTHER_IDS_IN_A_TURN = 256;

    /** What the leader says of itself. */
    interface Standing {
        boolean holdsLease(String id);

        boolean logIsBackedUp();

        boolean logIsFull();
    }

    private record Flow(Class<?> kind, String owner) {}

    private record Waiting(Inbox.Call call, String owner, long sinceMs) {}

    private static final class Rank {
        final RoundRobin<Flow, Waiting> flows = new RoundRobin<>();
        final FairShare places;

        Rank(int most) {
            places = FairShare.givingOneTenant(most);
        }

        Waiting remove() {
            Waiting next = flows.remove();
            places.giveBack(next.owner, 1);
            return next;
        }

        void take(int most, Consumer<Waiting> taker) {
            for (int taken = 0; taken < most && !flows.isEmpty(); taken++) {
                taker.accept(remove());
            }
        }
    }

    private final Rank renewals = new Rank(MOST_FOR_LEASES);
    private final Rank aboutLeases = new Rank(MOST_FOR_LEASES);
    private final Rank aboutOtherIds = new Rank(MOST_FOR_OTHER_IDS);
    private final Consumer<Inbox.Call> refuse;

    Triage(Consumer<Inbox.Call> refuse) {
        this.refuse = refuse;
    }

    void add(Inbox.Call call, Standing leader, long nowMs) {
        Request request = call.request();
        String id = request instanceof Request.OfId about ? about.id() : null;
        Rank rank =
                id != null && !leader.holdsLease(request instanceof Request.Renewal renewal ? renewal.witness() : id)
                        ? aboutOtherIds
                        : request instanceof Request.Renewal ? renewals : aboutLeases;
        String owner = id == null ? "" : QueryId.ownerOf(id);
        if (rank.places.tryTake(owner, 1)) {
            rank.flows.add(new Flow(request.getClass(), owner), new Waiting(call, owner, nowMs));
        } else {
            refuse.accept(call);
        }
    }

    /** The log is first in, first out, so what it cannot take soon waits here, where a renewal can pass it. */
    void takeTurn(Standing leader, long nowMs, Consumer<Inbox.Call> taker) {
        if (!leader.logIsFull()) {
            renewals.take(FOR_LEASES_IN_A_TURN, next -> taker.accept(next.call));
            aboutLeases.take(FOR_LEASES_IN_A_TURN, next -> taker.accept(next.call));
        }
        if (!leader.logIsBackedUp()) {
            aboutOtherIds.take(
                    FOR_OTHER_IDS_IN_A_TURN,
                    next -> (nowMs - next.sinceMs > STALE_MS ? refuse : taker).accept(next.call));
        }
    }

    boolean hasWorkFor(Standing leader) {
        return (!(renewals.flows.isEmpty() && aboutLeases.flows.isEmpty()) && !leader.logIsFull())
                || (!aboutOtherIds.flows.isEmpty() && !leader.logIsBackedUp());
    }

    boolean isEmpty() {
        return renewals.flows.isEmpty() && aboutLeases.flows.isEmpty() && aboutOtherIds.flows.isEmpty();
    }

    void takeAll(Consumer<Inbox.Call> taker) {
        for (Rank rank : new Rank[] {renewals, aboutLeases, aboutOtherIds}) {
            rank.take(Integer.MAX_VALUE, next -> taker.accept(next.call));
        }
    }
}
