package dev.tollgate.pricing;

import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Pricing;
import dev.tollgate.placement.Verdict;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;

/** Two sites of 1,000 cores, each a cell. The first cell's prices decide at once, with no log or network. */
final class Market implements AvailableCapacity {
    private record Running(double endS, Query query, Placement placement) {}

    final Estate estate;
    final Pricing pricing;
    double nowS;

    private final Planner planner;
    private final long[] used;
    private final PriorityQueue<Running> running = new PriorityQueue<>(Comparator.comparingDouble(Running::endS));
    private final Random random = new Random(1);
    private int queries;

    Market(double usdPerGb) {
        Topology topology = new Topology(
                List.of(new Site("a", "west", 10, 100), new Site("b", "east", 10, 100)),
                List.of(new Link("a", "b", 10, usdPerGb, 20)));
        estate = new Estate(ClusterConfig.found(topology, CellLayout.of(topology, 2, 3)));
        pricing = LearnedPricing.policy().start(estate, 0);
        planner = pricing.newPlanner();
        used = new long[estate.resourceCount()];
    }

    Query query(double cores, double durationS) {
        return Query.of("q" + queries++, durationS, List.of(Input.of(List.of("a"), durationS * cores / 300, cores)));
    }

    /** Offers ten queries a second, of about twice the work that fits, and returns how many got in. */
    int overload(int seconds, double value) {
        int admitted = 0;
        for (int i = 0; i < 10 * seconds; i++) {
            pass(0.1);
            double size = Math.exp(random.nextGaussian() * 0.7);
            admitted += offer(query(15 * size, 10 * size).withValue(value)) ? 1 : 0;
        }
        return admitted;
    }

    boolean offer(Query query) {
        pricing.offered(query, query.value(), nowS);
        if (!(plan(query) instanceof Verdict.Place place)) {
            return false;
        }
        Placement placement = place.admission().placement();
        hold(placement, 1);
        pricing.admitted(query, placement, nowS);
        running.add(new Running(nowS + query.durationS(), query, placement));
        return true;
    }

    Verdict plan(Query query) {
        return planner.plan(query, query.value(), this);
    }

    void pass(double seconds) {
        nowS += seconds;
        while (!running.isEmpty() && running.element().endS() <= nowS) {
            Running ended = running.remove();
            hold(ended.placement(), -1);
            pricing.released(ended.query(), ended.placement(), ended.endS());
        }
        pricing.advance(this, nowS);
    }

    @Override
    public long capacity(int resource) {
        return estate.resource(resource).capacity();
    }

    @Override
    public long used(int resource) {
        return used[resource];
    }

    @Override
    public long free(int resource) {
        return capacity(resource) - used(resource);
    }

    @Override
    public boolean reachable(int resource) {
        return true;
    }

    private void hold(Placement placement, int sign) {
        for (var amounts :
                List.of(placement.reserved().millicores(), placement.reserved().kbps())) {
            amounts.forEach((name, amount) -> used[estate.resourceIndex(name)] += sign * amount);
        }
    }
}
