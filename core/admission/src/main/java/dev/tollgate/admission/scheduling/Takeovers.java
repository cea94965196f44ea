package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.LiveLeases;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Decisions;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Plans and books a query that {@code replaces} a held one. The old one keeps its room until the record that admits the
 * new one, so only what the new one needs on top is booked.
 */
public final class Takeovers {
    private final ResourceStates states;
    private final LiveLeases leases;

    Takeovers(LeaderContext context) {
        states = context.states();
        leases = context.leases();
    }

    /** Throws an {@link InvalidInputException} if a leader might be one that ignores {@code replaces}. */
    public static void checkLevel(Query query, Estate estate) {
        if (query.replaces() != null && !estate.hasLevel(FeatureLevel.ONE)) {
            throw new InvalidInputException(
                    "replaces", "needs every node to run this release. Finish the upgrade, or leave it out.");
        }
    }

    /** Throws an {@link InvalidInputException} if the query could never replace the one that it names. */
    public static void check(Query query, Estate estate, Decisions decisions) {
        checkLevel(query, estate);
        String id = query.replaces();
        if (id == null) {
            return;
        }
        Decided old = decisions.find(id);
        if (old == null && !hasHome(id, estate.homeOf(query.id()), estate)) {
            throw new InvalidInputException(
                    "replaces", "names an ID with another home. Give the new ID the @SITE of the old one's cell.");
        }
        if (old != null && old.query() != null && !old.query().tenant().equals(query.tenant())) {
            throw new InvalidInputException("replaces", "names another tenant's query. Name one of the same tenant.");
        }
    }

    /** Runs the planning as if the query that is replaced had ended. */
    Plan plan(Query query, Supplier<Plan> planning) {
        if (query.replaces() == null) {
            return planning.get();
        }
        if (hasNothingToReplace(query)) {
            String message = "The query that it replaces, " + query.replaces()
                    + ", is not held. Submit it under a new ID, without replaces.";
            return Plan.refusing(new Decision.Rejection(query.id(), Reasons.NOT_HELD, false, null, List.of(), message));
        }
        Claims freed = freedBy(query);
        shift(freed, -1);
        try {
            return planning.get();
        } finally {
            shift(freed, 1);
        }
    }

    boolean hasNothingToReplace(Query query) {
        return query.replaces() != null && leases.find(query.replaces()) == null;
    }

    /** What must be booked for the query to have its claims. */
    Claims onTop(Query query, Claims claims) {
        return query.replaces() == null ? claims : less(claims, freedBy(query));
    }

    private static Claims less(Claims claims, Claims freed) {
        return positive(
                claims.resources(),
                IntStream.range(0, claims.size())
                        .mapToLong(claim -> claims.amounts()[claim] - freed.amountOf(claims.resources()[claim]))
                        .toArray());
    }

    /** Of the room that is taken over, and so was not booked, what has since lost its health or its loan's standing. */
    List<ResourceState> overdrawn(Booking booking) {
        Query query = booking.attempt.query;
        HeldLease old = query.replaces() == null ? null : leases.find(query.replaces());
        Claims kept = old == null
                ? null
                : Claims.of(
                        states.estate(),
                        query.tenant(),
                        booking.admission.placement().reserved());
        if (old == null || kept == null) {
            return List.of();
        }
        Claims givenUp = less(old.claims(), kept);
        shift(givenUp, -1);
        List<ResourceState> overdrawn = Arrays.stream(kept.resources())
                .mapToObj(states::get)
                .filter(ResourceState::overdrawn)
                .toList();
        shift(givenUp, 1);
        return overdrawn;
    }

    /** Room on a loan that takes no new work cannot be taken over either. */
    private Claims freedBy(Query query) {
        HeldLease old = query.replaces() == null ? null : leases.find(query.replaces());
        Claims held = old == null ? Claims.NONE : old.claims();
        return positive(
                held.resources(),
                IntStream.range(0, held.size())
                        .mapToLong(claim -> takesWork(states.get(held.resources()[claim])) ? held.amounts()[claim] : 0)
                        .toArray());
    }

    private static boolean takesWork(ResourceState state) {
        return state.owned || state.canEarmark(0);
    }

    private void shift(Claims claims, int sign) {
        for (int claim = 0; claim < claims.size(); claim++) {
            states.get(claims.resources()[claim]).reserved += sign * claims.amounts()[claim];
        }
    }

    private static Claims positive(int[] resources, long[] amounts) {
        return new Claims(
                IntStream.range(0, resources.length)
                        .filter(claim -> amounts[claim] > 0)
                        .map(claim -> resources[claim])
                        .toArray(),
                Arrays.stream(amounts).filter(amount -> amount > 0).toArray());
    }

    private static boolean hasHome(String id, int cell, Estate estate) {
        try {
            return estate.homeOf(id) == cell;
        } catch (InvalidInputException unknownSite) {
            return false;
        }
    }
}
