package dev.tollgate.pricing;

import dev.tollgate.model.Estate;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * How much more of each resource some classes of queries need at their peak than they have reserved now, in all cells
 * together. The classes are ordered, and every figure is of a class together with all before it.
 */
final class Peaks {
    /** Of a resource's capacity. Smaller steps between classes are not reported. */
    private static final double LEAST_STEP = 0.01;

    /** A report goes to every cell twice a second, so a longer one is made again with larger steps. */
    static final int MOST_STEPS = 500;

    /** Less than this is dropped, which keeps the arithmetic clear of subnormal numbers. */
    private static final double NEGLIGIBLE_VALUE = 1e-30;

    // A report is a list of steps, each with these figures.
    private static final int RESOURCE = 0;
    private static final int CLASS = 1;
    private static final int WANTED = 2;
    private static final int VALUE_PER_S = 3;
    private static final int PER_STEP = 4;

    /** What one running query needs of a resource in order to end in time, and what it has reserved. */
    record Use(Demand demand, int inClass, long needed, long reserved) {
        void count(int sign) {
            demand.needed[inClass] += sign * needed;
            demand.reserved[inClass] += sign * reserved;
        }
    }

    /** This cell's queries at one resource. */
    private static final class Demand {
        // Of each class alone.
        final long[] needed;
        final long[] reserved;
        final double[] newValue;

        final double[] mean;
        final double[] variance;
        final double[] valuePerS;

        Demand(int classes) {
            needed = new long[classes];
            reserved = new long[classes];
            newValue = new double[classes];
            mean = new double[classes];
            variance = new double[classes];
            valuePerS = new double[classes];
        }
    }

    /** All cells' figures for one resource, by class. */
    private record Sums(double[] squares, double[] valuePerS) {}

    private static final Sums NONE = new Sums(new double[0], new double[0]);

    private final Tuning tuning;
    private final int classes;
    private final Map<Integer, Demand> byResource = new TreeMap<>();
    /** The same, for the look-ups of each admission. */
    private @Nullable Demand[] byIndex = {};

    private Sums[] sums = {};
    private double observedS;

    Peaks(Tuning tuning, int classes) {
        this.tuning = tuning;
        this.classes = classes;
    }

    /** In millicores or kbit/s, and 0 for a negative class. Changes nothing, so planners may call it side by side. */
    double wanted(int upToClass, int resource) {
        return has(upToClass, resource) ? Math.sqrt(sums[resource].squares[upToClass]) : 0;
    }

    /** The value that those classes bring to the resource each second. */
    double valuePerS(int upToClass, int resource) {
        return has(upToClass, resource) ? sums[resource].valuePerS[upToClass] : 0;
    }

    /** The caller counts the use in when the query starts, and out when it ends. */
    Use use(int resource, int inClass, long needed, long reserved, double value) {
        Demand demand = demandAt(resource);
        demand.newValue[inClass] += value;
        return new Use(demand, inClass, needed, reserved);
    }

    /** Takes the present demand as that of the last {@code elapsedS}. */
    void observe(double elapsedS) {
        if (elapsedS <= 0) {
            return;
        }
        observedS = observedS * StrictMath.exp(-elapsedS / tuning.protectionMemoryS()) + elapsedS;
        double weight = elapsedS / observedS;
        for (Demand demand : byResource.values()) {
            double needed = 0;
            double value = 0;
            for (int at = 0; at < classes; at++) {
                needed += (double) demand.needed[at];
                double off = needed - demand.mean[at];
                demand.mean[at] = Math.abs(off) < 1 ? needed : demand.mean[at] + weight * off;
                demand.variance[at] = Math.floor((1 - weight) * (demand.variance[at] + weight * off * off));
                value += demand.newValue[at];
                demand.newValue[at] = 0;
                double perS = (1 - weight) * demand.valuePerS[at] + value / observedS;
                demand.valuePerS[at] = perS < NEGLIGIBLE_VALUE ? 0 : perS;
            }
        }
    }

    /** This cell's part. A step holds from its class until the resource's next step. */
    double[] report(Estate estate) {
        double[] steps = report(estate, LEAST_STEP);
        for (double least = 2 * LEAST_STEP; steps.length > MOST_STEPS * PER_STEP; least *= 2) {
            steps = report(estate, least);
        }
        return steps;
    }

    private double[] report(Estate estate, double leastShare) {
        DoubleStream.Builder steps = DoubleStream.builder();
        byResource.forEach((resource, demand) -> {
            double leastStep =
                    1 + leastShare * Math.max(1, estate.resource(resource).capacity());
            double reserved = 0;
            double last = 0;
            for (int at = 0; at < classes; at++) {
                reserved += (double) demand.reserved[at];
                double peak = demand.mean[at] + tuning.protectionDeviations() * Math.sqrt(demand.variance[at]);
                double wanted = Math.rint(Math.max(0, peak - reserved));
                if (Math.abs(wanted - last) >= leastStep) {
                    steps.add(resource).add(at).add(wanted).add(demand.valuePerS[at]);
                    last = wanted;
                }
            }
        });
        return steps.build().toArray();
    }

    /** Adds up every cell's report. Their bursts are taken to be independent, so it is the squares that add up. */
    void sum(Collection<double[]> reports, int resourceCount) {
        Sums[] all = new Sums[resourceCount];
        Arrays.fill(all, NONE);
        for (double[] steps : reports) {
            if (isSound(steps, resourceCount)) {
                for (int step = 0; step < steps.length; step += PER_STEP) {
                    int resource = (int) steps[step + RESOURCE];
                    if (all[resource].squares.length == 0) {
                        all[resource] = new Sums(new double[classes], new double[classes]);
                    }
                    for (int at = (int) steps[step + CLASS]; at < endOf(steps, step); at++) {
                        all[resource].squares[at] += steps[step + WANTED] * steps[step + WANTED];
                        all[resource].valuePerS[at] += steps[step + VALUE_PER_S];
                    }
                }
            }
        }
        sums = all;
    }

    /** Starts from an earlier leader's report, which fades as that leader's own memory would have. */
    void recall(double[] steps, double ageS, int resourceCount) {
        if (steps.length > 0 && isSound(steps, resourceCount)) {
            observedS = tuning.protectionMemoryS() * StrictMath.exp(-ageS / tuning.protectionMemoryS());
            for (int step = 0; step < steps.length; step += PER_STEP) {
                Demand demand = demandAt((int) steps[step + RESOURCE]);
                double deviation = steps[step + WANTED] / tuning.protectionDeviations();
                for (int at = (int) steps[step + CLASS]; at < endOf(steps, step); at++) {
                    demand.variance[at] = deviation * deviation;
                    demand.valuePerS[at] = steps[step + VALUE_PER_S];
                }
            }
        }
    }

    private boolean has(int upToClass, int resource) {
        return upToClass >= 0 && resource < sums.length && sums[resource].squares.length > 0;
    }

    private Demand demandAt(int resource) {
        if (resource >= byIndex.length) {
            byIndex = Arrays.copyOf(byIndex, 2 * resource + 1);
        }
        Demand demand = byIndex[resource];
        if (demand == null) {
            demand = new Demand(classes);
            byIndex[resource] = demand;
            byResource.put(resource, demand);
        }
        return demand;
    }

    private int endOf(double[] steps, int step) {
        int next = step + PER_STEP;
        return next < steps.length && steps[next + RESOURCE] == steps[step + RESOURCE]
                ? (int) steps[next + CLASS]
                : classes;
    }

    private boolean isSound(double[] steps, int resourceCount) {
        boolean sound = steps.length % PER_STEP == 0;
        for (int step = 0; sound && step < steps.length; step += PER_STEP) {
            sound = steps[step + RESOURCE] < resourceCount && steps[step + CLASS] < classes;
        }
        return sound;
    }
}
