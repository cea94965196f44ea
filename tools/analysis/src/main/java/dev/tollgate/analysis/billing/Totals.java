package dev.tollgate.analysis.billing;

import dev.tollgate.model.BillingPeriod;
import java.util.List;

/**
 * What a replay's traffic costs and loses, over the trace or over a month. A query that gives up or ends late counts as
 * refused.
 *
 * @param usd the queries' bills, and the upkeep of copies
 * @param refusedPercent of the value
 * @param overruns the budgets that would run out in a month. The other figures count what they would refuse.
 */
public record Totals(
        double usd, double refusedQueriesPercent, double refusedPercent, double workPercent, List<Overrun> overruns) {
    /**
     * A budget that a month of the traffic would exceed. Both amounts are for one of the budget's periods.
     *
     * @param refusedValue the value of the trace's admitted queries for which the budget would have no money
     */
    public record Overrun(
            String tenant, BillingPeriod period, double budgetUsd, double wantedUsd, double refusedValue) {}
}
