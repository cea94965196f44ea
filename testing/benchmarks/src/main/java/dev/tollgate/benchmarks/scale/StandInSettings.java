package dev.tollgate.benchmarks.scale;

import dev.tollgate.replica.PlannerPool;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The stand-in's {@code NAME=VALUE} arguments, and the timetable of a run in microseconds. */
final class StandInSettings {
    static final long MS = 1000;
    static final long S = 1_000_000;
    static final long NEVER = Long.MAX_VALUE / 2;

    /** The leaders have met, and the estate starts to fill with the queries that would be running. */
    static final long FOUNDED = 2 * S;

    /** The estate is full, and the traffic starts. */
    static final long STARTED = FOUNDED + 6 * S;

    /** Words that stand for several settings. A later setting overrides an earlier one. */
    private static final Map<String, String> SHORTHANDS = Map.of(
            "mix", "mix=1",
            "small", "sites=100 cells=8 tenants=3300 rate=33000",
            "four-cells", "sites=52 cells=4 rate=17000",
            "one-cell", "sites=12 cells=1 rate=5000");

    private final Map<String, String> unread = new HashMap<>();

    final double rate;
    final int sites;
    final int cells;
    final int tenants;
    final boolean limits;
    /** Whether the tenants and queries are those of the {@link dev.tollgate.analysis.workload.Mix}. */
    final boolean mix;

    /** With 0, the mix's tenants go without that feature, which shows what it costs. */
    final boolean weights;

    final boolean guarantees;
    final boolean coreHours;
    /** For how long the mix's queries that may run on spare wait for it. */
    final double maxWaitS;

    final String shape;
    /** The work offered, as a share of the estate's cores. */
    final double load;
    /** For how many seconds the traffic has run already. */
    final double age;
    /** A turn takes this many times its CPU. 2 is a machine half as fast, and 0 takes the CPU out of the waits. */
    final double slow;
    /** The least time from one turn to the next. */
    final long gap;

    final long commit;
    /** One way, between two sites of a cell. */
    final long hop;

    /**
     * The mean share of the time for which an agent beside a replica does not run. Others lose a third as much. It shows
     * how far probes wait for the slowest agent. It is 0 by default, since the stalls' lengths are a guess. Set it to
     * judge a change to probes. See journal/probe-hubs.md.
     */
    final double stolen;

    final long seed;
    /** The timed part. */
    final long from;

    final long until;
    /** When the busiest leader is lost. Its successor opens after the election. */
    final long lossAt;

    final long election;
    final boolean siteLost;
    final boolean renews;
    /**
     * Whether each timed query asks for a lease as long as itself, and so may need pins. It shows their cost: twice the
     * gossip, and a p99 of 192 ms in place of 36 for queries that stay in their cell. It is off by default, since clients
     * take short leases and renew them. Turn it on to measure a change to loans. See journal/probe-hubs.md.
     */
    final boolean longLeases;
    /** With Infinity, only crowds are drafted. */
    final double mostOwnPlanning;
    /** With 0, each lease is renewed by itself, as the clients of release 0.5.0 do. */
    final boolean groups;
    /** Outside the busiest and the quietest cell, so many of the old queries share one lease. */
    final double merge;

    final int threads;
    /** Where async-profiler writes the timed part's collapsed stacks. */
    final @Nullable String profile;
    /** Where the busiest cell's log goes, for {@code ledger.RecordedCost}. */
    final @Nullable String record;

    StandInSettings(String... arguments) {
        for (String argument : arguments) {
            for (String setting : SHORTHANDS.getOrDefault(argument, argument).split(" (?=\\w+=)", -1)) {
                String[] pair = setting.split("=", 2);
                if (pair.length < 2) {
                    throw new IllegalArgumentException(
                            argument + " is neither NAME=VALUE nor one of " + new TreeSet<>(SHORTHANDS.keySet()) + ".");
                }
                unread.put(pair[0], pair[1]);
            }
        }
        rate = number("rate", 100_000);
        sites = (int) number("sites", 300);
        cells = (int) number("cells", 24);
        tenants = (int) number("tenants", 10_000);
        limits = number("limits", 1) > 0;
        mix = number("mix", 0) > 0;
        weights = number("weights", 1) > 0;
        guarantees = number("guarantees", 1) > 0;
        coreHours = number("core_hours", 1) > 0;
        maxWaitS = number("max_wait_s", 0);
        shape = unread.containsKey("shape") ? unread.remove("shape") : "day";
        load = number("load", 0.9);
        age = number("age", 35);
        slow = number("slow", 1);
        gap = (long) (number("gap_ms", slow == 0 ? 5 : 0.04) * MS);
        commit = (long) (number("commit_ms", 5) * MS);
        hop = (long) (number("hop_ms", 0.5) * MS);
        stolen = number("stolen", 0);
        seed = (long) number("seed", 9103);
        from = STARTED + (long) (number("settle", 2) * S);
        until = from + (long) (number("seconds", 3) * S);
        lossAt = unread.containsKey("loss") ? from + (long) (number("loss", 0) * S) : NEVER;
        election = (long) (number("election", 1.5) * S);
        siteLost = number("site_lost", 1) > 0;
        mostOwnPlanning = number("own_planning", PlannerPool.MOST_OWN_PLANNING);
        renews = number("renew", 1) > 0;
        longLeases = number("long_leases", 0) > 0;
        groups = number("groups", 1) > 0;
        merge = number("merge", Math.max(1, rate / cells / 417));
        threads = (int) number("threads", Runtime.getRuntime().availableProcessors());
        profile = unread.remove("profile");
        record = unread.remove("record");
        if (!unread.isEmpty()) {
            throw new IllegalArgumentException("There is no setting " + unread.keySet() + ".");
        }
    }

    private double number(String name, double usual) {
        String given = unread.remove(name);
        return given == null ? usual : Double.parseDouble(given);
    }

    double seconds() {
        return (until - from) / 1e6;
    }

    /** Where the workload's day has its noon. */
    int busiest() {
        return cells / 4;
    }

    int quietest() {
        return cells * 3 / 4;
    }

    static long dateMs(long now) {
        return 1_800_003_600_000L + now / MS;
    }
}
