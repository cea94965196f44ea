package dev.tollgate.server.usage;

import java.time.Duration;

/**
 * What the index trades against what. journal/usage.md has the measurements.
 *
 * @param blockEvents the least in a block. A report reads the events of the blocks at its edges.
 * @param blockBytes of postings on the heap, at which a block ends all the same
 * @param eventsPerAccount a shelf by tenant is stored once there are this many events for each account that they changed. More saves
 *     disk, and makes a report with an old edge read more of the history.
 * @param longestPeriod in blocks, after which a shelf is stored all the same. It bounds that reading, and the postings on disk.
 * @param foldAccounts the most that a fold keeps on the heap, beyond a single sheet
 * @param holdingsBytes of {@link RecentHoldings}
 * @param stretchCost about what reading one of {@link LookUps}'s stretches takes
 * @param keptForReports how long postings stay after a report has needed them
 */
record Sizes(
        int blockEvents,
        long blockBytes,
        int eventsPerAccount,
        int longestPeriod,
        int foldAccounts,
        int holdingsBytes,
        Duration stretchCost,
        Duration keptForReports) {
    static Sizes of(int blockEvents) {
        long heap = Runtime.getRuntime().maxMemory();
        return new Sizes(
                blockEvents,
                Math.min(16 << 20, heap / 128),
                12,
                1024,
                (int) Math.min(100_000, heap / 16_000),
                (int) Math.min(128 << 20, heap / 48),
                Duration.ofMillis(15),
                Duration.ofMinutes(1));
    }
}
