package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a query does not fit by a cut: a few sites whose free cores, and whose links to all the other sites, are too
 * little for it wherever it runs. The simplex method finds the same by trying every other route in the estate first.
 *
 * <p>A cut starts where the nearest miss overflows, and grows by the widest link that leaves it. That is only a guess at
 * where to look. The proof is the sum in {@link #rulesOut}, which holds for any set of sites.
 */
final class Bottlenecks {
    private static final int MOST_SITES = 32;
    private static final int MOST_STARTS = 3;
    /** A cut must be short by more than the solver would let a flow overflow. */
    private static final double MARGIN = 1 + 1e-6;

    private final FlowNetwork network;
    private final ResourceCosts market;
    private final FlowTotals tally;
    private final Scope inside;
    /** Sites are ordered by the widest link that joins them to the inside. */
    private final Frontier widest;

    private @Nullable Flow examined;
    private boolean proved;

    private double freeOut;
    private double freeIn;
    private double freeMillicores;
    private double[] millicoresByTask = {};

    Bottlenecks(FlowNetwork network, ResourceCosts market, FlowTotals tally) {
        this.tally = tally;
        this.network = network;
        this.market = market;
        inside = new Scope(network.sites);
        widest = new Frontier(network.sites);
    }

    /** For another demand or another room. */
    void forget() {
        examined = null;
        proved = false;
    }

    boolean haveProof() {
        return proved;
    }

    /** The market must be open for that room. */
    boolean proveTooTight(FlowDemand demand, AvailableCapacity room, Flow miss) {
        if (!proved && !miss.equals(examined)) {
            examined = miss;
            proved = findCut(demand, room, miss);
        }
        return proved;
    }

    private boolean findCut(FlowDemand demand, AvailableCapacity room, Flow miss) {
        tally.of(miss.parts());
        int starts = 0;
        for (int resource : tally.resources()) {
            if (!Curve.overflows(tally.amount(resource), (double) room.free(resource))) {
                continue;
            }
            if (network.isLink(resource) && grow(demand, room, new int[] {network.to[resource]}, false)) {
                return true;
            }
            if (grow(demand, room, copiesBehind(resource, demand, miss), true)) {
                return true;
            }
            if (++starts == MOST_STARTS) {
                break;
            }
        }
        return false;
    }

    /** Those of the input that puts the most on the resource. */
    private static int[] copiesBehind(int resource, FlowDemand demand, Flow miss) {
        int input = 0;
        double most = 0;
        for (Flow.Part part : miss.parts()) {
            Column column = part.column();
            for (int entry = 0; entry < column.resources.length; entry++) {
                if (column.resources[entry] == resource && part.share() * column.amounts[entry] > most) {
                    most = part.share() * column.amounts[entry];
                    input = column.input;
                }
            }
        }
        return demand.commodities[input].copies();
    }

    private boolean grow(FlowDemand demand, AvailableCapacity room, int[] start, boolean outward) {
        inside.clear();
        widest.clear();
        freeOut = 0;
        freeIn = 0;
        freeMillicores = 0;
        millicoresByTask = new double[demand.tasks.length];
        for (int site : start) {
            widest.offer(site, Double.NEGATIVE_INFINITY, Frontier.END);
        }
        for (int site; inside.size() < MOST_SITES && (site = widest.settleNext()) != Frontier.END; ) {
            takeIn(site, demand, room, outward);
            if (rulesOut(demand)) {
                return true;
            }
        }
        return false;
    }

    /** The sums are of whole numbers, and so are exact. */
    private void takeIn(int site, FlowDemand demand, AvailableCapacity room, boolean outward) {
        inside.add(site);
        for (int link : network.linksFrom[site]) {
            double free = free(link, room);
            if (inside.has(network.to[link])) {
                freeIn -= free;
            } else {
                freeOut += free;
                if (outward) {
                    widest.offer(network.to[link], -free, link);
                }
            }
        }
        for (int link : network.linksInto[site]) {
            double free = free(link, room);
            if (inside.has(network.from[link])) {
                freeOut -= free;
            } else {
                freeIn += free;
                if (!outward) {
                    widest.offer(network.from[link], -free, link);
                }
            }
        }
        if (market.takesWork(site)) {
            double free = (double) room.free(network.compute[site]);
            freeMillicores += free;
            for (int index = 0; index < demand.tasks.length; index++) {
                FlowTask task = demand.tasks[index];
                double most = task.mayRunAt(site) ? mostMillicores(task, site, generous(free), room) : 0;
                millicoresByTask[index] += !task.whole() || task.millicores() <= most ? most : 0;
            }
        }
    }

    /** The task's cores at the site go with their share of its named resources. */
    private double mostMillicores(FlowTask task, int site, double free, AvailableCapacity room) {
        double[] named = task.named();
        for (int kind = 0; kind < named.length; kind++) {
            if (named[kind] > 0) {
                free = Math.min(
                        free,
                        task.millicores() * generous((double) room.free(network.named[site][kind])) / named[kind]);
            }
        }
        return free;
    }

    private double free(int link, AvailableCapacity room) {
        return market.isUsable(link) ? (double) room.free(link) : 0;
    }

    /** Some share of each task runs inside. Its own needs bound that share, and all tasks together need their least. */
    private boolean rulesOut(FlowDemand demand) {
        boolean resultInside = demand.resultSite >= 0 && inside.has(demand.resultSite);
        double leastOut = 0;
        double leastIn = 0;
        double leastMillicores = 0;
        for (int index = 0; index < demand.tasks.length; index++) {
            FlowTask task = demand.tasks[index];
            double outIfInside = resultInside ? 0 : task.outputKbps();
            double inIfOutside = resultInside ? task.outputKbps() : 0;
            double inIfInside = 0;
            double outIfOutside = 0;
            for (Commodity member : task.members()) {
                int copiesInside = copiesInside(member);
                inIfInside += copiesInside == 0 ? member.kbps() : 0;
                outIfOutside += copiesInside == member.copies().length ? member.kbps() : 0;
            }
            double most = Math.min(
                    mostShare(0, task.millicores(), millicoresByTask[index]),
                    Math.min(
                            mostShare(outIfOutside, outIfInside, generous(freeOut)),
                            mostShare(inIfOutside, inIfInside, generous(freeIn))));
            double least = 1
                    - Math.min(
                            mostShare(outIfInside, outIfOutside, generous(freeOut)),
                            mostShare(inIfInside, inIfOutside, generous(freeIn)));
            if (task.whole()) {
                most = Math.floor(most);
                least = Math.ceil(least);
            }
            if (least > most) {
                return true;
            }
            leastOut += leastOf(outIfOutside, outIfInside, least, most);
            leastIn += leastOf(inIfOutside, inIfInside, least, most);
            leastMillicores += least * task.millicores();
        }
        return leastOut > generous(freeOut) || leastIn > generous(freeIn) || leastMillicores > generous(freeMillicores);
    }

    private int copiesInside(Commodity commodity) {
        int count = 0;
        for (int copy : commodity.copies()) {
            count += inside.has(copy) ? 1 : 0;
        }
        return count;
    }

    /** A need goes in a straight line from a share of 0 to one of 1. No larger share than this keeps it within the limit. */
    private static double mostShare(double atNone, double atAll, double limit) {
        return atAll <= limit ? 1 : atNone >= limit ? 0 : (limit - atNone) / (atAll - atNone);
    }

    private static double leastOf(double atNone, double atAll, double leastShare, double mostShare) {
        return atNone + (atAll - atNone) * (atAll > atNone ? leastShare : mostShare);
    }

    private static double generous(double free) {
        return free * MARGIN + 1e-3;
    }
}
