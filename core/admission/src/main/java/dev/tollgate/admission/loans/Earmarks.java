package dev.tollgate.admission.loans;

import dev.tollgate.admission.scheduling.Booking;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.List;

/** Sets aside what the cell holds for its bookings, oldest first, so that a loan goes to the query that asked for it. */
public final class Earmarks {
    private final ResourceStates states;
    private final Timeline time;
    private final Booking.Listener listener;

    public Earmarks(ResourceStates states, Timeline time, Booking.Listener listener) {
        this.states = states;
        this.time = time;
        this.listener = listener;
    }

    /** A site is asked for only once its pools are held, or one cell could get the pool and another the site. */
    public void book(Booking booking) {
        booking.missing += booking.claims.size();
        boolean pooled = states.estate().hasGuarantees();
        for (int claim = 0; claim < booking.claims.size(); claim++) {
            if (!pooled || stockOf(booking, claim).resource.kind() != Resource.Kind.COMPUTE) {
                ask(booking, claim);
            }
        }
        if (pooled) {
            askForSitesOncePoolsAreHeld(booking);
        }
    }

    private void askForSitesOncePoolsAreHeld(Booking booking) {
        for (int claim = 0; claim < booking.claims.size(); claim++) {
            if (stockOf(booking, claim).resource.isPool() && !booking.earmarked[claim]) {
                return;
            }
        }
        for (int claim = 0; claim < booking.claims.size(); claim++) {
            if (!booking.asked[claim]) {
                ask(booking, claim);
            }
        }
    }

    private void ask(Booking booking, int claim) {
        ResourceState state = stockOf(booking, claim);
        long amount = booking.claims.amounts()[claim];
        booking.asked[claim] = true;
        state.lastBookedAt = time.now();
        if (holds(state, booking, amount)) {
            state.earmarked += amount;
            booking.earmarked[claim] = true;
            booking.missing--;
        } else {
            state.lacking += amount;
            state.shortfalls.add(new ResourceState.Shortfall(booking, claim, amount));
        }
        states.touch(state);
    }

    private ResourceState stockOf(Booking booking, int claim) {
        return states.get(booking.claims.resources()[claim]);
    }

    /** Gives back all that the booking holds or asks for. */
    public void drop(Booking booking) {
        booking.open = false;
        booking.timeout.cancel();
        for (int claim = 0; claim < booking.claims.size(); claim++) {
            ResourceState state = states.get(booking.claims.resources()[claim]);
            if (booking.earmarked[claim]) {
                state.earmarked -= booking.claims.amounts()[claim];
            } else if (booking.asked[claim]) {
                state.lacking -= booking.claims.amounts()[claim];
                state.shortfalls.removeIf(shortfall -> shortfall.booking() == booking);
            }
            states.touch(state);
        }
    }

    /** Meets the shortfalls that the stock now can, and fails those that no loan or recall could meet. */
    public void review(ResourceState state) {
        if (state.shortfalls.isEmpty()) {
            return;
        }
        List<ResourceState.Shortfall> line = List.copyOf(state.shortfalls);
        List<Booking> hopeless = new ArrayList<>();
        state.shortfalls.clear();
        long unclaimed = state.attainable() - state.reserved - state.earmarked;
        for (ResourceState.Shortfall shortfall : line) {
            Booking booking = shortfall.booking();
            if (holds(state, booking, shortfall.amount())) {
                state.lacking -= shortfall.amount();
                state.earmarked += shortfall.amount();
                booking.earmarked[shortfall.claim()] = true;
                if (state.resource.isPool()) {
                    askForSitesOncePoolsAreHeld(booking);
                }
                booking.gotOne(listener);
            } else if (shortfall.amount() > unclaimed || state.ownerSilent) {
                hopeless.add(booking);
                continue;
            } else {
                state.shortfalls.add(shortfall);
            }
            unclaimed -= shortfall.amount();
        }
        hopeless.forEach(booking -> listener.failed(booking, state));
    }

    private boolean holds(ResourceState state, Booking booking, long amount) {
        return state.canEarmark(amount)
                && (state.owned
                        || states.estate().hasLevel(FeatureLevel.ONE)
                        || booking.attempt.query.leaseS()
                                <= states.ahead().longestLeaseS(state.resource.owner(), states.cell()));
    }
}
