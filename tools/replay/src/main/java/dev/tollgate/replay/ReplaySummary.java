package dev.tollgate.replay;

import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a replay went. A query's work is its cores times its real running time.
 *
 * @param refusedPercent by value
 * @param workPercent the share of all work that was admitted
 * @param largestAdmittedPercent among the 1% of queries with the most work
 * @param usd the admitted queries' transfer bill
 * @param delayed how many were decided over 2 s after they came, which only waiting or an outage brings about
 * @param meanDelayS the mean wait of those
 * @param reasons how many were rejected for each reason
 * @param leasesLost leases that ran out under a running query whose client lived
 * @param interrupted running queries that were stopped, since a site or link of their placement, or their client's site, was down
 * @param fromLostSites queries that are in no other figure, since their client's site was down
 * @param timeliness null if no query has a deadline, is preemptible or was cut short
 */
public record ReplaySummary(
        long queries,
        long admitted,
        double refusedPercent,
        double workPercent,
        double largestAdmittedPercent,
        double usd,
        double medianWaitS,
        double p99WaitS,
        long delayed,
        double meanDelayS,
        Map<String, Long> reasons,
        long leasesLost,
        long interrupted,
        long fromLostSites,
        @Nullable Timeliness timeliness) {

    /** A query that does not wait is decided within this. */
    public static final double PROMPT_S = 2;

    public double refusedQueriesPercent() {
        return queries == 0 ? 0 : 100.0 * (queries - admitted) / queries;
    }

    /** The queries that were refused, gave up or ended late. */
    public long missed() {
        return timeliness == null ? queries - admitted : timeliness.missed();
    }

    public double missedQueriesPercent() {
        return queries == 0 ? 0 : 100.0 * missed() / queries;
    }

    /** By value. */
    public double missedPercent() {
        return timeliness == null ? refusedPercent : timeliness.missedPercent();
    }

    public double workOnTimePercent() {
        return timeliness == null ? workPercent : timeliness.workPercent();
    }

    /** A query that gave up pays for what it had done. */
    public double paidUsd() {
        return timeliness == null ? usd : timeliness.usd();
    }

    /** What a miss is called: with no deadlines, only a refused query is missed. */
    public String missWord() {
        return timeliness == null ? "refused" : "missed";
    }

    /** For people. */
    public String describe() {
        if (queries == 0) {
            return "The trace has no queries.%n".formatted();
        }
        String rare = (delayed == 0 ? "" : "delayed   %13$,d queries by over 2 s, and by %14$,.1f s on average%n")
                + (leasesLost == 0 ? "" : "lost      %10$,d leases, which ran out while their queries ran%n")
                + (interrupted == 0 ? "" : "stopped   %11$,d running queries whose placement or client was down%n")
                + (fromLostSites == 0 ? "" : "left out  %12$,d queries of sites that were down%n");
        return String.format(
                        Locale.ROOT,
                        "admitted  %,d of %,d queries, %.2f%% of the work, %.1f%% of the largest 1%%%n"
                                + "refused   %.3f%% of the value %s%n"
                                + "bill      $%,.2f%n"
                                + "wait      median %.3f s, p99 %.3f s%n"
                                + rare,
                        admitted,
                        queries,
                        workPercent,
                        largestAdmittedPercent,
                        refusedPercent,
                        reasons.isEmpty() ? "" : reasons,
                        usd,
                        medianWaitS,
                        p99WaitS,
                        leasesLost,
                        interrupted,
                        fromLostSites,
                        delayed,
                        meanDelayS)
                + (timeliness == null ? "" : timeliness.describe());
    }
}
