package dev.tollgate.simulation.invariants;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Event;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.replay.world.LeaderProcess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * A site's allowance goes to one run of its relay, which is told what was logged however often it asks. Its margin keeps the
 * query within its caps, and a query that has been claimed pays for no replacement. Bytes that are sent again are
 * granted only once they are billed, and a repeat bills nothing.
 */
public final class AllowancesArePaid implements Invariant {
    private final Capacities capacities;
    private final Bills bills;
    private final Map<String, Event.Claim> claims = new HashMap<>();
    private final Map<String, Double> claimedUsdById = new HashMap<>();
    private final Map<String, Double> resentUsd = new HashMap<>();
    private final Map<String, Double> leastUsdPerGb = new HashMap<>();
    private final Set<Long> priced = new HashSet<>();
    private final Map<String, Long> winners = new HashMap<>();

    AllowancesArePaid(Capacities capacities, Bills bills) {
        this.capacities = capacities;
        this.bills = bills;
    }

    @Override
    public void recorded(int cell, Event event) {
        notePrices(capacities.estateOf(cell));
        if (event instanceof Event.Claim claim) {
            Event.Admit admit = bills.admissionOf(claim.id());
            Query query = admit.query();
            double usd =
                    admit.decision().placement().usd() + claimedUsdById.merge(claim.id(), claim.usd(), Double::sum);
            double cap = Math.min(
                    requireNonNullElse(query.maxUsd(), Double.POSITIVE_INFINITY),
                    Holdings.capOf(query, capacities.estateOf(cell).charter(), TenantLimit::maxQueryUsd));
            String name = Bills.nameOf(claim.id(), claim.site());
            if (claim.resentUsd() == null) {
                check(claims.put(name, claim) == null, claim, "is the second");
            } else {
                double sum = resentUsd.merge(name, claim.usd(), Double::sum);
                check(claims.containsKey(name), claim, "raises no allowance");
                check(Math.abs(sum - claim.resentUsd()) <= 1e-9 * sum, claim, "has billed " + sum + " in all");
            }
            check(claim.usd() == 0 || usd <= cap * (1 + 1e-9), claim, "takes the bill to " + usd + ", of " + cap);
            check(claim.margin() == 0 || claim.usd() > 0, claim, "has a margin for nothing");
        } else if (event instanceof Event.Admit admit && admit.alreadyPaidUsd() != null) {
            check(!claimedUsdById.containsKey(admit.query().replaces()), admit.id(), "has a claimed query's credit");
        }
    }

    @Override
    public void answered(LeaderProcess leader, Request request, Answer answer, long askedAt) {
        if (!(request instanceof Request.ClaimAllowance asked)) {
            return;
        }
        String name = Bills.nameOf(asked.id(), asked.site());
        if (answer instanceof Answer.Allowed allowed) {
            Event.Claim logged = claims.get(name);
            // A link may have been free when an earlier claim was answered, which is then not logged.
            if (logged == null) {
                check(
                        allowed.grant().usd() == 0 && allowed.grant().margin() == 1,
                        asked,
                        "was granted, and not logged");
            } else if (allowed.grant().usd() > 0 || allowed.grant().margin() < 1) {
                check(
                        winners.computeIfAbsent(name, first -> asked.run()) == asked.run(),
                        asked,
                        "is the second winner");
                check(allowed.grant().margin() == logged.margin(), asked, "was told another margin than " + logged);
                check(resentUsd.getOrDefault(name, 0.0) >= leastUsdOf(asked) * (1 - 1e-9), asked, "was not billed");
            }
        } else if (answer instanceof Answer.NotAllowed refused
                && refused.held()
                && asked.resentBytes().isEmpty()) {
            check(
                    claims.containsKey(name) && !Long.valueOf(asked.run()).equals(winners.get(name)),
                    asked,
                    "was refused");
        }
    }

    /** By the lowest price that each link has had. */
    private double leastUsdOf(Request.ClaimAllowance asked) {
        return asked.resentBytes().entrySet().stream()
                .mapToDouble(
                        link -> link.getValue() * asked.scale() / 1e9 * leastUsdPerGb.getOrDefault(link.getKey(), 0.0))
                .sum();
    }

    private void notePrices(Estate estate) {
        if (priced.add(estate.charter().version())) {
            estate.charter()
                    .resources()
                    .forEach(name -> leastUsdPerGb.merge(
                            name, estate.resource(estate.resourceIndex(name)).usdPerGb(), Math::min));
        }
    }

    private void check(boolean holds, Object subject, String fault) {
        if (!holds) {
            throw new Violation(this, subject + " " + fault);
        }
    }
}
