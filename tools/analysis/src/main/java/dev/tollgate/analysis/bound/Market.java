package dev.tollgate.analysis.bound;

import dev.tollgate.analysis.bound.Shopper.Purchase;
import dev.tollgate.analysis.bound.Slots.Span;
import dev.tollgate.model.Estate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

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
    /** What each bid bought last. */
    private final AtomicReferenceArray<List<Purchase>> bought;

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
        bought = new AtomicReferenceArray<>(bids.length);
        IntStream.range(0, bids.length).forEach(bid -> bought.set(bid, List.of()));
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
            List<Purchase> pieces = shopper.cheapest(bids[bid], bid);
            gains[bid] = pieces.isEmpty() ? 0 : bids[bid].value() - Shopper.costOf(pieces);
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

    /** Replaces what the bid held. Most have one piece, and buy the same again. */
    private void buy(int bid, List<Purchase> pieces) {
        List<Purchase> before = bought.get(bid);
        if (before.size() != 1
                || pieces.size() != 1
                || before.get(0).start() != pieces.get(0).start()
                || !Arrays.equals(before.get(0).choices(), pieces.get(0).choices())) {
            before.forEach(piece -> hold(bids[bid], piece, -1));
            pieces.forEach(piece -> hold(bids[bid], piece, 1));
            bought.set(bid, pieces);
        }
    }

    private void hold(Bid bid, Purchase piece, int sign) {
        Span span = slots.span(piece.start(), piece.length());
        int next = 0;
        for (Bid.Work work : bid.works()) {
            int site = piece.choices()[next++];
            compute.hold(span, site, sign * work.millicores());
            if (work.outputKbps() > 0) {
                routes[bid.resultRoutes()].meter().hold(span, site, sign * work.outputKbps());
            }
            for (Bid.Read read : work.reads()) {
                routes[piece.choices()[next++]].meter().hold(span, site, sign * read.kbps());
            }
        }
    }

    private void overCapacity(double[] amounts, double[] shares) {
        for (int resource = 0; resource < amounts.length; resource++) {
            shares[resource] = amounts[resource] * inverseCapacities[resource];
        }
    }
}
