package dev.tollgate.placement.flow;

/**
 * The cost above which a flow would be refused, so that a search may end once it has proved that none is cheaper.
 *
 * <p>The prices of any solved flow give such a proof: no flow saves more than each task would by moving to its cheapest site
 * and routes while those prices stood still. The further a flow is above the ceiling, the less far each task must look.
 */
final class Ceiling {
    static final double NONE = Double.POSITIVE_INFINITY;

    /** A task that pays less than this share of what must be saved is taken to save it all, which needs no search. */
    private static final double NEGLIGIBLE = 0.5;

    private Ceiling() {}

    /** Whether no flow can cost that much less than the one that the basis has just optimized. */
    static boolean cannotSave(double saving, FlowDemand demand, Basis basis, FlowRouter router) {
        router.refreshResultTree();
        double[] paid = new double[demand.tasks.length];
        double unchecked = 0;
        for (int task = 0; task < paid.length; task++) {
            for (Commodity member : demand.tasks[task].members()) {
                paid[task] += basis.priceOf(member.input());
            }
            unchecked += paid[task];
        }
        double left = saving;
        for (int count = 0; count < paid.length && left > 0 && unchecked >= left; count++) {
            int task = placeOfLeast(paid);
            double bound = paid[task] <= NEGLIGIBLE * left ? 0 : paid[task] * (1 - 0.999 * left / unchecked);
            left -= paid[task] - (bound <= 0 ? 0 : router.leastPrice(demand.tasks[task], bound));
            unchecked -= paid[task];
            paid[task] = Double.POSITIVE_INFINITY;
        }
        return left > 0;
    }

    private static int placeOfLeast(double[] numbers) {
        int least = 0;
        for (int place = 1; place < numbers.length; place++) {
            least = numbers[place] < numbers[least] ? place : least;
        }
        return least;
    }
}
