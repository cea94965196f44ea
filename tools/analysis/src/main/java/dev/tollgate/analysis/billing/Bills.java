package dev.tollgate.analysis.billing;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Tenant;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.ReplaySummary;
import dev.tollgate.replay.Timeliness;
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
        double queries;
        double value;
        double work;

<<<<<<< HEAD
        /** What the queries that the budget refused in the replay would have cost. */
        double refusedUsd;

        void add(TraceLine line, double billUsd) {
||||||| constructed merge base
        void add(TraceLine line, double billUsd) {
=======
        /** A budget is charged the whole bill, though a query that gives up moves only part of its data. */
        double chargedUsd;

        double paidUsd;

        void add(Sum more, double share) {
            queries += share * more.queries;
            value += share * more.value;
            work += share * more.work;
            chargedUsd += share * more.chargedUsd;
            paidUsd += share * more.paidUsd;
        }

        void add(TraceLine line) {
>>>>>>> 55539368
            queries++;
            value += line.query().value();
            work += line.query().cores() * line.runsS();
        }
    }

    /** {@code unpaidShare} is of the queries that the replay admitted. */
    private record Shortfall(Totals.Overrun overrun, double unpaidShare) {}

    private final Estate estate;
    private final Sum offered = new Sum();

    /** The admitted queries that cost money, by the name of their tenant's limits. Of a missed one, only the bill. */
    private final Map<String, Sum> billed = new TreeMap<>();

    private double largestUsd;

    public Bills(Estate estate) {
        this.estate = estate;
    }

<<<<<<< HEAD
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
||||||| constructed merge base
    public void add(TraceLine line, Decision decision) {
        offered.add(line, 0);
        if (decision instanceof Decision.Admission admission
                && admission.placement().usd() > 0) {
            billed.computeIfAbsent(estate.rulesOf(line.query().tenant()).name(), tenant -> new Sum())
                    .add(line, admission.placement().usd());
=======
    public void offered(TraceLine line) {
        offered.add(line);
    }

    public void ended(TraceLine line, Placement placement, double doneS, boolean onTime) {
        if (placement.usd() > 0) {
            Sum sum =
                    billed.computeIfAbsent(estate.rulesOf(line.query().tenant()).name(), tenant -> new Sum());
            sum.chargedUsd += placement.usd();
            sum.paidUsd += placement.usd() * Timeliness.shareDone(line, doneS);
            if (onTime) {
                sum.add(line);
            }
>>>>>>> 55539368
        }
    }

    /** The largest bill of one query. */
    public double largestUsd() {
        return largestUsd;
    }

    /** The replay itself has kept to the budgets. */
    public static Totals overTrace(ReplaySummary summary, double spanS, double upkeepUsdPerDay) {
        return new Totals(
                summary.paidUsd() + spanS / 86_400 * upkeepUsdPerDay,
                summary.missedQueriesPercent(),
                summary.missedPercent(),
                summary.workOnTimePercent(),
                List.of());
    }

    /**
     * A day's replay never spends a month's budget, so its bill cannot just be multiplied. Each tenant pays at most its
     * budget, and the share of its billed queries that the budget leaves unpaid counts as refused.
     */
    public Totals overMonth(ReplaySummary summary, double tracesPerMonth, double upkeepUsdPerDay) {
        Sum unpaid = new Sum();
        List<Totals.Overrun> overruns = new ArrayList<>();
<<<<<<< HEAD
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
||||||| constructed merge base
        for (var tenant : billed.entrySet()) {
            Sum sum = tenant.getValue();
            Totals.Overrun tightest = Stream.of(BillingPeriod.values())
                    .map(period -> overrun(tenant.getKey(), period, sum, tracesPerMonth))
                    .filter(Objects::nonNull)
                    .max(Comparator.comparingDouble(Bills::unpaidShare))
                    .orElse(null);
            if (tightest != null) {
                double unpaid = unpaidShare(tightest);
                usd -= unpaid * sum.usd;
                queries += unpaid * sum.queries;
                value += unpaid * sum.value;
                work += unpaid * sum.work;
                overruns.add(tightest);
            }
        }
=======
        estate.tenants().roots().forEach(root -> paidWithin(root, tracesPerMonth, unpaid, overruns));
        overruns.sort(Comparator.comparing(Totals.Overrun::tenant));
>>>>>>> 55539368
        return new Totals(
                tracesPerMonth * (summary.paidUsd() - unpaid.paidUsd) + MONTH_DAYS * upkeepUsdPerDay,
                summary.missedQueriesPercent() + percent(unpaid.queries, offered.queries),
                summary.missedPercent() + percent(unpaid.value, offered.value),
                Math.max(0, summary.workOnTimePercent() - percent(unpaid.work, offered.work)),
                overruns);
    }

<<<<<<< HEAD
    private @Nullable Shortfall shortfall(String tenant, BillingPeriod period, Sum sum, double tracesPerMonth) {
||||||| constructed merge base
    private Totals.@Nullable Overrun overrun(String tenant, BillingPeriod period, Sum sum, double tracesPerMonth) {
=======
    /** What the budgets of the tenant and of those below it let through. The rest is added to {@code unpaid}. */
    private Sum paidWithin(Tenant tenant, double tracesPerMonth, Sum unpaid, List<Totals.Overrun> overruns) {
        Sum sum = new Sum();
        sum.add(billed.getOrDefault(tenant.name(), new Sum()), 1);
        tenant.children().forEach(child -> sum.add(paidWithin(child, tracesPerMonth, unpaid, overruns), 1));
        Stream.of(BillingPeriod.values())
                .map(period -> overrun(tenant.name(), period, sum, tracesPerMonth))
                .filter(Objects::nonNull)
                .max(Comparator.comparingDouble(Bills::unpaidShare))
                .ifPresent(tightest -> {
                    overruns.add(tightest);
                    unpaid.add(sum, unpaidShare(tightest));
                    sum.add(sum, -unpaidShare(tightest));
                });
        return sum;
    }

    private Totals.@Nullable Overrun overrun(String tenant, BillingPeriod period, Sum sum, double tracesPerMonth) {
>>>>>>> 55539368
        Double budgetUsd = period.capOf(estate.rulesOf(tenant));
<<<<<<< HEAD
        double traces = tracesPerMonth / (period == BillingPeriod.DAY ? MONTH_DAYS : 1);
        double wantedUsd = traces * (sum.usd + sum.refusedUsd);
        if (budgetUsd == null || wantedUsd <= budgetUsd * (1 + ROUNDING)) {
            return null;
        }
        double unpaidShare = sum.usd == 0 ? 0 : Math.max(0, 1 - budgetUsd / (traces * sum.usd));
        return new Shortfall(
                new Totals.Overrun(tenant, period, budgetUsd, wantedUsd, unpaidShare * sum.value), unpaidShare);
||||||| constructed merge base
        double wantedUsd = tracesPerMonth * sum.usd / (period == BillingPeriod.DAY ? MONTH_DAYS : 1);
        return budgetUsd == null || wantedUsd <= budgetUsd * (1 + ROUNDING)
                ? null
                : new Totals.Overrun(tenant, period, budgetUsd, wantedUsd, (1 - budgetUsd / wantedUsd) * sum.value);
=======
        double wantedUsd = tracesPerMonth * sum.chargedUsd / (period == BillingPeriod.DAY ? MONTH_DAYS : 1);
        return budgetUsd == null || wantedUsd <= budgetUsd * (1 + ROUNDING)
                ? null
                : new Totals.Overrun(tenant, period, budgetUsd, wantedUsd, (1 - budgetUsd / wantedUsd) * sum.value);
>>>>>>> 55539368
    }

    private Sum sumOf(TraceLine line) {
        return billed.computeIfAbsent(estate.rulesOf(line.query().tenant()).name(), tenant -> new Sum());
    }

    private static double percent(double part, double whole) {
        return part == 0 ? 0 : 100 * part / whole;
    }
}
