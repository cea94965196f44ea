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

    private final Estate estate;
    private final Sum offered = new Sum();

    /** The admitted queries that cost money, by the name of their tenant's limits. Of a missed one, only the bill. */
    private final Map<String, Sum> billed = new TreeMap<>();

    public Bills(Estate estate) {
        this.estate = estate;
    }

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
        }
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
        Double budgetUsd = period.capOf(estate.rulesOf(tenant));
        double wantedUsd = tracesPerMonth * sum.chargedUsd / (period == BillingPeriod.DAY ? MONTH_DAYS : 1);
        return budgetUsd == null || wantedUsd <= budgetUsd * (1 + ROUNDING)
                ? null
                : new Totals.Overrun(tenant, period, budgetUsd, wantedUsd, (1 - budgetUsd / wantedUsd) * sum.value);
    }

    private static double unpaidShare(Totals.Overrun overrun) {
        return 1 - overrun.budgetUsd() / overrun.wantedUsd();
    }

    private static double percent(double part, double whole) {
        return part == 0 ? 0 : 100 * part / whole;
    }
}
