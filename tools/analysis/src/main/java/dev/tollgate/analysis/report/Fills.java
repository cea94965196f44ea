package dev.tollgate.analysis.report;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;

/** How much of each site and link is in use. Samples would miss what runs between them. */
final class Fills {
    private final Estate estate;
    private final Periods periods;
    private final double[][] means;

    Fills(Estate estate, Periods periods) {
        this.estate = estate;
        this.periods = periods;
        means = new double[estate.resourceCount()][periods.count()];
    }

    void add(Placement placement, int sign, double fromS, double untilS) {
        placement.reserved().millicores().forEach((site, amount) -> add(site, sign * amount, fromS, untilS));
        placement.reserved().kbps().forEach((link, amount) -> add(link, sign * amount, fromS, untilS));
    }

    /** By period, as shares of the capacity. */
    double[] meansOf(int resource) {
        return means[resource];
    }

    private void add(String name, long amount, double fromS, double untilS) {
        int resource = estate.resourceIndex(name);
        long capacity = Math.max(1, estate.resource(resource).capacity());
        for (int period = periods.indexOf(fromS); period <= periods.indexOf(untilS); period++) {
            means[resource][period] += periods.shareOf(period, fromS, untilS) * amount / capacity;
        }
    }
}
