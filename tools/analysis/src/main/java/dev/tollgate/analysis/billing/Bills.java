package dev.tollgate.analysis.billing;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.CoreHours;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Tenant;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.ReplaySummary;
import dev.tollgate.replay.Timeliness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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

    /** By the tenant whose budget refused them in the replay, what those queries would have cost. */
    private final Map<String, Double> refusedUsd = new HashMap<>();

    /** By ID, the bills of those that have not ended. */
    private final Map<String, Double> running = new HashMap<>();

    private double largestUsd;

    public Bills(Estate estate) {
        this.estate = estate;
    }

    /** {@code billedUsd} is less than the placement's price if a query that it replaces has paid a part. */
    public void decided(TraceLine line, Decision decision, double billedUsd) {
        offered.add(line);
        largestUsd = Math.max(largestUsd, billedUsd);
        if (decision instanceof Decision.Rejection rejection) {
            rejection.blockedBy().stream()
                    .filter(blocker ->
                            BillingPeriod.of(blocker.resource()) != null && !CoreHours.isBudget(blocker.resource()))
                    .findFirst()
                    .ifPresent(budget -> refusedUsd.merge(ownerOf(budget), budget.needed() / 1e6, Double::sum));
        } else if (billedUsd > 0) {
            running.put(decision.id(), billedUsd);
        }
    }

    /** Returns what the query has paid, as the replay's summary counts that. */
    public double ended(TraceLine line, Placement placement, double doneS, boolean onTime) {
        double billedUsd = requireNonNullElse(running.remove(line.query().id()), 0.0);
        double paidUsd = Timeliness.paidUsd(line, placement, billedUsd, doneS);
        if (billedUsd > 0 || paidUsd > 0) {
            Sum sum =
                    billed.computeIfAbsent(estate.rulesOf(line.query().tenant()).name(), tenant -> new Sum());
            sum.chargedUsd += billedUsd;
            sum.paidUsd += paidUsd;
            if (onTime) {
                sum.add(line);
            }
        }
        return paidUsd;
    }

    private static String ownerOf(Decision.Blocker budget) {
        return budget.resource().substring(budget.resource().indexOf(':') + 1);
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
        estate.tenants().roots().forEach(root -> paidWithin(root, tracesPerMonth, unpaid, overruns));
        overruns.sort(Comparator.comparing(Totals.Overrun::tenant));
        return new Totals(
                tracesPerMonth * (summary.paidUsd() - unpaid.paidUsd) + MONTH_DAYS * upkeepUsdPerDay,
                summary.missedQueriesPercent() + percent(unpaid.queries, offered.queries),
                summary.missedPercent() + percent(unpaid.value, offered.value),
                Math.max(0, summary.workOnTimePercent() - percent(unpaid.work, offered.work)),
                overruns);
    }

    /** What the budgets of the tenant and of those below it let through. The rest is added to {@code unpaid}. */
    private Sum paidWithin(Tenant tenant, double tracesPerMonth, Sum unpaid, List<Totals.Overrun> overruns) {
        Sum sum = new Sum();
        sum.add(billed.getOrDefault(tenant.name(), new Sum()), 1);
        tenant.children().forEach(child -> sum.add(paidWithin(child, tracesPerMonth, unpaid, overruns), 1));
        Stream.of(BillingPeriod.values())
                .map(period -> shortfall(tenant.name(), period, sum, tracesPerMonth))
                .filter(Objects::nonNull)
                .min(Comparator.comparingDouble(one -> one.overrun.budgetUsd() / one.overrun.wantedUsd()))
                .ifPresent(tightest -> {
                    overruns.add(tightest.overrun);
                    unpaid.add(sum, tightest.unpaidShare);
                    sum.add(sum, -tightest.unpaidShare);
                });
        return sum;
    }

    private @Nullable Shortfall shortfall(String tenant, BillingPeriod period, Sum sum, double tracesPerMonth) {
        Double budgetUsd = period.capOf(estate.rulesOf(tenant));
        double traces = tracesPerMonth / (period == BillingPeriod.DAY ? MONTH_DAYS : 1);
        double wantedUsd = traces * (sum.chargedUsd + refusedUsd.getOrDefault(tenant, 0.0));
        if (budgetUsd == null || wantedUsd <= budgetUsd * (1 + ROUNDING)) {
            return null;
        }
        double unpaidShare = sum.chargedUsd == 0 ? 0 : Math.max(0, 1 - budgetUsd / (traces * sum.chargedUsd));
        return new Shortfall(
                new Totals.Overrun(tenant, period, budgetUsd, wantedUsd, unpaidShare * sum.value), unpaidShare);
    }

    private static double percent(double part, double whole) {
        return part == 0 ? 0 : 100 * part / whole;
    }
}
