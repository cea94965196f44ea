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

        void add(TraceLine line, double billUsd) {
            queries++;
            value += line.query().value();
            work += line.query().cores() * line.runsS();
            usd += billUsd;
        }
    }

    private final Estate estate;
    private final Sum offered = new Sum();

    /** The admitted queries that cost money, by the name of their tenant's limits. */
    private final Map<String, Sum> billed = new TreeMap<>();

    public Bills(Estate estate) {
        this.estate = estate;
    }

    public void add(TraceLine line, Decision decision) {
        offered.add(line, 0);
        if (decision instanceof Decision.Admission admission
                && admission.placement().usd() > 0) {
            billed.computeIfAbsent(estate.rulesOf(line.query().tenant()).name(), tenant -> new Sum())
                    .add(line, admission.placement().usd());
        }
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
        return new Totals(
                tracesPerMonth * usd + MONTH_DAYS * upkeepUsdPerDay,
                summary.refusedQueriesPercent() + percent(queries, (double) offered.queries),
                summary.refusedPercent() + percent(value, offered.value),
                Math.max(0, summary.workPercent() - percent(work, offered.work)),
                overruns);
    }

    private Totals.@Nullable Overrun overrun(String tenant, BillingPeriod period, Sum sum, double tracesPerMonth) {
        Double budgetUsd = period.capOf(estate.rulesOf(tenant));
        double wantedUsd = tracesPerMonth * sum.usd / (period == BillingPeriod.DAY ? MONTH_DAYS : 1);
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
