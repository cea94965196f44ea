package dev.tollgate.replica;

import java.util.concurrent.atomic.AtomicLong;

/** How this replica's leaders have paced themselves. Any thread may read it. */
public final class LeaderPace {
    final AtomicLong lostOnTours = new AtomicLong();
    volatile long beatMicros;

    public long lostOnTours() {
        return lostOnTours.get();
    }

    public double beatS() {
        return beatMicros / 1e6;
    }
}
