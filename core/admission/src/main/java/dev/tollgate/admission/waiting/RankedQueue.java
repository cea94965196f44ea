package dev.tollgate.admission.waiting;

import dev.tollgate.admission.attempts.Attempt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Queries in their {@link FairOrder}, which keeps changing between tenants but never within one. The tenants' first queries
 * play a tournament. A match is played again only if a tenant below it has changed, or the loser may have caught up.
 */
final class RankedQueue {
    private static final double OUTDATED = Double.NEGATIVE_INFINITY;

    private static final class Seat {
        final NavigableSet<Attempt> queries = new TreeSet<>(FairOrder.WITHIN_A_TENANT);
        int number;
    }

    private final FairOrder order;
    private final Map<String, Seat> byTenant = new HashMap<>();
    private final List<Seat> seats = new ArrayList<>();

    /** Match m is between the winners of 2m and 2m + 1. The second half stands for the seats. */
    private @Nullable Attempt[] winners = new Attempt[2];

    /** By match, the {@link FairOrder#rounds} until which its winner stands. */
    private double[] standsUntil = {OUTDATED, OUTDATED};

    RankedQueue(FairOrder order) {
        this.order = order;
    }

    void add(Attempt attempt) {
        Seat seat = byTenant.computeIfAbsent(attempt.query.tenant(), this::newSeat);
        seat.queries.add(attempt);
        outdate(seat.number);
    }

    private Seat newSeat(String tenant) {
        Seat seat = new Seat();
        seat.number = seats.size();
        seats.add(seat);
        if (2 * seats.size() > winners.length) {
            winners = new Attempt[2 * winners.length];
            standsUntil = new double[winners.length];
            Arrays.fill(standsUntil, OUTDATED);
        }
        order.watch(tenant, this);
        return seat;
    }

    void remove(Attempt attempt) {
        String tenant = attempt.query.tenant();
        Seat seat = byTenant.get(tenant);
        if (seat == null || !seat.queries.remove(attempt)) {
            return;
        }
        outdate(seat.number);
        if (seat.queries.isEmpty()) {
            byTenant.remove(tenant);
            order.unwatch(tenant, this);
            Seat last = seats.get(seats.size() - 1);
            outdate(last.number);
            last.number = seat.number;
            seats.set(seat.number, last);
            seats.remove(seats.size() - 1);
        }
    }

    /** The tenant's offers have changed, by more than the passing of rounds. */
    void changed(String tenant) {
        Seat seat = byTenant.get(tenant);
        if (seat != null) {
            outdate(seat.number);
        }
    }

    boolean isEmpty() {
        return seats.isEmpty();
    }

    @Nullable
    Attempt first() {
        return winnerOf(1);
    }

    private void outdate(int seat) {
        for (int match = winners.length / 2 + seat; match > 0; match /= 2) {
            standsUntil[match] = OUTDATED;
            winners[match] = null;
        }
    }

    private @Nullable Attempt winnerOf(int match) {
        if (standsUntil[match] > order.rounds()) {
            return winners[match];
        }
        int seat = match - winners.length / 2;
        if (seat >= 0) {
            winners[match] = seat < seats.size() ? seats.get(seat).queries.first() : null;
            standsUntil[match] = Double.POSITIVE_INFINITY;
        } else {
            play(match, winnerOf(2 * match), winnerOf(2 * match + 1));
        }
        return winners[match];
    }

    private void play(int match, @Nullable Attempt one, @Nullable Attempt other) {
        standsUntil[match] = Math.min(standsUntil[2 * match], standsUntil[2 * match + 1]);
        if (one == null || other == null) {
            winners[match] = one == null ? other : one;
            return;
        }
        Attempt winner = order.goesBefore(one, other) ? one : other;
        winners[match] = winner;
        standsUntil[match] = Math.min(standsUntil[match], order.staysAheadUntil(winner, winner == one ? other : one));
    }
}
