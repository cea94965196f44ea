package dev.tollgate.analysis.workload;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** The random draws that workloads are made of. */
final class Dice {
    private final SplittableRandom random;

    Dice(long seed) {
        this(new SplittableRandom(seed));
    }

    private Dice(SplittableRandom random) {
        this.random = random;
    }

    /** Dice whose draws do not disturb these. */
    Dice split() {
        return new Dice(random.split());
    }

    double uniform() {
        return random.nextDouble();
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    double gaussian() {
        return random.nextGaussian();
    }

    double exponential() {
        return random.nextExponential();
    }

    /** With a median of 1. */
    double logNormal(double sigma) {
        return StrictMath.exp(sigma * gaussian());
    }

    <T> T oneOf(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    /** An index, drawn by the weights of which these are the running sums. */
    int weighted(double[] runningSums) {
        int found = Arrays.binarySearch(runningSums, uniform() * runningSums[runningSums.length - 1]);
        return Math.min(runningSums.length - 1, found >= 0 ? found : -found - 1);
    }

    static double[] runningSums(double... weights) {
        double[] sums = weights.clone();
        for (int i = 1; i < sums.length; i++) {
            sums[i] += sums[i - 1];
        }
        return sums;
    }

    /** The running sums of a Zipf law. */
    static double[] zipf(int count, double exponent) {
        double[] weights = new double[count];
        Arrays.setAll(weights, rank -> StrictMath.pow(rank + 1, -exponent));
        return runningSums(weights);
    }
}
