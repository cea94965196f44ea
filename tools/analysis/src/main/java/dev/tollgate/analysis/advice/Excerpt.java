package dev.tollgate.analysis.advice;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * As much of a trace as can be replayed several times in a few minutes: all of it, or else slices of ten minutes that
 * are spread evenly over it. Effort is counted, never timed, so the same trace always gives the same excerpt.
 *
 * <p>An estate with budgets gets the whole trace as it is, since they run out only over whole days and months.
 */
public final class Excerpt {
    private static final double SLICE_S = 600;
    private static final long SLICES_PER_DAY = 144;
    private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

    /** In queries on a dozen sites. */
    private static final double MOST_EFFORT = 450_000;

    /** A spell in which nothing runs is cut to this. */
    private static final double LONGEST_LULL_S = 5;

    private static final class Slice {
        final List<TraceLine> lines = new ArrayList<>();
        double effort;
    }

    private final Estate estate;
    private final boolean hasBudgets;
    private final double effortPerQuery;
    private final double effortPerS;
    private final Arrivals arrivals = new Arrivals();
    private final TreeMap<Long, Slice> slices = new TreeMap<>();
    private final Reads reads = new Reads();
    private final Spill spill = new Spill(SLICE_S);
    private final boolean keepsAll;

    /** The whole trace, while it has few enough queries to keep in memory. Empty after that. */
    private List<TraceLine> all = new ArrayList<>();

    /** Slices of this rank or more are left out. */
    private double cutRank = 1;

    private double effort;
    private long queries;
    private double firstS;
    private double lastS;
    private double busyUntilS;
    private double lastKeptS;

    public Excerpt(Estate estate) {
        this(estate, false);
    }

    private Excerpt(Estate estate, boolean whole) {
        this.estate = estate;
        hasBudgets = IntStream.range(0, estate.resourceCount())
                .mapToObj(estate::resource)
                .anyMatch(Resource::isBudget);
        keepsAll = whole || hasBudgets;
        effortPerQuery = 0.6 + estate.siteCount() / 30.0;
        // Every two cells exchange news of every resource, whether or not a query comes.
        effortPerS = 5 + estate.cellCount() * estate.resourceCount() / 30.0;
    }

    /** The lines come in order of time. */
    public void add(TraceLine line) {
        firstS = queries++ == 0 ? line.atS() : firstS;
        double busyS = queries == 1 ? 0 : Math.min(line.atS(), busyUntilS + LONGEST_LULL_S) - lastS;
        arrivals.add(line.atS());
        reads.add(line.query());
        spill.add(line, (long) ((line.atS() - firstS) / SLICE_S));
        if (queries * effortPerQuery <= MOST_EFFORT) {
            all.add(line);
        } else {
            all = List.of();
        }
        lastS = line.atS();
        busyUntilS = Math.max(busyUntilS, line.atS() + line.runsS());
        long index = (long) ((line.atS() - firstS) / SLICE_S);
        if (rank(index) >= cutRank || effort > MOST_EFFORT) {
            return;
        }
        Slice slice = slices.computeIfAbsent(index, unused -> new Slice());
        double more = keepsAll ? 0 : effortPerQuery + effortPerS * Math.min(busyS, SLICE_S);
        slice.lines.add(line);
        slice.effort += more;
        effort += more;
        lastKeptS = line.atS();
        while (effort > MOST_EFFORT && slices.size() > 1) {
            long dropped = slices.keySet().stream()
                    .max(Comparator.comparingDouble(Excerpt::rank))
                    .orElseThrow();
            cutRank = rank(dropped);
            effort -= requireNonNull(slices.remove(dropped)).effort;
        }
    }

    /** Of the whole trace. */
    public long queries() {
        return queries;
    }

    /**
     * This, unless its slices read other tables than the trace does, or change which queries meet. Then the whole trace, if
     * memory allows.
     */
    Excerpt orWholeIfUnlike() {
        boolean spills = slices.size() > 1 && isSample() && spill.matters();
        if (spills && all.isEmpty()) {
            throw new InvalidInputException(
                    "trace",
                    "is too long to replay whole, and its long queries cannot be cut to slices. Give a stretch of up to %,d queries."
                            .formatted((long) (MOST_EFFORT / effortPerQuery)));
        }
        if (!isSample() || all.isEmpty() || (!spills && reads.areLike(sampledReads(), sampledShare()))) {
            return this;
        }
        Excerpt whole = new Excerpt(estate, true);
        all.forEach(whole::add);
        return whole;
    }

    boolean isSample() {
        return cutRank < 1 || effort > MOST_EFFORT;
    }

    /** The slices cannot show that a copy of one of these is not needed. */
    Set<String> missedTables() {
        return isSample() ? reads.tablesMissedBy(sampledReads(), sampledShare()) : Set.of();
    }

    /** Of the whole trace. */
    Arrivals arrivals() {
        return arrivals;
    }

    /** The slices end to end. */
    public List<TraceLine> lines() {
        if (hasBudgets) {
            return slices.values().stream()
                    .flatMap(slice -> slice.lines.stream())
                    .toList();
        }
        List<TraceLine> lines = new ArrayList<>();
        Set<String> ids = new HashSet<>();
        double shiftS = firstS;
        double idleFromS = 0;
        long next = 0;
        for (var slice : slices.entrySet()) {
            for (; next < slice.getKey(); next++) {
                shiftS += rank(next) >= cutRank ? SLICE_S : 0;
            }
            for (TraceLine line : slice.getValue().lines) {
                shiftS = Math.max(shiftS, line.atS() - idleFromS - LONGEST_LULL_S);
                double atS = Math.max(
                        lines.isEmpty() ? 0 : lines.get(lines.size() - 1).atS(), line.atS() - shiftS);
                // The query that it replaces may be in a slice that was left out.
                boolean orphaned = isSample()
                        && line.query().replaces() != null
                        && !ids.contains(line.query().replaces());
                ids.add(line.query().id());
                lines.add(new TraceLine(
                        atS,
                        line.runsS(),
                        null,
                        line.waitedS(),
                        orphaned ? line.query().withReplaces(null) : line.query()));
                idleFromS = Math.max(idleFromS, atS + longestStayS(line));
            }
        }
        return lines;
    }

    /** For how much of the trace's time the lines stand, lulls included. */
    public double spanS() {
        return keptS((effort > MOST_EFFORT ? lastKeptS : lastS) - firstS);
    }

    /** As {@link #spanS}, with the pause that would come before the same traffic began again. */
    double cycleS() {
        return effort > MOST_EFFORT ? spanS() : keptS(lastS - firstS + arrivals.missingPauseS());
    }

    private Reads sampledReads() {
        Reads sampled = new Reads();
        slices.values().forEach(slice -> slice.lines.forEach(line -> sampled.add(line.query())));
        return sampled;
    }

    private double sampledShare() {
        return spanS() / Math.max(1, lastS - firstS);
    }

    private double keptS(double endS) {
        double spanS = 0;
        for (long index = 0; index * SLICE_S < endS; index++) {
            spanS += rank(index) < cutRank ? Math.min(SLICE_S, endS - index * SLICE_S) : 0;
        }
        return Math.max(1, spanS);
    }

    /**
     * A query with a deadline may run as slowly as its planned time just allows, or wait for spare until then. Nothing bounds a
     * preemptible one with none, so the later lulls are left to the replay, which skips them once nothing runs.
     */
    private double longestStayS(TraceLine line) {
        Query query = line.query();
        TenantLimit rules = estate.rulesOf(query.tenant());
        Double withinS = rules.finishWithinS(query);
        if (withinS == null) {
            return estate.isPreemptible(query) ? Double.POSITIVE_INFINITY : rules.longestWaitS(query) + line.runsS();
        }
        return Math.max(withinS, rules.longestWaitS(query) + line.runsS() * withinS / query.durationS());
    }

    /**
     * From 0 to 1. The slices below any rank are evenly spread. A day has a Fibonacci number of them, which would give its
     * minutes the same ranks each day, so each day skips a step.
     */
    private static double rank(long index) {
        long step = index + index / SLICES_PER_DAY;
        return step * GOLDEN_RATIO % 1;
    }
}
