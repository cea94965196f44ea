package dev.tollgate.pricing;

import java.util.List;

/** A cell's latest queries, as samples of those to come. Those of bursts may be of another kind, and are kept apart. */
final class RecentQueries {
    /** Most of the work is in a few queries, so it takes many to show it. */
    private static final int USUAL_SIZE = 2048;

    private static final int CROWD_SIZE = 512;
    /** Until bursts have brought this many, they are taken to be like the usual ones. */
    private static final int LEAST_CROWD = 64;

    private final Sample usual = new Sample(USUAL_SIZE);
    private final Sample crowd = new Sample(CROWD_SIZE);

    void add(Ask ask, boolean inBurst) {
        if (ask.cores() > 0) {
            (inBurst ? crowd : usual).add(ask);
        }
    }

    /** The usual ones that would pay this rent. */
    List<Ask> paying(double rentPerCoreS) {
        return usual.asks().stream()
                .filter(ask -> ask.surplusPerCore(rentPerCoreS) > 0)
                .toList();
    }

    /** In core-seconds, of all the usual ones. */
    double usualWork() {
        return usual.asks().stream().mapToDouble(Ask::work).sum();
    }

    /** What the queries of a burst will bid for the cores at its end. A short one pays only a part of the toll. */
    Bids bids(Burst burst, double rentPerCoreS) {
        List<Ask> asks = crowd.asks().size() < LEAST_CROWD ? usual.asks() : crowd.asks();
        Bids bids = new Bids();
        for (Ask ask : asks) {
            double exposure = Math.min(1, ask.durationS() / burst.lengthS());
            bids.add(
                    ask.surplusPerCore(rentPerCoreS) / exposure,
                    ask.cores() * exposure * burst.queries() / asks.size());
        }
        return bids;
    }

    /** The same with the usual queries that will come before the burst and outlast it. */
    Bids bidsAhead(Burst burst, double usualPerS, double rentPerCoreS) {
        Bids bids = bids(burst, rentPerCoreS);
        for (Ask ask : usual.asks()) {
            double present = usualPerS * (ask.durationS() - burst.lengthS());
            bids.add(
                    ask.surplusPerCore(rentPerCoreS),
                    ask.cores() * present / usual.asks().size());
        }
        return bids;
    }

    /** The share of the cores now in use that will still be after this long. */
    double stillHeldAfter(double seconds, double rentPerCoreS) {
        double later = 0;
        double now = 0;
        for (Ask ask : paying(rentPerCoreS)) {
            later += ask.cores() * Math.max(0, ask.durationS() - seconds);
            now += ask.work();
        }
        return now > 0 ? later / now : 1;
    }
}
