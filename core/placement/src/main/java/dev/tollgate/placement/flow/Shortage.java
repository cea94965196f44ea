package dev.tollgate.placement.flow;

import dev.tollgate.placement.AvailableCapacity;

/** Sums that prove, with no search, that a query does not fit. A full estate refuses most queries on one of them. */
final class Shortage {
    /** In millicores or kbit/s. Less than this may be a rounding error. */
    private static final double LEAST = 0.1;

    private Shortage() {}

    static boolean isProved(FlowNetwork network, FlowDemand demand, AvailableCapacity room) {
        long all = 0;
        long most = 0;
        for (int compute : network.compute) {
            long free = room.free(compute);
            all += free;
            most = Math.max(most, free);
        }
        if (exceeds(demand.totalMillicores, (double) all)) {
            return true;
        }
        for (FlowTask task : demand.tasks) {
            if (task.whole() && exceeds(task.millicores(), (double) most)) {
                return true;
            }
            for (Commodity member : task.members()) {
                if (isPennedIn(network, task, member, room)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether the links out of its copies' sites cannot carry what those sites have no cores for. */
    private static boolean isPennedIn(FlowNetwork network, FlowTask task, Commodity input, AvailableCapacity room) {
        double staying = 0;
        double waysOut = 0;
        for (int copy : input.copies()) {
            double free = (double) room.free(network.compute[copy]);
            if (!exceeds(task.millicores(), free)) {
                return false;
            }
            staying += task.whole() ? 0 : free / task.millicores();
            for (int link : network.linksFrom[copy]) {
                waysOut += (double) room.free(link);
            }
        }
        return exceeds(input.kbps(), staying * input.kbps() + waysOut);
    }

    private static boolean exceeds(double needed, double free) {
        return needed > free * (1 + 1e-7) + LEAST;
    }
}
