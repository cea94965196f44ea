package dev.tollgate.placement.flow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a flow fit that overflows in a few places, by moving whatever uses those, one piece at a time. A resource gets a
 * higher toll each time that it is still overflowing, so the pieces that have another way are the ones to leave. For
 * hundreds of inputs this takes far fewer steps than the simplex method. It proves nothing, and need not find the cheapest.
 */
final class Rerouting {
    /** Tolls are in penalties for a unit of overflow. */
    private static final double TOLL_STEP = 0.05;

    private static final double TOLL_GROWTH = 1.1;
    private static final double HIGHEST_TOLL = 1000;

    /** If moving whole pieces has not been enough by then, those that can be split are. */
    private static final int ROUNDS_BEFORE_HALVING = 40;

    private static final double LEAST_SHARE = 0.125;

    /** What moves as one: a whole task, or one part of a splittable input. */
    private record Piece(int task, List<Flow.Part> parts) {}

    private final FlowDemand demand;
    private final ResourceCosts market;
    private final FlowRouter router;
    private final Effort effort;
    private final double[] tolls;
    private final List<Piece> pieces = new ArrayList<>();

    /** The market and the router must be freshly opened. */
    Rerouting(FlowNetwork network, FlowDemand demand, ResourceCosts market, FlowRouter router, Effort effort) {
        this.demand = demand;
        this.market = market;
        this.router = router;
        this.effort = effort;
        tolls = new double[network.budget + 1];
    }

    /** Null if the steps run out first. */
    @Nullable
    Flow repair(Flow overflowing) {
        takeApart(overflowing);
        pieces.forEach(piece -> load(piece, 1));
        for (int round = 0; !market.fits(); round++) {
            raiseTolls();
            router.refreshResultTree();
            for (int index = 0; index < pieces.size(); index++) {
                if (effort.isSpent()) {
                    return null;
                }
                if (overflows(pieces.get(index))) {
                    if (round >= ROUNDS_BEFORE_HALVING) {
                        halve(index);
                    }
                    load(pieces.get(index), -1);
                    pieces.set(index, moved(pieces.get(index)));
                    load(pieces.get(index), 1);
                }
            }
        }
        return putTogether();
    }

    private void takeApart(Flow flow) {
        int[] taskOf = new int[demand.commodities.length];
        for (int task = 0; task < demand.tasks.length; task++) {
            for (Commodity member : demand.tasks[task].members()) {
                taskOf[member.input()] = task;
            }
            if (task < demand.wholeTasks) {
                pieces.add(new Piece(task, new ArrayList<>()));
            }
        }
        for (Flow.Part part : flow.parts()) {
            int task = taskOf[part.column().input];
            if (task < demand.wholeTasks) {
                pieces.get(task).parts().add(part);
            } else {
                pieces.add(new Piece(task, List.of(part)));
            }
        }
    }

    private Flow putTogether() {
        int[] sites = new int[demand.wholeTasks];
        Arrays.setAll(sites, task -> pieces.get(task).parts().get(0).column().site);
        List<Flow.Part> parts = new ArrayList<>();
        pieces.forEach(piece -> parts.addAll(piece.parts()));
        return new Flow(parts, sites, market.totalCost(), true);
    }

    private void halve(int index) {
        Piece piece = pieces.get(index);
        Flow.Part part = piece.parts().get(0);
        if (piece.task() >= demand.wholeTasks && part.share() >= 2 * LEAST_SHARE) {
            Piece half = new Piece(piece.task(), List.of(new Flow.Part(part.column(), part.share() / 2)));
            pieces.set(index, half);
            pieces.add(half);
        }
    }

    private Piece moved(Piece piece) {
        FlowTask task = demand.tasks[piece.task()];
        double share = task.whole() ? 1 : piece.parts().get(0).share();
        market.forgetRoutes();
        int site = router.cheapestSite(task.times(share), true, Double.POSITIVE_INFINITY);
        return site == FlowRouter.NOWHERE
                ? piece
                : new Piece(
                        piece.task(),
                        Arrays.stream(task.members())
                                .map(member -> new Flow.Part(router.column(demand, member, site), share))
                                .toList());
    }

    private boolean overflows(Piece piece) {
        for (Flow.Part part : piece.parts()) {
            effort.spend(part.column().resources.length);
            for (int resource : part.column().resources) {
                if (ResourceCosts.overflows(market.curve(resource))) {
                    return true;
                }
            }
        }
        return false;
    }

    private void load(Piece piece, int sign) {
        for (Flow.Part part : piece.parts()) {
            Column column = part.column();
            for (int entry = 0; entry < column.resources.length; entry++) {
                Curve curve = market.curve(column.resources[entry]);
                market.noteLoaded(curve);
                curve.load += sign * part.share() * column.amounts[entry];
                reprice(curve);
            }
        }
    }

    private void raiseTolls() {
        for (Curve curve : market.loaded()) {
            if (ResourceCosts.overflows(curve)) {
                tolls[curve.resource] = Math.min(HIGHEST_TOLL, TOLL_STEP + TOLL_GROWTH * tolls[curve.resource]);
                reprice(curve);
            }
        }
        effort.spend(market.loaded().size());
    }

    private void reprice(Curve curve) {
        market.setPrice(curve, curve.slope(0) + market.penalty() * tolls[curve.resource]);
    }
}
