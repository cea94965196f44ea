package dev.tollgate.planner.prices;

import java.util.ArrayList;
import java.util.List;

/** A cell's latest queries, as a sample of those to come. */
final class RecentQueries {
    private static final int SIZE = 512;

    private final List<Ask> asks = new ArrayList<>();
    private long seen;

    void add(Ask ask) {
        if (ask.cores() > 0) {
            int slot = (int) (seen++ % SIZE);
            if (slot == asks.size()) {
                asks.add(ask);
            } else {
                asks.set(slot, ask);
            }
        }
    }

    /** Those that would pay this rent. */
    List<Ask> paying(double rentPerCoreS) {
        return asks.stream().filter(ask -> ask.surplusPerCore(rentPerCoreS) > 0).toList();
    }

    /**
     * What such queries will bid for the cores at the end of a stretch of time.
     *
     * @param perS the rate of arrivals in the stretch
     * @param earlierPerS the rate before it, or 0 if those queries have been decided
     */
    Bids bids(double stretchS, double perS, double earlierPerS, double rentPerCoreS) {
        Bids bids = new Bids();
        for (Ask ask : asks) {
            double insideS = Math.min(ask.durationS(), stretchS);
            double present = perS * insideS + earlierPerS * (ask.durationS() - insideS);
            bids.add(ask.surplusPerCore(rentPerCoreS) * stretchS / insideS, ask.cores() * present / asks.size());
        }
        return bids;
    }

    /** The share of the cores now in use that will still be after this long. */
    double stillHeldAfter(double seconds, double rentPerCoreS) {
        double later = 0;
        double now = 0;
        for (Ask ask : paying(rentPerCoreS)) {
            later += ask.cores() * Math.max(0, ask.durationS() - seconds);
            now += ask.cores() * ask.durationS();
        }
        return now > 0 ? later / now : 1;
    }
}
