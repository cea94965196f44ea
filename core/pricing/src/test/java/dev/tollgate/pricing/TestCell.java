package dev.tollgate.pricing;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Policy;
import dev.tollgate.placement.Pricing;
import dev.tollgate.placement.Verdict;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Stream;

/** One cell's prices and the estate that they fill, with decisions that take no time. */
final class TestCell implements AvailableCapacity {
    private record Running(double endS, Query query, Placement placement) {}

    final Estate estate;
    final Pricing pricing;
    double nowS;

    private final Planner planner;
    private final long[] used;
    private final Queue<Running> running = new PriorityQueue<>(Comparator.comparingDouble(Running::endS));

    TestCell(Estate estate, Policy policy, int cell) {
        this.estate = estate;
        pricing = policy.start(estate, cell);
        planner = pricing.newPlanner();
        used = new long[estate.resourceCount()];
    }

    Verdict quote(Query query) {
        return planner.plan(query, query.value(), this);
    }

    Verdict submit(Query query, double runsS) {
        Verdict verdict = quote(query);
        pricing.planned(query, query.value(), verdict, reservedBy(verdict), nowS);
        if (verdict instanceof Verdict.Place place) {
            Placement placement = place.admission().placement();
            reserve(placement, 1);
            pricing.admitted(query, placement, nowS);
            running.add(new Running(nowS + runsS, query, placement));
        } else {
            pricing.refused(query, query.value(), ((Verdict.Refuse) verdict).rejection(), nowS);
        }
        return verdict;
    }

    void pass(double seconds) {
        nowS += seconds;
        while (!running.isEmpty() && running.element().endS() <= nowS) {
            Running ended = running.remove();
            reserve(ended.placement(), -1);
            pricing.released(ended.query(), ended.placement(), ended.endS());
        }
        pricing.advance(this, nowS);
    }

    double price(String resource) {
        return pricing.price(estate.resourceIndex(resource), this);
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

    private void reserve(Placement placement, int sign) {
        placement.reserved().millicores().forEach((name, amount) -> used[estate.resourceIndex(name)] += sign * amount);
        placement.reserved().kbps().forEach((name, amount) -> used[estate.resourceIndex(name)] += sign * amount);
    }

    private int[] reservedBy(Verdict verdict) {
        if (!(verdict instanceof Verdict.Place place)) {
            return new int[0];
        }
        Placement.Reserved reserved = place.admission().placement().reserved();
        return Stream.of(reserved.millicores(), reserved.kbps(), reserved.thousandths())
                .flatMap(amounts -> amounts.keySet().stream())
                .mapToInt(estate::resourceIndex)
                .toArray();
    }
}
