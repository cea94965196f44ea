package dev.tollgate.analysis.bound;

import java.util.Arrays;

/**
 * Raises each price while its demand is above capacity, and lowers it otherwise. Steps multiply, so prices find their
 * own scale. Each is divided by that price's recent swings, because the cheapest site draws a whole region at once.
 */
final class PriceSearch {
    private static final double FIRST_STEP = 1;
    private static final double LAST_STEP = 0.02;
    /** The weight of the latest round in the running means. */
    private static final double LATEST = 0.15;
    /** At first the whole estate costs this share of the offered value. */
    private static final double FIRST_SHARE = 0.02;
    /** A price of zero moves as if it were this share of its slot's mean. */
    private static final double FOOTING = 0.1;

    private static final double TINY = 0.01;

    private final double[][] prices;
    private final double[][] meanExcess;
    private final double[][] meanSquare;
    private final double firstPrice;
    private final int rounds;
    private int round;

    PriceSearch(int slots, int resources, double offeredValue, int rounds) {
        this.rounds = rounds;
        prices = new double[slots][resources];
        meanExcess = new double[slots][resources];
        meanSquare = new double[slots][resources];
        firstPrice = FIRST_SHARE * offeredValue / slots / resources;
        for (double[] row : prices) {
            Arrays.fill(row, firstPrice);
        }
    }

    /** By slot and resource. None is negative. */
    double[][] prices() {
        return prices;
    }

    void step(double[][] fills) {
        double step = FIRST_STEP * Math.pow(LAST_STEP / FIRST_STEP, (double) round / rounds);
        round++;
        for (int slot = 0; slot < prices.length; slot++) {
            step(slot, fills[slot], step);
        }
    }

    private void step(int slot, double[] fills, double step) {
        double[] row = prices[slot];
        double footing = FOOTING * (Arrays.stream(row).average().orElse(0) + TINY * firstPrice);
        for (int resource = 0; resource < row.length; resource++) {
            double excess = fills[resource] - 1;
            meanExcess[slot][resource] += LATEST * (excess - meanExcess[slot][resource]);
            meanSquare[slot][resource] +=
                    Math.max(LATEST, 1.0 / round) * (excess * excess - meanSquare[slot][resource]);
            double move = step * meanExcess[slot][resource] / (Math.sqrt(meanSquare[slot][resource]) + TINY);
            row[resource] = Math.max(0, (row[resource] + footing) * Math.exp(move) - footing);
        }
    }
}
