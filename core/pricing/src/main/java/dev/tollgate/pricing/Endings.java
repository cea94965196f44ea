package dev.tollgate.pricing;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How much of each resource this cell's running queries will give back soon, above what is usual. A site that is full of
 * work about to end is a better place for a long query than one equally full of work that has just begun.
 */
final class Endings {
    /** In memories. Each figure is a mean over the time from now to its horizon. */
    static final double[] HORIZONS = {0.25, 1, 4};

    /** Smaller holdings average out. Leaving them out bounds the work, however many queries run. */
    private static final double LEAST_SHARE = 0.002;
    /** A query that is overdue is taken to need this share of its time yet. */
    private static final double LEAST_REST = 0.2;

    private record Holding(double endS, double durationS, int[] resources, double[] shares) {}

    private final Map<String, Holding> holdings = new LinkedHashMap<>();
    private double[] usual = new double[0];
    private double[] unusual = new double[0];

    /** The place of a resource's figure for a horizon. */
    static int slot(int resource, int horizon) {
        return resource * HORIZONS.length + horizon;
    }

    void started(String id, Placement placement, Estate estate, double durationS, double nowS) {
        Placement.Reserved reserved = placement.reserved();
        int count = reserved.millicores().size() + reserved.kbps().size();
        Holding holding = new Holding(nowS + durationS, durationS, new int[count], new double[count]);
        int sites = note(reserved.millicores(), estate, holding, 0);
        if (note(reserved.kbps(), estate, holding, sites) > 0) {
            holdings.put(id, holding);
        }
    }

    void ended(String id) {
        holdings.remove(id);
    }

    /** @param step by how much what is usual follows the present */
    void recount(int resources, double memoryS, double step, double nowS) {
        double[] ending = new double[slot(resources, 0)];
        for (Holding holding : holdings.values()) {
            double restS = Math.max(holding.endS() - nowS, LEAST_REST * holding.durationS());
            for (int horizon = 0; horizon < HORIZONS.length; horizon++) {
                double absent = Math.max(0, 1 - restS / (HORIZONS[horizon] * memoryS));
                for (int i = 0; i < holding.shares().length && holding.shares()[i] > 0; i++) {
                    ending[slot(holding.resources()[i], horizon)] += absent * holding.shares()[i];
                }
            }
        }
        usual = Arrays.copyOf(usual, ending.length);
        for (int slot = 0; slot < ending.length; slot++) {
            usual[slot] += step * (ending[slot] - usual[slot]);
            ending[slot] -= usual[slot];
        }
        unusual = ending;
    }

    /** By {@link #slot}, as shares of the resources. */
    double[] unusual() {
        return unusual;
    }

    private static int note(Map<String, Long> amounts, Estate estate, Holding holding, int from) {
        int next = from;
        for (Map.Entry<String, Long> amount : amounts.entrySet()) {
            int resource = estate.resourceIndex(amount.getKey());
            long capacity = estate.resource(resource).capacity();
            if (capacity > 0 && amount.getValue() >= LEAST_SHARE * capacity) {
                holding.resources()[next] = resource;
                holding.shares()[next++] = (double) amount.getValue() / capacity;
            }
        }
        return next;
    }
}
