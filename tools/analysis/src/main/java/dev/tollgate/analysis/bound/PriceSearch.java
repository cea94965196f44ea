package dev.tollgate.analysis.bound;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Site;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Raises each price while its demand is above capacity, and lowers it otherwise. Steps multiply, so prices find their
 * own scale. Each is divided by that price's recent swings, because the cheapest site draws a whole region at once.
 *
 * <p>Those swings hide whether the whole region is too cheap. They cancel in a sum, so each price also moves with the
 * excess demand of its region, and of the estate.
 */
final class PriceSearch {
    private static final double FIRST_STEP = 0.6;
    private static final double LAST_STEP = 0.012;
    /** The weight of the latest round in the running means. */
    private static final double LATEST = 0.4;
    /** At first the whole estate costs this share of the offered value. */
    private static final double FIRST_SHARE = 0.02;
    /** A price of zero moves as if it were this share of its slot's mean. */
    private static final double FOOTING = 0.3;
    /** Buyers misjudge costs by about as much as a step changes them, so that they do not all switch together. */
    private static final double BLUR_PER_STEP = 1.5;

    private static final double MOST_BLUR = 0.5;
    private static final double TINY = 0.01;

    /** By resource: 1 and up for a site's region, or 0, which stands for the whole estate. */
    private final int[] groups;

    private final double[][] prices;
    private final double[][] meanExcess;
    private final double[][] meanSquare;
    private final double[][] meanGroupSquare;
    private final double firstPrice;
    private final int rounds;
    private int round;

    PriceSearch(Estate estate, int slots, double offeredValue, int rounds) {
        this.rounds = rounds;
        List<String> regions =
                estate.topology().sites().stream().map(Site::region).distinct().toList();
        groups = new int[estate.resourceCount()];
        for (int site = 0; site < estate.siteCount(); site++) {
            groups[estate.compute(site)] = 1 + regions.indexOf(estate.site(site).region());
        }
        prices = new double[slots][groups.length];
        meanExcess = new double[slots][groups.length];
        meanSquare = new double[slots][groups.length];
        meanGroupSquare = new double[slots][1 + regions.size()];
        firstPrice = FIRST_SHARE * offeredValue / slots / groups.length;
        for (double[] row : prices) {
            Arrays.fill(row, firstPrice);
        }
    }

    /** By slot and resource. None is negative. */
    double[][] prices() {
        return prices;
    }

    double blur() {
        return Math.min(MOST_BLUR, BLUR_PER_STEP * stepSize());
    }

    void step(double[][] fills) {
        double step = stepSize();
        round++;
        IntStream.range(0, prices.length).parallel().forEach(slot -> step(slot, fills[slot], step));
    }

    private double stepSize() {
        return FIRST_STEP * StrictMath.pow(LAST_STEP / FIRST_STEP, (double) round / rounds);
    }

    private void step(int slot, double[] fills, double step) {
        double[] row = prices[slot];
        double[] groupMoves = groupMoves(slot, fills);
        double footing = FOOTING * (Arrays.stream(row).average().orElse(0) + TINY * firstPrice);
        for (int resource = 0; resource < row.length; resource++) {
            double excess = fills[resource] - 1;
            meanExcess[slot][resource] += LATEST * (excess - meanExcess[slot][resource]);
            double swing = swing(meanSquare[slot], resource, excess);
            double move = meanExcess[slot][resource] / swing;
            if (row[resource] > 0) {
                move += groupMoves[0] + (groups[resource] > 0 ? groupMoves[groups[resource]] : 0);
            }
            if (move > 0 || row[resource] > 0) {
                row[resource] = Math.max(0, (row[resource] + footing) * StrictMath.exp(step * move) - footing);
            }
        }
    }

    /** By group: its excess demand, weighted by the prices, over its recent swings. */
    private double[] groupMoves(int slot, double[] fills) {
        double[] moves = new double[meanGroupSquare[slot].length];
        double[] weights = new double[moves.length];
        for (int resource = 0; resource < fills.length; resource++) {
            double price = prices[slot][resource];
            moves[0] += price * (fills[resource] - 1);
            weights[0] += price;
            if (groups[resource] > 0) {
                moves[groups[resource]] += price * (fills[resource] - 1);
                weights[groups[resource]] += price;
            }
        }
        for (int group = 0; group < moves.length; group++) {
            double excess = weights[group] == 0 ? 0 : moves[group] / weights[group];
            moves[group] = excess / swing(meanGroupSquare[slot], group, excess);
        }
        return moves;
    }

    /** Adds an excess to a running mean square, and returns its root. */
    private double swing(double[] meanSquares, int index, double excess) {
        meanSquares[index] += Math.max(LATEST, 1.0 / round) * (excess * excess - meanSquares[index]);
        return Math.sqrt(meanSquares[index]) + TINY;
    }
}
