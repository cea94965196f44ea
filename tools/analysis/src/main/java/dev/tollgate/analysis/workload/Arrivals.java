package dev.tollgate.analysis.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A Poisson stream whose rate jumps while a burst lasts. */
final class Arrivals {
    private final List<BurstSeries> series;
    private final double perS;
    private final Dice dice;
    private double nowS;

    Arrivals(List<BurstSeries> series, double perS, Dice dice) {
        this.series = series;
        this.perS = perS;
        this.dice = dice;
    }

    double nextS() {
        while (true) {
            double changeS = Double.POSITIVE_INFINITY;
            for (BurstSeries one : series) {
                changeS = Math.min(changeS, one.nextChangeS(nowS));
            }
            nowS = Math.min(changeS, nowS + dice.exponential() / (perS * factor()));
            if (nowS < changeS) {
                return nowS;
            }
        }
    }

    /** Who sent the last arrival, if it belongs to a burst that has one sender. */
    BurstSeries.@Nullable Sender sender() {
        double others = factor();
        for (BurstSeries one : series) {
            BurstSeries.Sender sender = one.sender();
            if (sender != null && one.factor(nowS) > 0) {
                if (dice.chance(one.factor(nowS) / others)) {
                    return sender;
                }
                others -= one.factor(nowS);
            }
        }
        return null;
    }

    private double factor() {
        double factor = 1;
        for (BurstSeries one : series) {
            factor += one.factor(nowS);
        }
        return factor;
    }
}
