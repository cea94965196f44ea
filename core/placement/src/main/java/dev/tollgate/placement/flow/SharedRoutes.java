package dev.tollgate.placement.flow;

import dev.tollgate.model.Estate;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The routes of one version of the estate, which all of a cell's planners share. They only say where to look: a plan goes by
 * its own prices and room, so routes that are out of date can cost time or money, but never give a wrong answer.
 *
 * <p>One thread reprices them, and any may plan by them. Until they are first priced, every plan searches the whole graph.
 */
public final class SharedRoutes {
    /** A smaller estate is hardly larger than a query's subgraph. */
    private static final int FEWEST_SITES = 48;

    // A tree costs about as much as a plan, so new ones are made only once enough plans have shared the old, or they
    // are old.
    private static final int PLANS_A_SITE = 2;
    private static final double OLDEST_S = 4;
    /** There is a tree toward each site, and only a few toward free cores, so the former are kept so many times as long. */
    private static final int SITE_TREES_LAST = 4;

    final FlowNetwork network;
    final RouteTrees byBill;
    final LeastTransfers leastTransfers;

    private volatile @Nullable PricedRoutes priced;
    private final Age sincePriced = new Age();
    private final Age ofSiteTrees = new Age();

    public SharedRoutes(Estate estate) {
        network = new FlowNetwork(estate);
        double[] bills = new double[network.budget];
        Arrays.setAll(bills, link -> network.usdPerGb[link] + 1e-12);
        byBill = RouteTrees.towardSites(network, bills);
        leastTransfers = new LeastTransfers(network);
    }

    public void countPlan() {
        sincePriced.plans++;
        ofSiteTrees.plans++;
    }

    /** Reprices them if that is due. The costs are those of a usual query that runs for so long. */
    public void advance(AvailableCapacity room, Supplier<Costs> costs, double durationS, double nowS) {
        if (network.sites >= FEWEST_SITES && sincePriced.restartIfOver(1, nowS)) {
            PricedRoutes earlier = ofSiteTrees.restartIfOver(SITE_TREES_LAST, nowS) ? null : priced;
            priced = new PricedRoutes(network, room, costs.get(), durationS, earlier);
        }
    }

    @Nullable
    PricedRoutes priced() {
        return priced;
    }

    private final class Age {
        private double startedAtS = Double.NEGATIVE_INFINITY;
        private long plans;

        boolean restartIfOver(int lives, double nowS) {
            boolean over =
                    plans >= (long) lives * PLANS_A_SITE * network.sites || nowS - startedAtS >= lives * OLDEST_S;
            if (over) {
                startedAtS = nowS;
                plans = 0;
            }
            return over;
        }
    }
}
