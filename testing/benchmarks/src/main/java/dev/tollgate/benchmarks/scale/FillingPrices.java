package dev.tollgate.benchmarks.scale;

import static dev.tollgate.benchmarks.scale.StandInSettings.STARTED;

import dev.tollgate.admission.Tracer.Phase;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Pricing;
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.Policies;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The default prices, with a stopwatch around the solver. While the estate is filled, the copies of a query share one
 * plan, and the prices learn what they would have from the traffic that those stand for.
 */
final class FillingPrices implements Pricing {
    /** The prices remember 12 s of traffic, and a query that is running has been for about 26. */
    private static final double REMEMBERED = 0.55;

    private final Pricing real;
    private final Estate estate;
    private final StandInCell cell;
    private final SplittableRandom dice;
    private final IdentityHashMap<List<Input>, Verdict> sharedPlans = new IdentityHashMap<>();

    FillingPrices(Estate estate, int index, StandInCell cell) {
        this.estate = estate;
        this.cell = cell;
        real = Policies.named(Policies.DEFAULT).start(estate, index);
        dice = new SplittableRandom(index);
    }

    private boolean isFilling() {
        return cell.agenda.now < STARTED;
    }

    @Override
    public Planner newPlanner() {
        Planner planner = real.newPlanner();
        return new Planner() {
            @Override
            public Verdict plan(Query query, double value, AvailableCapacity room) {
                return planAtSpeed(query, 1, value, room);
            }

            @Override
            public Verdict planAtSpeed(Query query, double speed, double value, AvailableCapacity room) {
                if (!isFilling() || value >= Query.MAX_VALUE) {
                    return timed(() -> planner.planAtSpeed(query, speed, value, room));
                }
                double worth = Math.min(Query.MAX_VALUE, value * cell.clients.merged());
                Verdict verdict = shared(query, worth, room);
                if (verdict == null) {
                    verdict = timed(() -> planner.planAtSpeed(query, speed, worth, room));
                    sharedPlans.put(query.inputs(), verdict);
                }
                return verdict;
            }

            @Override
            public @Nullable Costs prices(Query query, AvailableCapacity room) {
                return planner.prices(query, room);
            }
        };
    }

    private Verdict timed(Supplier<Verdict> planning) {
        cell.clock.spent(Phase.BOOKING);
        Verdict verdict = planning.get();
        cell.clock.spent(Phase.PLANNING);
        cell.tally.count("plans", 1);
        return verdict;
    }

    private @Nullable Verdict shared(Query query, double worth, AvailableCapacity room) {
        Verdict known = sharedPlans.get(query.inputs());
        if (known instanceof Verdict.Refuse refuse) {
            Decision.Rejection why = refuse.rejection();
            return new Verdict.Refuse(
                    new Decision.Rejection(query.id(), why.reason(), false, why.valueNeeded(), why.blockedBy(), ""));
        }
        if (known instanceof Verdict.Place place) {
            Placement placement = place.admission().placement();
            if (fits(placement.reserved().millicores(), room)
                    && fits(placement.reserved().kbps(), room)) {
                return new Verdict.Place(new Decision.Admission(
                        query.id(), placement, place.admission().cost(), worth));
            }
        }
        return null;
    }

    private boolean fits(Map<String, Long> amounts, AvailableCapacity room) {
        return amounts.entrySet().stream()
                .allMatch(one -> one.getValue() <= room.free(estate.resourceIndex(one.getKey())));
    }

    @Override
    public void planned(Query query, double value, Verdict verdict, int[] claimed, double nowS) {
        if (!isFilling()) {
            real.planned(query, value, verdict, claimed, nowS);
        } else if (verdict instanceof Verdict.Place place) {
            double merged = cell.clients.merged();
            Decision.Admission all = place.admission();
            Verdict part =
                    new Verdict.Place(new Decision.Admission(all.id(), all.placement(), all.cost() / merged, value));
            for (int times = (int) Math.ceil(REMEMBERED * merged - dice.nextDouble()); times > 0; times--) {
                real.planned(query, value, part, claimed, nowS);
            }
        }
    }

    @Override
    public void refused(Query query, double value, Decision.Rejection rejection, double nowS) {
        real.refused(query, isFilling() ? value * cell.clients.merged() : value, rejection, nowS);
    }

    @Override
    public void admitted(Query query, Placement placement, double nowS) {
        if (!isFilling()) {
            real.admitted(query, placement, nowS);
        }
    }

    @Override
    public double expectedS(Query query) {
        return real.expectedS(query);
    }

    @Override
    public double shortestS(Query query) {
        return real.shortestS(query);
    }

    @Override
    public double longestS(Query query) {
        return real.longestS(query);
    }

    @Override
    public void reported(String id, double fullSpeedS) {
        real.reported(id, fullSpeedS);
    }

    @Override
    public void cutShort(String id) {
        real.cutShort(id);
    }

    @Override
    public double usdPerValue() {
        return real.usdPerValue();
    }

    @Override
    public void inherited(Query query, Placement placement) {
        real.inherited(query, placement);
    }

    @Override
    public boolean hasSeenDeadlines() {
        return real.hasSeenDeadlines();
    }

    @Override
    public void released(Query query, Placement placement, double nowS) {
        real.released(query, placement, nowS);
    }

    @Override
    public void advance(AvailableCapacity room, double nowS) {
        real.advance(room, nowS);
    }

    @Override
    public double[] newsFor(int other) {
        return real.newsFor(other);
    }

    @Override
    public void hear(int other, double[] news, double nowS) {
        real.hear(other, news, nowS);
    }

    @Override
    public double[] notes() {
        return real.notes();
    }

    @Override
    public void recall(double[] notes, double ageS) {
        real.recall(notes, ageS);
    }

    @Override
    public void amend(Estate later) {
        real.amend(later);
    }

    @Override
    public double price(int resource, AvailableCapacity room) {
        return real.price(resource, room);
    }
}
