package dev.tollgate.pricing;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * The room that a floor should leave free for the bursts of other queries.
 *
 * <p>A floor is never taken back. So batch that fills a site with floors shuts out the dashboards that come a second
 * later, though it could as well have run on spare. As an airline protects seats for higher fares, room is protected for
 * two kinds of query:
 *
 * <ul>
 *   <li>By value, at sites: those that are worth far more for each core-second. See journal/protection.md.
 *   <li>By deadline, at sites and on links: those that must be done long before the floor is given up. See
 *       journal/protection-by-deadline.md.
 * </ul>
 */
final class Protection {
    /** Each has twice the core-seconds for a unit of value of the one before. */
    static final int DENSITY_CLASSES = 40;

    /** Each has twice the time of the one before. The first is under two seconds, and the last over nine hours. */
    static final int TIME_CLASSES = 16;

    private static final int LOWEST_DENSITY_EXPONENT = -9;

    /** A query on spare alone is taken to need the speed that ends this many times its plan in time. */
    private static final double USUAL_OVERRUN = 1.5;

    /** Operators are shown what is protected from a floor that runs for this long. */
    private static final double SHOWN_RUN_S = 300;

    private final Tuning tuning;
    private final Peaks byValue;
    private final Peaks byDeadline;
    private final Map<String, List<Peaks.Use>> running = new HashMap<>();

    Protection(Tuning tuning) {
        this.tuning = tuning;
        byValue = new Peaks(tuning, DENSITY_CLASSES);
        byDeadline = new Peaks(tuning, TIME_CLASSES);
    }

    /** By site, the millicores that count as taken in that query's prices: that share of what is protected by value. */
    IntToDoubleFunction keptFrom(Query query, double runsS, double value, double share) {
        int denser = densityClass(query, runsS, value) - tuning.protectionClasses();
        return resource -> share * byValue.wanted(denser, resource);
    }

    /**
     * It goes by the time that the floor's query is expected to run, so its own deadline has no part in it. Null if no
     * query can be that much more urgent.
     *
     * @param share of the prices, what the query pays
     */
    @Nullable
    Costs premiumFor(double runsS, double share, Levels levels, AvailableCapacity room) {
        int moreUrgent = timeClass(runsS) - tuning.urgencyClasses();
        return moreUrgent < 0
                ? null
                : new Premium(byDeadline, moreUrgent, levels, room, tuning.premiumMultiple() * share * runsS);
    }

    /** For operators, in millicores or kbit/s. */
    double keptForUrgent(int resource) {
        return byDeadline.wanted(timeClass(SHOWN_RUN_S) - tuning.urgencyClasses(), resource);
    }

    /** @param newValue what it adds to the value that has come lately: nothing, if an earlier leader admitted it */
    void started(Query query, Placement placement, double runsS, double value, double newValue, Estate estate) {
        if (running.containsKey(query.id())) {
            return;
        }
        Placement.Deadline deadline = placement.deadline();
        double floor = placement.floor();
        double speed = floor > 0 || deadline == null
                ? floor
                : Math.min(1, USUAL_OVERRUN * query.durationS() / deadline.finishWithinS());
        int densityClass = densityClass(query, runsS, value);
        // A query that really runs for longer than its deadline is not urgent, whatever it says.
        int timeClass =
                timeClass(deadline == null ? runsS + query.maxWaitS() : Math.max(runsS, deadline.finishWithinS()));
        Placement.Reserved needs = placement.needs(query);
        List<Peaks.Use> uses = new ArrayList<>();
        needs.millicores().forEach((site, need) -> {
            int resource = estate.resourceIndex(site);
            uses.add(byValue.use(resource, densityClass, (long) (speed * need), (long) (floor * need), 0));
            uses.add(byDeadline.use(resource, timeClass, (long) (speed * need), (long) (floor * need), newValue));
        });
        needs.kbps()
                .forEach((link, need) -> uses.add(byDeadline.use(
                        estate.resourceIndex(link),
                        timeClass,
                        (long) (speed * need),
                        (long) (floor * need),
                        newValue)));
        uses.forEach(use -> use.count(1));
        running.put(query.id(), uses);
    }

    void ended(String id) {
        List<Peaks.Use> uses = running.isEmpty() ? null : running.remove(id);
        if (uses != null) {
            uses.forEach(use -> use.count(-1));
        }
    }

    /** Takes the present demand as that of the last {@code elapsedS}. */
    void observe(double elapsedS) {
        byValue.observe(elapsedS);
        byDeadline.observe(elapsedS);
    }

    /** What this cell wants kept, as {@link Section}s. */
    double[] report(Estate estate) {
        double[] first = Section.PEAKS_BY_VALUE.appendTo(new double[0], byValue.report(estate));
        return Section.PEAKS_BY_DEADLINE.appendTo(first, byDeadline.report(estate));
    }

    /** Sets what is kept from every cell's report. */
    void keep(List<double[]> reports, int resourceCount) {
        byValue.sum(reports.stream().map(Section.PEAKS_BY_VALUE::in).toList(), resourceCount);
        byDeadline.sum(reports.stream().map(Section.PEAKS_BY_DEADLINE::in).toList(), resourceCount);
    }

    /** Starts from an earlier leader's report. */
    void recall(double[] report, double ageS, int resourceCount) {
        byValue.recall(Section.PEAKS_BY_VALUE.in(report), ageS, resourceCount);
        byDeadline.recall(Section.PEAKS_BY_DEADLINE.in(report), ageS, resourceCount);
    }

    private static int densityClass(Query query, double runsS, double value) {
        int exponent = Math.getExponent(query.cores() * runsS / Math.max(UsualValue.LEAST, value));
        return Math.max(0, Math.min(DENSITY_CLASSES - 1, exponent - LOWEST_DENSITY_EXPONENT));
    }

    private static int timeClass(double seconds) {
        return Math.max(0, Math.min(TIME_CLASSES - 1, Math.getExponent(seconds)));
    }
}
