package dev.tollgate.analysis.bound;

import dev.tollgate.analysis.bound.Shopper.Purchase;
import dev.tollgate.model.Estate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The trace with prices in place of capacities: each query buys its cheapest placement if that is worth its value. */
final class Market {
    private static final int BIDS_PER_TASK = 2048;

    /**
     * What a set of prices brings about.
     *
     * @param mostValue the price of the whole estate plus every buyer's gain. No schedule that fits admits more.
     * @param fills demand over capacity, by slot and resource
     */
    record Outcome(double mostValue, double[][] fills) {}

    private final Estate estate;
    private final Slots slots;
    private final Bid[] bids;
    private final Meter compute;
    private final Routes[] routes;

    Market(Estate estate, Slots slots, Bid[] bids, List<Routes.Key> keys) {
        this.estate = estate;
        this.slots = slots;
        this.bids = bids;
        compute = new Meter(slots.count(), estate.siteCount());
        routes =
                keys.stream().map(key -> new Routes(estate, key, slots.count())).toArray(Routes[]::new);
    }

    /** Prices are by slot and resource, for all of the resource. The outcome does not depend on the number of threads. */
    Outcome at(double[][] prices) {
        post(prices);
        Purchase[] purchases = shop();
        double mostValue = Arrays.stream(prices).flatMapToDouble(Arrays::stream).sum();
        for (int bid = 0; bid < bids.length; bid++) {
            if (purchases[bid] != null) {
                mostValue += bids[bid].value() - purchases[bid].cost();
                hold(bids[bid], purchases[bid]);
            }
        }
        compute.sumDemand();
        Arrays.stream(routes).parallel().forEach(each -> each.meter().sumDemand());
        return new Outcome(
                mostValue,
                IntStream.range(0, slots.count())
                        .parallel()
                        .mapToObj(this::fills)
                        .toArray(double[][]::new));
    }

    private void post(double[][] prices) {
        double[][] unitPrices = Arrays.stream(prices).map(this::overCapacity).toArray(double[][]::new);
        double[] sitePrices = new double[estate.siteCount()];
        for (int slot = 0; slot < slots.count(); slot++) {
            for (int site = 0; site < sitePrices.length; site++) {
                sitePrices[site] = unitPrices[slot][estate.compute(site)];
            }
            compute.setPrices(slot, sitePrices);
        }
        compute.clearDemand();
        Arrays.stream(routes).parallel().forEach(each -> {
            each.price(unitPrices);
            each.meter().clearDemand();
        });
    }

    private Purchase[] shop() {
        Purchase[] purchases = new Purchase[bids.length];
        IntStream.rangeClosed(0, bids.length / BIDS_PER_TASK).parallel().forEach(task -> {
            Shopper shopper = new Shopper(slots, compute, routes, estate.siteCount());
            int end = Math.min(bids.length, (task + 1) * BIDS_PER_TASK);
            for (int bid = task * BIDS_PER_TASK; bid < end; bid++) {
                purchases[bid] = shopper.cheapest(bids[bid]);
            }
        });
        return purchases;
    }

    private void hold(Bid bid, Purchase purchase) {
        int next = 0;
        for (Bid.Work work : bid.works()) {
            int site = purchase.choices()[next++];
            compute.hold(purchase.span(), site, work.millicores());
            if (work.outputKbps() > 0) {
                routes[bid.resultRoutes()].meter().hold(purchase.span(), site, work.outputKbps());
            }
            for (Bid.Read read : work.reads()) {
                routes[purchase.choices()[next++]].meter().hold(purchase.span(), site, read.kbps());
            }
        }
    }

    private double[] fills(int slot) {
        double[] loads = new double[estate.resourceCount()];
        for (int site = 0; site < estate.siteCount(); site++) {
            loads[estate.compute(site)] = compute.demand(slot)[site];
        }
        for (Routes each : routes) {
            each.load(slot, loads);
        }
        return overCapacity(loads);
    }

    private double[] overCapacity(double[] amounts) {
        double[] shares = new double[amounts.length];
        for (int resource = 0; resource < amounts.length; resource++) {
            long capacity = estate.resource(resource).capacity();
            shares[resource] = capacity == 0 ? 0 : amounts[resource] / capacity;
        }
        return shares;
    }
}
