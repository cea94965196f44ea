package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.attempts.Booking;
import dev.tollgate.admission.loans.BorrowedLoan;
import dev.tollgate.admission.loans.CellLoans;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Pins;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Query;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Admitting a replacement ends the old lease, and an owner that is lost just then would never pin the new one. So the long
 * lease that replaces a long lease is pinned while it is being secured, and the pin is logged with the admission.
 */
final class ReplacementPins {
    /** The lease as it would be if it began at the booking. Every request for a term after {@code since} lists it. */
    private record Wanted(Booking booking, HeldLease lease, long since) {}

    private final LeaderContext context;
    private final ResourceStates states;
    private final CellLoans loans;
    private final Booking.Listener listener;
    private final BiConsumer<Booking, Decision.Rejection> onSilence;
    private final Map<Booking, Wanted> byBooking = new HashMap<>();
    private final Set<Wanted> awaited = new LinkedHashSet<>();

    ReplacementPins(
            LeaderContext context,
            CellLoans loans,
            Booking.Listener listener,
            BiConsumer<Booking, Decision.Rejection> onSilence) {
        this.context = context;
        this.loans = loans;
        this.listener = listener;
        this.onSilence = onSilence;
        states = context.states();
    }

    void require(Booking booking, Plan plan) {
        Query query = booking.attempt.query;
        HeldLease old = query.replaces() == null ? null : context.leases().find(query.replaces());
        if (old == null || !Pins.mayBeNeededBy(old) || plan.shrinks()) {
            return;
        }
        HeldLease lease = leaseOf(booking, plan);
        Claims unpinned = lease.claims().less(old.claims());
        if (Pins.mayBeNeededBy(lease) && !loans.behind(unpinned).isEmpty()) {
            Wanted wanted = new Wanted(booking, lease, context.time().stamp());
            byBooking.put(booking, wanted);
            awaited.add(wanted);
            booking.missing++;
            context.leases().pins().add(lease);
            loans.thatPin(lease).forEach(loan -> loan.askForTermAfter(wanted.since));
        }
    }

    private HeldLease leaseOf(Booking booking, Plan plan) {
        Claims claims = plan.claims()
                .map((index, amount) -> states.get(index).resource().isBudget() ? 0 : amount);
        Claims carried = booking.entry.carried();
        if (carried != null) {
            claims = claims.less(carried.afterMoves(states.estate())).plus(carried);
        }
        long lengthMs = (long) (booking.attempt.query.leaseS() * 1000);
        long deadlineMs = states.ledger().clockMs() + lengthMs;
        return new HeldLease(
                booking.admission.id(), claims, lengthMs, deadlineMs, 0, false, null, null, null, null, null);
    }

    void review() {
        for (Wanted wanted : List.copyOf(awaited)) {
            ResourceState lapsing = lapsingWithASilentOwner(wanted.lease);
            if (lapsing != null) {
                long needed = wanted.lease.claims().amountOf(lapsing.index);
                onSilence.accept(wanted.booking, Refusals.ownerSilent(wanted.booking.attempt.query, lapsing, needed));
            } else if (yetToGrant(wanted).stream().allMatch(BorrowedLoan::ownerIsSilent)) {
                awaited.remove(wanted);
                wanted.booking.gotOne(listener);
            }
        }
    }

    private List<BorrowedLoan> yetToGrant(Wanted wanted) {
        return loans.thatPin(wanted.lease).stream()
                .filter(loan -> !loan.hasTermFromAfter(wanted.since))
                .toList();
    }

    private @Nullable ResourceState lapsingWithASilentOwner(HeldLease lease) {
        return Arrays.stream(lease.claims().resources())
                .filter(states::hasSilentTermOwner)
                .mapToObj(states::get)
                .filter(state -> !fitsItsStandingShare(state))
                .findFirst()
                .orElse(null);
    }

    private boolean fitsItsStandingShare(ResourceState state) {
        return state.resource().isTenantQuota()
                && state.reserved() + state.earmarked()
                        <= states.ledger().loans().terms().share(state.index).open();
    }

    /** Whether a new topology may give the lease other resources or owners than those that have pinned it. */
    boolean isOutdatedBy(Estate estate, Booking booking) {
        return byBooking.containsKey(booking) && !booking.isPlannedUnder(estate);
    }

    /** Call it just after the admission is proposed. The pin stays listed until the real lease is, whatever becomes of the booking. */
    void propose(Booking booking) {
        Wanted wanted = byBooking.get(booking);
        if (wanted != null && yetToGrant(wanted).isEmpty()) {
            byBooking.remove(booking);
            context.proposals()
                    .add(
                            new Entry.Pin(wanted.lease.id(), wanted.lease.deadlineMs()),
                            outcome -> context.leases().pins().remove(wanted.lease));
        }
    }

    void drop(Booking booking) {
        Wanted wanted = byBooking.remove(booking);
        if (wanted != null) {
            awaited.remove(wanted);
            context.leases().pins().remove(wanted.lease);
        }
    }
}
