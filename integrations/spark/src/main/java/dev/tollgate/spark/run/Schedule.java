package dev.tollgate.spark.run;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An application's statements that have deadlines. Their tasks get each site's slots earliest deadline first, so the work that
 * is ahead of a statement says when it will end. A new one is taken only if it ends in time, and makes no other late.
 * Times are seconds on any one clock.
 */
final class Schedule {
    /** A running task is not interrupted for an earlier deadline, and estimates err. */
    private static final double MARGIN = 1.5;

    /** Behind work that is worth far less. So in an overload the queue stays short enough for the more valuable statements. */
    private static final double MARGIN_OVER_CHEAPER = 1.2;

    /** How many times the value for each second in a slot counts as worth far more. */
    private static final double FAR_MORE = 4;

    /** A statement expects arrivals at the rate of the recent past, which is this part of the time that it has. */
    private static final double LOOK_BACK = 0.25;

    private static final int MOST_ARRIVALS = 10_000;

    /** A statement. Its {@code left} gives the seconds in a slot that it still needs at each site. */
    static final class Entry {
        private final double arrivedS;
        private final double dueS;
        private final double value;
        private volatile Supplier<Map<String, Double>> left = Map::of;
        private volatile double aloneS;
        private double valuePerS;

        Entry(double arrivedS, double dueS, double value) {
            this.arrivedS = arrivedS;
            this.dueS = dueS;
            this.value = value;
        }

        /** {@code aloneS} is how long the rest would take with the sites to itself. */
        void expect(Supplier<Map<String, Double>> left, double aloneS) {
            this.left = left;
            this.aloneS = aloneS;
        }
    }

    /** The site at which a statement would wait too long, and the work there that is due before it. */
    record Obstacle(String site, double aheadS, boolean delaysAnother) {}

    private record Arrival(double atS, double withinS, double valuePerS, Map<String, Double> slotS) {}

    private record Pending(Entry entry, Map<String, Double> slotS) {}

    private final List<Entry> entries = new ArrayList<>();
    private final Deque<Arrival> newestFirst = new ArrayDeque<>();

    /** Takes it and returns null, or else says why not. {@code slots} are those that it may share, by site. */
    synchronized @Nullable Obstacle offer(Entry entry, Map<String, Integer> slots, double nowS) {
        Map<String, Double> own = entry.left.get();
        entry.valuePerS = valuePerS(entry, own);
        List<Pending> byDeadline = entries.stream()
                .sorted(Comparator.comparingDouble(other -> other.dueS))
                .map(other -> new Pending(other, other.left.get()))
                .toList();
        for (Map.Entry<String, Double> work : own.entrySet()) {
            String site = work.getKey();
            Obstacle obstacle = at(site, slots.getOrDefault(site, 1), entry, work.getValue(), byDeadline, nowS);
            if (obstacle != null) {
                return obstacle;
            }
        }
        entries.add(entry);
        return null;
    }

    /** For one that has begun, and can no longer be refused. */
    synchronized void add(Entry entry) {
        entry.valuePerS = valuePerS(entry, entry.left.get());
        entries.add(entry);
    }

    /** Tollgate has admitted it, so more like it are to be expected. */
    synchronized void admitted(Entry entry) {
        Map<String, Double> slotS = entry.left.get();
        newestFirst.addFirst(new Arrival(entry.arrivedS, entry.dueS - entry.arrivedS, valuePerS(entry, slotS), slotS));
        if (newestFirst.size() > MOST_ARRIVALS) {
            newestFirst.removeLast();
        }
    }

    synchronized void remove(Entry entry) {
        entries.remove(entry);
    }

    private @Nullable Obstacle at(
            String site, int slots, Entry entry, double ownS, List<Pending> byDeadline, double nowS) {
        double aheadS = 0;
        double weightedS = 0;
        double allS = 0;
        boolean delaysAnother = false;
        for (Pending pending : byDeadline) {
            Entry other = pending.entry();
            double workS = pending.slotS().getOrDefault(site, 0.0);
            if (other.dueS <= entry.dueS) {
                aheadS += workS;
                weightedS += workS * (entry.valuePerS >= FAR_MORE * other.valuePerS ? MARGIN_OVER_CHEAPER : MARGIN);
            } else if (workS > 0) {
                double slackS = other.dueS - nowS - other.aloneS;
                // One that is out of time whatever happens is not worth a refusal.
                delaysAnother |= slackS > allS / slots && slackS < MARGIN_OVER_CHEAPER * (allS + ownS) / slots;
            }
            allS += workS;
        }
        double freeSlots = slots - takenByBetter(site, entry, nowS);
        // With nothing in its way it may try, since only a run can correct an estimate that is too high.
        boolean late = (aheadS > 0 || (allS > 0 && freeSlots < slots))
                && weightedS + Math.max(ownS, entry.aloneS * slots) > freeSlots * (entry.dueS - nowS);
        return late || delaysAnother ? new Obstacle(site, aheadS, !late) : null;
    }

    /**
     * The slots that will go to statements which are yet to come, are due sooner and are worth far more. Without this, batch
     * would be promised them, and dashboards refused to keep that promise.
     */
    private double takenByBetter(String site, Entry entry, double nowS) {
        double withinS = entry.dueS - entry.arrivedS;
        double windowS = withinS * LOOK_BACK;
        return newestFirst.stream()
                        .filter(arrival -> nowS - arrival.atS() <= windowS
                                && 2 * arrival.withinS() <= withinS
                                && arrival.valuePerS() >= FAR_MORE * entry.valuePerS)
                        .mapToDouble(arrival -> arrival.slotS().getOrDefault(site, 0.0))
                        .sum()
                / windowS;
    }

    private static double valuePerS(Entry entry, Map<String, Double> slotS) {
        return entry.value
                / Math.max(
                        1e-3,
                        slotS.values().stream().mapToDouble(Double::doubleValue).sum());
    }
}
