package dev.tollgate.analysis.bound;

import dev.tollgate.analysis.bound.Shopper.Purchase;
import dev.tollgate.analysis.bound.Slots.Span;
import dev.tollgate.model.Estate;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The trace with prices in place of capacities: each query buys its cheapest placement if that is worth its value. Prices
 * are by slot and resource, for all of the resource. Nothing here depends on the number of threads.
 */
final class Market {
    private static final int BIDS_PER_TASK = 2048;
    /** The routes are split into this many groups, so that their loads can be summed side by side. */
    private static final int ROUTE_GROUPS = 4;

    private final Estate estate;
    private final Slots slots;
    private final Bid[] bids;
    private final Meter compute;
    private final Routes[] routes;
    /** By bid: when what it last bought starts, or NaN if it bought nothing. */
    private final double[] starts;
    /** The choices of those purchases end to end, which is kinder to the cache than an object for each. */
    private final int[] choices;

    private final int[] firstChoices;
    private final double[] inverseCapacities;
    private final double[][] unitPrices;
    /** By group of routes, slot and resource. */
    private final double[][][] loads;

    Market(Estate estate, Slots slots, Bid[] bids, List<Routes.Key> keys) {
        this.estate = estate;
        this.slots = slots;
        this.bids = bids;
        compute = new Meter(slots.count(), estate.siteCount());
        routes = keys.parallelStream()
                .map(key -> new Routes(estate, key, slots.count()))
                .toArray(Routes[]::new);
        starts = new double[bids.length];
        Arrays.fill(starts, Double.NaN);
        firstChoices = new int[bids.length + 1];
        for (int bid = 0; bid < bids.length; bid++) {
            firstChoices[bid + 1] = firstChoices[bid] + bids[bid].choices();
        }
        choices = new int[firstChoices[bids.length]];
        inverseCapacities = IntStream.range(0, estate.resourceCount())
                .mapToLong(resource -> estate.resource(resource).capacity())
                .mapToDouble(capacity -> capacity == 0 ? 0 : 1.0 / capacity)
                .toArray();
        unitPrices = new double[slots.count()][estate.resourceCount()];
        loads = new double[ROUTE_GROUPS][slots.count()][estate.resourceCount()];
    }

    /** The price of the whole estate plus every buyer's gain: no schedule admits more. */
    double mostValue(double[][] prices) {
        post(prices);
        double[] gains = new double[bids.length];
        forEachBid(0, (shopper, bid) -> {
            Purchase purchase = shopper.cheapest(bids[bid], bid);
            gains[bid] = purchase == null ? 0 : bids[bid].value() - purchase.cost();
        });
        return Arrays.stream(prices).flatMapToDouble(Arrays::stream).sum()
                + Arrays.stream(gains).sum();
    }

    /** Has every bid buy what seems cheapest to it. That shows where the demand is heading, and proves nothing. */
    void trade(double[][] prices, double blur) {
        post(prices);
        forEachBid(blur, (shopper, bid) -> buy(bid, shopper.cheapest(bids[bid], bid)));
    }

    /** Demand over capacity, by slot and resource, going by what each bid bought last. The next call overwrites it. */
    double[][] fills() {
        IntStream.range(0, ROUTE_GROUPS).parallel().forEach(group -> {
            Arrays.stream(loads[group]).forEach(row -> Arrays.fill(row, 0));
            for (int index = group; index < routes.length; index += ROUTE_GROUPS) {
                routes[index].load(loads[group]);
            }
        });
        double[][] fills = loads[0];
        double[] cores = new double[estate.siteCount()];
        for (int slot = 0; slot < fills.length; slot++) {
            compute.stepDemand(slot, cores);
            for (int site = 0; site < cores.length; site++) {
                fills[slot][estate.compute(site)] = cores[site];
            }
            for (int group = 1; group < ROUTE_GROUPS; group++) {
                for (int resource = 0; resource < inverseCapacities.length; resource++) {
                    fills[slot][resource] += loads[group][slot][resource];
                }
            }
            overCapacity(fills[slot], fills[slot]);
        }
        return fills;
    }

    private void post(double[][] prices) {
        double[] sitePrices = new double[estate.siteCount()];
        for (int slot = 0; slot < slots.count(); slot++) {
            overCapacity(prices[slot], unitPrices[slot]);
            for (int site = 0; site < sitePrices.length; site++) {
                sitePrices[site] = unitPrices[slot][estate.compute(site)];
            }
            compute.setPrices(slot, sitePrices);
        }
        Arrays.stream(routes).parallel().forEach(each -> each.price(unitPrices));
    }

    private void forEachBid(double blur, ObjIntConsumer<Shopper> action) {
        IntStream.rangeClosed(0, bids.length / BIDS_PER_TASK).parallel().forEach(task -> {
            Shopper shopper = new Shopper(slots, compute, routes, estate.siteCount(), blur);
            for (int bid = task * BIDS_PER_TASK; bid < Math.min(bids.length, (task + 1) * BIDS_PER_TASK); bid++) {
                action.accept(shopper, bid);
            }
        });
    }

    /** Replaces what the bid held. A work that stays as it was is left alone. */
    private void buy(int bid, @Nullable Purchase purchase) {
        double length = bids[bid].runsS() / slots.lengthS();
        Span before = Double.isNaN(starts[bid]) ? null : slots.span(starts[bid], length);
        boolean sameStart = purchase != null && purchase.start() == starts[bid];
        int next = 0;
        for (Bid.Work work : bids[bid].works()) {
            int at = firstChoices[bid] + next;
            int count = 1 + work.reads().length;
            if (purchase == null
                    || !sameStart
                    || !Arrays.equals(choices, at, at + count, purchase.choices(), next, next + count)) {
                if (before != null) {
                    hold(bids[bid], work, before, at, -1);
                }
                if (purchase != null) {
                    System.arraycopy(purchase.choices(), next, choices, at, count);
                    hold(bids[bid], work, slots.span(purchase.start(), length), at, 1);
                }
            }
            next += count;
        }
        starts[bid] = purchase == null ? Double.NaN : purchase.start();
    }

    private void hold(Bid bid, Bid.Work work, Span span, int at, int sign) {
        int site = choices[at];
        compute.hold(span, site, sign * work.millicores());
        if (work.outputKbps() > 0) {
            routes[bid.resultRoutes()].meter().hold(span, site, sign * work.outputKbps());
        }
        for (Bid.Read read : work.reads()) {
            routes[choices[++at]].meter().hold(span, site, sign * read.kbps());
        }
    }

    private void overCapacity(double[] amounts, double[] shares) {
        for (int resource = 0; resource < amounts.length; resource++) {
            shares[resource] = amounts[resource] * inverseCapacities[resource];
        }
    }
}
