package dev.tollgate.analysis.billing;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.ReplaySummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One replay's bills, by the budget that pays them. Every command takes its figures for a month from here. */
public final class Bills {
    public static final double MONTH_DAYS = 30;
    public static final double MONTH_S = MONTH_DAYS * 86_400;

    /** A sum of bills that meets a budget exactly may pass it by a rounding error. */
    private static final double ROUNDING = 1e-9;

    private static final class Sum {
        long queries;
        double value;
        double work;
        double usd;

        /** What the queries that the budget refused in the replay would have cost. */
        double refusedUsd;

        void add(TraceLine line, double billUsd) {
            queries++;
            value += line.query().value();
            work += line.query().cores() * line.runsS();
            usd += billUsd;
        }
    }

    /** {@code unpaidShare} is of the queries that the replay admitted. */
    private record Shortfall(Totals.Overrun overrun, double unpaidShare) {}

    private final Estate estate;
    private final Sum offered = new Sum();

    /** The admitted queries that cost money, by the name of their tenant's limits. */
    private final Map<String, Sum> billed = new TreeMap<>();

    private double largestUsd;

    public Bills(Estate estate) {
        this.estate = estate;
    }

    public void add(TraceLine line, Decision decision, double billedUsd) {
        offered.add(line, 0);
        largestUsd = Math.max(largestUsd, billedUsd);
        if (billedUsd > 0) {
            sumOf(line).add(line, billedUsd);
        } else if (decision instanceof Decision.Rejection rejection) {
            rejection.blockedBy().stream()
                    .filter(blocker -> BillingPeriod.of(blocker.resource()) != null)
                    .findFirst()
                    .ifPresent(budget -> sumOf(line).refusedUsd += budget.needed() / 1e6);
        }
    }

    /** The largest bill of one query. */
    public double largestUsd() {
        return largestUsd;
    }

    /** The replay itself has kept to the budgets. */
    public static Totals overTrace(ReplaySummary summary, double spanS, double upkeepUsdPerDay) {
        return new Totals(
                summary.usd() + spanS / 86_400 * upkeepUsdPerDay,
                summary.refusedQueriesPercent(),
                summary.refusedPercent(),
                summary.workPercent(),
                List.of());
    }

    /**
     * A day's replay never spends a month's budget, so its bill cannot just be multiplied. Each tenant pays at most its
     * budget, and the share of its billed queries that the budget leaves unpaid counts as refused.
     */
    public Totals overMonth(ReplaySummary summary, double tracesPerMonth, double upkeepUsdPerDay) {
        double usd = summary.usd();
        double queries = 0;
        double value = 0;
        double work = 0;
        List<Totals.Overrun> overruns = new ArrayList<>();
        for (var tenant : billed.entrySet()) {
            Sum sum = tenant.getValue();
            Shortfall tightest = Stream.of(BillingPeriod.values())
                    .map(period -> shortfall(tenant.getKey(), period, sum, tracesPerMonth))
                    .filter(Objects::nonNull)
                    .min(Comparator.comparingDouble(one -> one.overrun.budgetUsd() / one.overrun.wantedUsd()))
                    .orElse(null);
            if (tightest != null) {
                double unpaid = tightest.unpaidShare;
                usd -= unpaid * sum.usd;
                queries += unpaid * sum.queries;
                value += unpaid * sum.value;
                work += unpaid * sum.work;
                overruns.add(tightest.overrun);
            }
        }
        return new Totals(
                tracesPerMonth * usd + MONTH_DAYS * upkeepUsdPerDay,
                summary.refusedQueriesPercent() + percent(queries, (double) offered.queries),
                summary.refusedPercent() + percent(value, offered.value),
                Math.max(0, summary.workPercent() - percent(work, offered.work)),
                overruns);
    }

    private @Nullable Shortfall shortfall(String tenant, BillingPeriod period, Sum sum, double tracesPerMonth) {
        Double budgetUsd = period.capOf(estate.rulesOf(tenant));
        double traces = tracesPerMonth / (period == BillingPeriod.DAY ? MONTH_DAYS : 1);
        double wantedUsd = traces * (sum.usd + sum.refusedUsd);
        if (budgetUsd == null || wantedUsd <= budgetUsd * (1 + ROUNDING)) {
            return null;
        }
        double unpaidShare = sum.usd == 0 ? 0 : Math.max(0, 1 - budgetUsd / (traces * sum.usd));
        return new Shortfall(
                new Totals.Overrun(tenant, period, budgetUsd, wantedUsd, unpaidShare * sum.value), unpaidShare);
    }

    private Sum sumOf(TraceLine line) {
        return billed.computeIfAbsent(estate.rulesOf(line.query().tenant()).name(), tenant -> new Sum());
    }

    private static double percent(double part, double whole) {
        return part == 0 ? 0 : 100 * part / whole;
    }
}
