package dev.tollgate.simulation.faults;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** Runs many seeds side by side, and adds up what they did. The totals do not depend on the number of threads. */
public final class Campaign {
    private final Map<String, Long> counts = new TreeMap<>();
    private final SortedMap<Long, RuntimeException> failures = new TreeMap<>();
    private final Coverage coverage = new Coverage();
    private final LongConsumer progress;
    private long fingerprint;
    private long done;

    private Campaign(LongConsumer progress) {
        this.progress = progress;
    }

    /** After each seed, progress is told how many are done, by one thread at a time. */
    public static Campaign run(long firstSeed, long seeds, int threads, LongConsumer progress) {
        Campaign campaign = new Campaign(progress);
        AtomicLong started = new AtomicLong();
        Runnable worker = () -> {
            for (long index = started.getAndIncrement(); index < seeds; index = started.getAndIncrement()) {
                campaign.runSeed(firstSeed + index);
            }
        };
        ForkJoinPool pool = new ForkJoinPool(threads);
        try {
            IntStream.range(0, threads)
                    .mapToObj(thread -> pool.submit(worker))
                    .toList()
                    .forEach(task -> task.join());
        } finally {
            pool.shutdownNow();
        }
        return campaign;
    }

    public Map<String, Long> counts() {
        return counts;
    }

    /** By seed: a violation, or whatever the core threw. */
    public SortedMap<Long, RuntimeException> failures() {
        return failures;
    }

    /** The types of record and the situations that too few seeds met, with how many did. */
    public Map<String, Long> tooRare() {
        return coverage.tooRare();
    }

    public long fingerprint() {
        return fingerprint;
    }

    private void runSeed(long seed) {
        try {
            add(seed, new Simulation(seed).run(null));
        } catch (RuntimeException failure) {
            add(seed, failure);
        }
    }

    private synchronized void add(long seed, Simulation.Result result) {
        result.counts().forEach((kind, count) -> counts.merge(kind, count, Long::sum));
        // The first seeds keep the draws that they had before there were jobs, so they cannot meet everything.
        if (seed > Jobs.LAST_SEED_WITHOUT) {
            coverage.addSeed(result.counts().keySet());
        }
        fingerprint += result.fingerprint();
        progress.accept(++done);
    }

    private synchronized void add(long seed, RuntimeException failure) {
        failures.put(seed, failure);
        progress.accept(++done);
    }
}
