package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.attempts.Booking;
import dev.tollgate.admission.attempts.Latecomers;
import dev.tollgate.admission.state.Overdraft;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.LoanRule;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Sets aside what the cell holds for its bookings, oldest first, so that a loan goes to the query that asked for it. */
final class Earmarks {
    /** A booking's share of a resource that the cell does not hold yet. */
    private record Shortfall(Booking booking, int claim) {
        long amount() {
            return booking.claims.amounts()[claim];
        }
    }

    private final ResourceStates states;
    private final Timeline time;
    private final Booking.Listener listener;

    /** By resource, oldest first. */
    private final Map<Integer, List<Shortfall>> shortfalls = new HashMap<>();

    Earmarks(ResourceStates states, Timeline time, Booking.Listener listener) {
        this.states = states;
        this.time = time;
        this.listener = listener;
    }

    /** All that the cell lacks is asked for at once. Pools come last among the claims, and are wanted before their sites. */
    void book(Booking booking) {
        booking.deferred = booking.attempt.lostAQuota ? quotasInOrder(booking) : List.of();
        booking.missing += booking.deferred.size();
        for (int claim = booking.claims.size() - 1; claim >= 0; claim--) {
            if (!booking.deferred.contains(claim) && !takeOrAsk(booking, claim)) {
                booking.missing++;
            }
        }
        takeDeferred(booking);
    }

    /**
     * Two cells may each get the last of one level's quota, and both give up, again and again. So a query that has lost a
     * quota takes them one at a time, in an order that all cells share, as threads take locks.
     */
    private List<Integer> quotasInOrder(Booking booking) {
        return IntStream.range(0, booking.claims.size())
                .filter(claim -> resourceOf(booking, claim).rule == LoanRule.QUOTA)
                .boxed()
                .sorted(Comparator.comparingInt(claim -> booking.claims.resources()[claim]))
                .toList();
    }

    /** Stops at the first that must be asked for. */
    private void takeDeferred(Booking booking) {
        while (!booking.deferred.isEmpty()) {
            int claim = booking.deferred.get(0);
            booking.deferred = booking.deferred.subList(1, booking.deferred.size());
            if (!takeOrAsk(booking, claim)) {
                return;
            }
            booking.missing--;
        }
    }

    /** Returns whether the cell holds it. */
    private boolean takeOrAsk(Booking booking, int claim) {
        ResourceState resource = resourceOf(booking, claim);
        long amount = booking.claims.amounts()[claim];
        resource.markBooked(time.now());
        if (canEarmark(resource, booking, amount)) {
            resource.addBooked(amount, 0);
            booking.earmarked[claim] = true;
        } else {
            resource.addBooked(0, amount);
            shortfalls
                    .computeIfAbsent(resource.index, index -> new ArrayList<>())
                    .add(new Shortfall(booking, claim));
        }
        return booking.earmarked[claim];
    }

    /** Gives back all that the booking holds or asks for. */
    void drop(Booking booking) {
        booking.open = false;
        booking.timeout.cancel();
        for (int claim = 0; claim < booking.claims.size(); claim++) {
            ResourceState resource = resourceOf(booking, claim);
            long amount = booking.claims.amounts()[claim];
            if (booking.earmarked[claim]) {
                resource.addBooked(-amount, 0);
            } else if (!booking.deferred.contains(claim)) {
                resource.addBooked(0, -amount);
                shortfalls.computeIfPresent(resource.index, (index, line) -> {
                    line.removeIf(shortfall -> shortfall.booking == booking);
                    return line.isEmpty() ? null : line;
                });
            }
        }
    }

    /** Meets the shortfalls that the resource now can, and fails those that no loan or recall could meet. */
    void review(ResourceState resource) {
        List<Shortfall> line = resource.lacking() == 0 ? null : shortfalls.remove(resource.index);
        if (line == null) {
            return;
        }
        List<Shortfall> unmet = new ArrayList<>();
        List<Booking> hopeless = new ArrayList<>();
        // An owner that lacks some lends no more, so borrowers that hold only a part of what they need will give way.
        long unclaimed = resource.attainable()
                + resource.tentative()
                - resource.reserved()
                - resource.earmarked()
                - overdraftOn(resource);
        for (Shortfall shortfall : line) {
            if (canEarmark(resource, shortfall.booking, shortfall.amount())) {
                meet(shortfall, resource);
            } else if (shortfall.amount() > unclaimed || resource.ownerSilent()) {
                shortfall.booking.attempt.lostAQuota |= resource.rule == LoanRule.QUOTA;
                hopeless.add(shortfall.booking);
                continue;
            } else {
                unmet.add(shortfall);
            }
            unclaimed -= shortfall.amount();
        }
        if (!unmet.isEmpty()) {
            shortfalls.put(resource.index, unmet);
        }
        hopeless.forEach(booking -> listener.failed(booking, resource));
    }

    /** The part of an {@link Overdraft} that it would bear even if every idle loan came back. */
    private long overdraftOn(ResourceState pool) {
        if (!pool.rule.isPool()) {
            return 0;
        }
        ResourceState site = states.siteOf(pool);
        long unpooled = Overdraft.unpooled(states, site, each -> each.used() - each.held());
        return Overdraft.byPool(states, site, unpooled, each -> each.used() - each.held() - each.lacking())
                .getOrDefault(pool, 0L);
    }

    /** Whether all its proofs have come, and it waits for cells that answer. Had one fallen silent, it would have failed. */
    boolean lacksOnlyLoans(Booking booking) {
        long lacking = IntStream.range(0, booking.claims.size())
                .filter(claim -> !booking.earmarked[claim])
                .count();
        return lacking > 0 && lacking == booking.missing;
    }

    /** Notes the loans and recalls that the booking has asked for, and still lacks. */
    void noteLacking(Booking booking, Latecomers latecomers) {
        for (int claim = 0; claim < booking.claims.size(); claim++) {
            if (!booking.earmarked[claim] && !booking.deferred.contains(claim)) {
                latecomers.addLacking(resourceOf(booking, claim));
            }
        }
    }

    private void meet(Shortfall shortfall, ResourceState resource) {
        resource.addBooked(shortfall.amount(), -shortfall.amount());
        shortfall.booking.earmarked[shortfall.claim] = true;
        if (resource.rule.isPool()) {
            states.siteOf(resource).touch();
        } else if (resource.rule == LoanRule.QUOTA) {
            takeDeferred(shortfall.booking);
        }
        shortfall.booking.gotOne(listener);
    }

    /** A site's cores go only to a booking that holds its pools there, or one could get the pool and another the site. */
    private boolean canEarmark(ResourceState resource, Booking booking, long amount) {
        if (!states.poolsOf(resource).isEmpty()) {
            for (int claim = 0; claim < booking.claims.size(); claim++) {
                ResourceState pool = resourceOf(booking, claim);
                if (pool.rule.isPool() && !booking.earmarked[claim] && states.siteOf(pool).index == resource.index) {
                    return false;
                }
            }
        }
        return resource.canEarmark(amount);
    }

    private ResourceState resourceOf(Booking booking, int claim) {
        return states.get(booking.claims.resources()[claim]);
    }
}
