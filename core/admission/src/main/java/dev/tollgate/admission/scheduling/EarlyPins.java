package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.attempts.Booking;
import dev.tollgate.admission.loans.BorrowedLoan;
import dev.tollgate.admission.loans.CellLoans;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Pins;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.model.Query;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks for a long lease's pins while its probes are under way, and logs them with its admission. That spares the answer a
 * round trip and two commits. A lease that is admitted without them gets them as a renewal does, in {@code Promises}.
 */
final class EarlyPins {
    /** The most lease time that passes between a booking and its admission, unless the log is slow. */
    private static final long LEAD_MS = TimeoutPolicy.SECURING_TIME / Timeline.MILLISECOND + 2 * Ledger.MAX_TICK_MS;

    /** Every request that is made after {@code since} pins the booking, until its lease does instead. */
    private final class Request {
        final Booking booking;
        final List<BorrowedLoan> loans;
        final long endMs;
        final long since = time.stamp();
        Timeline.Timeout timeout = Timeline.Timeout.NONE;

        Request(Booking booking, List<BorrowedLoan> loans, long endMs) {
            this.booking = booking;
            this.loans = loans;
            this.endMs = endMs;
        }

        boolean granted() {
            return loans.stream().allMatch(loan -> loan.hasTermFromAfter(since));
        }
    }

    private final LeaderContext context;
    private final Timeline time;
    private final CellLoans loans;
    private final Booking.Listener listener;
    private final Map<Booking, Request> requests = new HashMap<>();
    private final Set<Request> awaited = new LinkedHashSet<>();

    EarlyPins(LeaderContext context, CellLoans loans, Booking.Listener listener) {
        this.context = context;
        this.loans = loans;
        this.listener = listener;
        time = context.time();
        loans.listen(() -> awaited.stream().filter(Request::granted).toList().forEach(this::stopWaiting));
    }

    /** The booking waits for its pins, but never so long that it could fail for want of them. */
    void require(Booking booking, long timeToSecure) {
        Query query = booking.attempt.query;
        long lengthMs = (long) (query.leaseS() * 1000);
        // A replacement's booking leaves out the room that it takes over.
        if (!Pins.mayBeNeededFor(lengthMs) || query.replaces() != null) {
            return;
        }
        // Only a resource that has moved can need a former lender's pin too, and no new query is planned on its old
        // index.
        List<BorrowedLoan> used = loans.behind(booking.claims);
        long endsAt = time.now() + (LEAD_MS + lengthMs) * Timeline.MILLISECOND;
        if (used.stream().allMatch(loan -> loan.termEndsAt() >= endsAt)
                || used.stream().anyMatch(BorrowedLoan::ownerIsSilent)) {
            return;
        }
        long endMs = Pins.endOf(context.states().ledger().clockMs() + LEAD_MS + lengthMs, lengthMs);
        context.leases().pins().count(booking.claims, endMs, 1);
        Request request = new Request(booking, used, endMs);
        requests.put(booking, request);
        awaited.add(request);
        booking.missing++;
        long patience = Math.min(context.silences().limit(), timeToSecure / 2);
        request.timeout = time.timeout(time.now() + patience, () -> stopWaiting(request));
        used.forEach(loan -> loan.askForTermAfter(request.since));
    }

    /**
     * Call it just after the admission is proposed. The record pins whatever lease the ID then has, so that must be this
     * booking's, and hold the very resources that were booked.
     */
    void log(Booking booking) {
        Request request = requests.isEmpty() ? null : requests.get(booking);
        String id = booking.attempt.query.id();
        if (request != null
                && request.granted()
                && request.loans.equals(loans.behind(booking.claims))
                && booking.isPlannedUnder(context.states().estateAhead())
                && context.leases().find(id) == null) {
            context.proposals().add(new Entry.Pin(id, request.endMs), outcome -> {});
        }
    }

    /** The booking is given up, or its lease is now among the leader's. */
    void drop(Booking booking) {
        Request request = requests.isEmpty() ? null : requests.remove(booking);
        if (request != null) {
            request.timeout.cancel();
            awaited.remove(request);
            context.leases().pins().count(booking.claims, request.endMs, -1);
            if (context.leases().find(booking.attempt.query.id()) == null) {
                context.leases().pins().noteEnded(booking.claims);
            }
        }
    }

    private void stopWaiting(Request request) {
        request.timeout.cancel();
        awaited.remove(request);
        request.booking.gotOne(listener);
    }
}
