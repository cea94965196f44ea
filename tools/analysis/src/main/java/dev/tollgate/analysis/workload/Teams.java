package dev.tollgate.analysis.workload;

import java.util.Arrays;

/** Twenty tenants, of which a few send most of the queries. Each misjudges durations in a way of its own. */
final class Teams {
    static final int COUNT = 20;
    private static final double[] SHARES = Dice.zipf(COUNT, 1.5);
    private static final double NOISE = 0.3;

    private final Shape.Tenants tenants;
    private final Dice dice;
    private final double[] biases = new double[COUNT];
    private double rebiasAtS;

    Teams(Shape.Tenants tenants, Dice dice) {
        this.tenants = tenants;
        this.dice = dice;
    }

    int pick() {
        return dice.weighted(SHARES);
    }

    double value() {
        return tenants.usualValue() * dice.logNormal(tenants.valueSpread());
    }

    /** The real running time of one query, over its planned one. Its mean over all queries is 1. */
    double overrun(int team, double nowS) {
        if (nowS >= rebiasAtS) {
            drawBiases();
            rebiasAtS = nowS + tenants.rebiasS();
        }
        return biases[team] * dice.logNormal(NOISE) * StrictMath.exp(-NOISE * NOISE / 2);
    }

    private void drawBiases() {
        Arrays.setAll(biases, team -> dice.logNormal(tenants.biasSpread()));
        double mean = 0;
        for (int team = 0; team < COUNT; team++) {
            mean += biases[team] * (SHARES[team] - (team == 0 ? 0 : SHARES[team - 1])) / SHARES[COUNT - 1];
        }
        for (int team = 0; team < COUNT; team++) {
            biases[team] /= mean;
        }
    }
}
