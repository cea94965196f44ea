package dev.tollgate.analysis.bound;

import java.util.List;

/** Equal stretches of time, in each of which a resource has one price. Time after the last one is free. */
record Slots(double startS, double lengthS, int count) {
    private static final int PER_MEDIAN_RUN = 4;
    private static final int PER_MEAN_WAIT = 2;
    /** Coarse slots hide more from queries that may pause, since they can share any slot. */
    private static final int PAUSING_FINER = 4;

    private static final int QUERIES_PER_SLOT = 8;
    private static final int ALWAYS_AFFORDABLE = 256;

    /** A stretch of time, by the slot of each end and how much of that slot lies before the end. */
    record Span(int first, double intoFirst, int last, double intoLast) {}

    /** Covers every moment at which a query may start or resume. Later, use can only fall, so there is nothing to price. */
    static Slots covering(List<Bid> bids, double askedS, int mostSlots) {
        double startS = bids.stream().mapToDouble(Bid::atS).min().orElse(0);
        double lastStartS = bids.stream().mapToDouble(Bid::lastChoiceS).max().orElse(0);
        double medianRunS = bids.stream()
                .mapToDouble(Bid::runsS)
                .sorted()
                .skip(bids.size() / 2)
                .findFirst()
                .orElse(0);
        double meanWaitS = bids.stream()
                .mapToDouble(bid -> bid.mayPause() ? bid.waitS() / PAUSING_FINER : bid.waitS())
                .average()
                .orElse(0);
        double spanS = lastStartS - startS;
        double wantedS = Math.max(
                Math.max(medianRunS / PER_MEDIAN_RUN, meanWaitS / PER_MEAN_WAIT),
                spanS / Math.max(ALWAYS_AFFORDABLE, bids.size() / QUERIES_PER_SLOT));
        double lengthS = Math.max(askedS > 0 ? askedS : wantedS, Math.max(1e-3, spanS / Math.max(1, mostSlots)));
        return new Slots(startS, lengthS, (int) ((lastStartS - startS) / lengthS) + 2);
    }

    /** A time of the trace, counted in slots. */
    double position(double atS) {
        return (atS - startS) / lengthS;
    }

    Span span(double start, double length) {
        double from = Math.min(start, count);
        double to = Math.min(start + length, count);
        int first = Math.min((int) from, count - 1);
        int last = Math.min((int) to, count - 1);
        return new Span(first, from - first, last, to - last);
    }
}
