package dev.tollgate.transport;

import java.util.Arrays;

/** The median of the last few samples, which one long hiccup does not move. Any thread may call it. */
public final class RecentMedian {
    private final long[] samples;
    private int next;
    private boolean stale;
    private long median;

    /** It begins as if every sample had been 0. */
    public RecentMedian(int count) {
        samples = new long[count];
    }

    public synchronized void add(long sample) {
        samples[next] = sample;
        next = (next + 1) % samples.length;
        stale = true;
    }

    /** Makes every sample so far this one. */
    synchronized void fill(long sample) {
        Arrays.fill(samples, sample);
        stale = true;
    }

    public synchronized long get() {
        if (stale) {
            long[] sorted = samples.clone();
            Arrays.sort(sorted);
            median = sorted[sorted.length / 2];
            stale = false;
        }
        return median;
    }
}
