package dev.tollgate.analysis.workload;

import org.jspecify.annotations.Nullable;

/** Draws the bursts of one kind, one after another. */
final class BurstSeries {
    /** @param region counted round the estate's regions */
    record Sender(int team, int region) {}

    private static final int MOST_REGIONS = 1000;

    private final Shape.Bursts bursts;
    private final Dice dice;
    private double dueS;
    private double startS;
    private double endS;
    private double factor;
    private @Nullable Sender sender;

    BurstSeries(Shape.Bursts bursts, Dice dice) {
        this.bursts = bursts;
        this.dice = dice;
        dueS = bursts.firstS();
        drawNext();
    }

    /** When a burst next starts or ends. Time must not go back. */
    double nextChangeS(double nowS) {
        while (nowS >= endS) {
            drawNext();
        }
        return nowS >= startS ? endS : startS;
    }

    /** What it adds to the rate of arrivals, as a multiple of the usual. */
    double factor(double nowS) {
        return nowS >= startS ? factor : 0;
    }

    @Nullable
    Sender sender() {
        return sender;
    }

    private void drawNext() {
        Shape.Chance chance = bursts.chance();
        startS = Math.max(endS, dueS + chance.lateS() * dice.uniform());
        dueS += bursts.everyS() * (chance.unscheduled() ? dice.exponential() : 1);
        double lastsS = bursts.lastsS() * dice.logNormal(chance.spread());
        endS = startS + lastsS;
        factor = bursts.worthS() * dice.logNormal(chance.spread()) / lastsS;
        sender = chance.oneSender() ? new Sender(dice.below(Teams.COUNT), dice.below(MOST_REGIONS)) : null;
    }
}
