package dev.tollgate.analysis.advice;

import dev.tollgate.model.Copy;
import java.util.List;
import java.util.Map;

/**
 * The copies to keep, the best first, and what they would do. A month is 30 days of the trace's traffic.
 *
 * @param copies all of them, with those of the catalog that are still worth their disk
 * @param dropped the catalog's other copies
 * @param today with the catalog's copies
 * @param predicted with copies that were chosen without the traffic that they then met
 * @param fitted with these copies, on the traffic that they were chosen for, and so too good
 * @param diskGb by site
 * @param upkeepGbps by directed link
 * @param queries how many were replayed
 * @param spanS for how much time those stand
 * @param bearsMonth false if the trace says too little of a month. The figures for one then only serve to compare.
 */
public record Advice(
        List<Entry> copies,
        List<Copy> dropped,
        Outcome today,
        Outcome predicted,
        Outcome fitted,
        Map<String, Double> diskGb,
        Map<String, Double> upkeepGbps,
        long queries,
        double spanS,
        boolean bearsMonth,
        List<String> notes) {
    /** Less than this shows nothing of the daily cycle. A day's log starts after midnight and ends before the next. */
    public static final double WHOLE_DAY_S = 23 * 3600;

    /** The fields of a {@link Copy}, so that it can go into a catalog as it is. */
    public record Entry(String table, String site, int days, List<String> route, Effect effect) {
        public Copy copy() {
            return new Copy(table, site, days, route);
        }
    }

    /**
     * What one copy gains and costs.
     *
     * @param gainPercent its share of the gain of all the copies, by the prices at which it was chosen
     * @param valueAdmittedPerDay that share of the predicted fall in refused value
     * @param usdSavedPerMonth that share of the predicted fall in the queries' bill
     * @param gbReadPerDay what the replay read from it
     * @param firstFillRoute from a site that has the whole table
     */
    public record Effect(
            double gainPercent,
            double valueAdmittedPerDay,
            double usdSavedPerMonth,
            double gbReadPerDay,
            double diskGb,
            double upkeepGbps,
            double upkeepUsdPerMonth,
            List<String> firstFillRoute,
            double firstFillGb,
            double firstFillUsd) {}

    /**
     * How a replay went. The bill is the queries' transfers and the copies' upkeep together.
     *
     * @param refusedPercent by value. The shares are a month's if the trace bears one, and otherwise the trace's.
     */
    public record Outcome(
            double refusedPercent,
            double refusedQueriesPercent,
            double workPercent,
            double usdOverTrace,
            double usdPerMonth,
            double upkeepUsdPerMonth) {}
}
