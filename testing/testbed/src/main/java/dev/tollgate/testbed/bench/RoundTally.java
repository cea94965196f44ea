package dev.tollgate.testbed.bench;

import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Counts the answers that come in the timed part of a closed loop, from any thread. */
final class RoundTally {
    final long fromUs;
    final long toUs;
    final LongAdder decided = new LongAdder();
    final LongAdder admitted = new LongAdder();
    final LongAdder failed = new LongAdder();
    final Histogram waitsUs = new ConcurrentHistogram(3);

    RoundTally(long fromUs, long toUs) {
        this.fromUs = fromUs;
        this.toUs = toUs;
    }

    void submitted(long sentUs, long answeredUs, int queries, int decisions, int admissions) {
        // A cold cluster may shed queries, which is no fault.
        if (answeredUs >= fromUs && answeredUs < toUs) {
            failed.add(queries - decisions);
            decided.add(decisions);
            admitted.add(admissions);
            waitsUs.recordValueWithCount(answeredUs - sentUs, queries);
        }
    }
}
