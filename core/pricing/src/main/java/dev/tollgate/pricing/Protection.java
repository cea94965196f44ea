package dev.tollgate.pricing;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.DoubleStream;

/**
 * The cores that a floor should leave free for the bursts of queries that are worth far more for each core-second.
 *
 * <p>A floor is never taken back. So cheap batch that fills a site with floors shuts out the dashboards that come a second
 * later, though it could as well have run on spare. As an airline protects seats for higher fares, each class of queries
 * is priced as if the denser classes were at their peak. See journal/protection.md.
 */
final class Protection {
    /** Each has twice the core-seconds for a unit of value of the one before. */
    static final int CLASSES = 40;

    private static final int LOWEST_EXPONENT = -9;

    /** A query on spare alone is taken to need the speed that ends this many times its plan in time. */
    private static final double USUAL_OVERRUN = 1.5;

    /** Of a site's cores. Smaller steps between classes are not reported. */
    private static final double LEAST_STEP = 0.01;

    private static final int PER_STEP = 3;
    private static final double[] NONE = {};

    /** What one running query needs at a site in order to end in time, and what it has reserved. */
    private record Use(Demand site, int densityClass, long needed, long reserved) {
        void count(int sign) {
            site.needed[densityClass] += sign * needed;
            site.reserved[densityClass] += sign * reserved;
        }
    }

    /** This cell's queries at one site. The means and variances are of a class together with all before it. */
    private static final class Demand {
        final long[] needed = new long[CLASSES];
        final long[] reserved = new long[CLASSES];
        final double[] mean = new double[CLASSES];
        final double[] variance = new double[CLASSES];
    }

    private final Tuning tuning;
    private final Map<Integer, Demand> byResource = new TreeMap<>();
    private final Map<String, Use[]> running = new HashMap<>();
    /** The sums of all cells' squares, by resource and then by class. Links have none. */
    private double[][] kept = {};

    private double observedS;

    Protection(Tuning tuning) {
        this.tuning = tuning;
    }

    static int classOf(double coreSeconds, double value) {
        int exponent = Math.getExponent(coreSeconds / Math.max(UsualValue.LEAST, value));
        return Math.max(0, Math.min(CLASSES - 1, exponent - LOWEST_EXPONENT));
    }

    /** The millicores that count as taken for a query of that class. Changes nothing, so planners may call it side by side. */
    double keptFrom(int densityClass, int resource) {
        int denser = densityClass - tuning.protectionClasses();
        return denser < 0 || resource >= kept.length || kept[resource].length == 0
                ? 0
                : Math.sqrt(kept[resource][denser]);
    }

    void started(Query query, Placement placement, int densityClass, Estate estate) {
        Placement.Deadline deadline = placement.deadline();
        double speed = placement.floor() > 0 || deadline == null
                ? placement.floor()
                : Math.min(1, USUAL_OVERRUN * query.durationS() / deadline.finishWithinS());
        Use[] uses = placement.needs(query).millicores().entrySet().stream()
                .map(need -> new Use(
                        demandAt(estate.resourceIndex(need.getKey())),
                        densityClass,
                        (long) (speed * need.getValue()),
                        (long) (placement.floor() * need.getValue())))
                .toArray(Use[]::new);
        if (running.putIfAbsent(query.id(), uses) == null) {
            count(uses, 1);
        }
    }

    void ended(String id) {
        Use[] uses = running.isEmpty() ? null : running.remove(id);
        if (uses != null) {
            count(uses, -1);
        }
    }

    /** Takes the present demand as that of the last {@code elapsedS}. */
    void observe(double elapsedS) {
        observedS = observedS * StrictMath.exp(-elapsedS / tuning.protectionMemoryS()) + elapsedS;
        double weight = elapsedS > 0 ? elapsedS / observedS : 0;
        for (Demand site : byResource.values()) {
            double sum = 0;
            for (int at = 0; at < CLASSES; at++) {
                sum += (double) site.needed[at];
                double off = sum - site.mean[at];
                site.mean[at] = Math.abs(off) < 1 ? sum : site.mean[at] + weight * off;
                site.variance[at] = Math.floor((1 - weight) * (site.variance[at] + weight * off * off));
            }
        }
    }

    /** What this cell wants kept: a resource, a class and the millicores from that class on, for each step. */
    double[] report(Estate estate) {
        DoubleStream.Builder steps = DoubleStream.builder();
        byResource.forEach((resource, site) -> {
            double leastStep = 1 + LEAST_STEP * estate.resource(resource).capacity();
            double reserved = 0;
            double last = 0;
            for (int at = 0; at < CLASSES; at++) {
                reserved += (double) site.reserved[at];
                double peak = site.mean[at] + tuning.protectionDeviations() * Math.sqrt(site.variance[at]);
                double wanted = Math.rint(Math.max(0, peak - reserved));
                if (Math.abs(wanted - last) >= leastStep) {
                    steps.add(resource).add(at).add(wanted);
                    last = wanted;
                }
            }
        });
        return steps.build().toArray();
    }

    /** Sets what is kept from every cell's report. Their bursts are taken to be independent, so the squares add up. */
    void keep(Collection<double[]> reports, int resourceCount) {
        double[][] squares = new double[resourceCount][];
        Arrays.fill(squares, NONE);
        for (double[] steps : reports) {
            if (steps.length > 0 && isSound(steps, resourceCount)) {
                for (int step = 0; step < steps.length; step += PER_STEP) {
                    int site = (int) steps[step];
                    squares[site] = squares[site].length == 0 ? new double[CLASSES] : squares[site];
                    for (int at = (int) steps[step + 1]; at < endOf(steps, step); at++) {
                        squares[site][at] += steps[step + 2] * steps[step + 2];
                    }
                }
            }
        }

        kept = squares;
    }

    /** Starts from an earlier leader's report, which fades as that leader's own memory would have. */
    void recall(double[] steps, double ageS, int resourceCount) {
        if (steps.length > 0 && isSound(steps, resourceCount)) {
            observedS = tuning.protectionMemoryS() * StrictMath.exp(-ageS / tuning.protectionMemoryS());
            for (int step = 0; step < steps.length; step += PER_STEP) {
                double deviation = steps[step + 2] / tuning.protectionDeviations();
                for (int at = (int) steps[step + 1]; at < endOf(steps, step); at++) {
                    demandAt((int) steps[step]).variance[at] = deviation * deviation;
                }
            }
        }
    }

    private Demand demandAt(int resource) {
        return byResource.computeIfAbsent(resource, unused -> new Demand());
    }

    private static void count(Use[] uses, int sign) {
        for (Use use : uses) {
            use.count(sign);
        }
    }

    private static int endOf(double[] steps, int step) {
        int next = step + PER_STEP;
        return next < steps.length && steps[next] == steps[step] ? (int) steps[next + 1] : CLASSES;
    }

    private static boolean isSound(double[] steps, int resourceCount) {
        boolean sound = steps.length % PER_STEP == 0;
        for (int step = 0; sound && step < steps.length; step += PER_STEP) {
            sound = steps[step] < resourceCount && steps[step + 1] < CLASSES;
        }
        return sound;
    }
}
