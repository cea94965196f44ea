package dev.tollgate.admission.state;

import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Loans;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.TermRequest;
import dev.tollgate.ledger.Terms;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What long leases hold of other cells' resources, summed by resource and end. Its size does not grow with their number. */
public final class Pins {
    /** Pins end on multiples of this, or of a 64th of their lease's length. */
    private static final long FINEST_STEP_MS = 4096;

    private final ResourceStates states;
    private final Map<Integer, NavigableMap<Long, Long>> amounts = new TreeMap<>();

    /** By owner, whether a pin has ended since they were last listed. */
    private final BitSet ended = new BitSet();

    Pins(ResourceStates states) {
        this.states = states;
    }

    /** A fresh term covers any other. */
    public static boolean mayBeNeededBy(HeldLease lease) {
        return mayBeNeededFor(lease.lengthMs());
    }

    public static boolean mayBeNeededFor(long lengthMs) {
        return lengthMs > Loans.USUAL_LEASE_S * 1000;
    }

    /** Lists those on the owner's resources that end after that lease time. */
    public List<TermRequest.Pin> past(long clockMs, int owner) {
        ended.clear(owner);
        List<TermRequest.Pin> pins = new ArrayList<>();
        amounts.forEach((resource, byEnd) -> {
            if (states.termOwnersOf(resource).contains(owner)
                    || states.get(resource).resource().owner() == owner) {
                byEnd.tailMap(clockMs, false)
                        .forEach((endMs, amount) -> pins.add(new TermRequest.Pin(resource, amount, endMs)));
            }
        });
        return pins;
    }

    /** If so, the owner must be told at once, or this cell's loss would strand room for a lease that is over. */
    public boolean haveEnded(int owner) {
        return ended.get(owner);
    }

    boolean outlastsATerm(HeldLease lease) {
        return mayBeNeededBy(lease) && lease.deadlineMs() > states.ledger().clockMs() + Terms.TERM_MS;
    }

    public void add(HeldLease lease) {
        count(lease, 1);
    }

    public void remove(@Nullable HeldLease lease) {
        count(lease, -1);
        if (lease != null && outlastsATerm(lease)) {
            noteEnded(lease.claims());
        }
    }

    /** See {@link #haveEnded}. */
    public void noteEnded(Claims claims) {
        for (int resource : claims.resources()) {
            states.termOwnersOf(resource).forEach(ended::set);
        }
    }

    void count(@Nullable HeldLease lease, int sign) {
        if (lease != null && mayBeNeededBy(lease)) {
            count(lease.claims(), endOf(lease.deadlineMs(), lease.lengthMs()), sign);
        }
    }

    /** The end of the pin of a lease with that deadline and length. */
    public static long endOf(long deadlineMs, long lengthMs) {
        long stepMs = Math.max(FINEST_STEP_MS, Long.highestOneBit(lengthMs) / 64);
        return (deadlineMs / stepMs + 1) * stepMs;
    }

    /** Adds the claims, or with a sign of -1 takes them away again. */
    public void count(Claims claims, long endMs, int sign) {
        for (int claim = 0; claim < claims.size(); claim++) {
            if (!states.get(claims.resources()[claim]).owned) {
                amounts.computeIfAbsent(claims.resources()[claim], resource -> new TreeMap<>())
                        .merge(
                                endMs,
                                sign * claims.amounts()[claim],
                                (sum, more) -> sum + more == 0 ? null : sum + more);
            }
        }
    }
}
