package dev.tollgate.audit;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.TenantLimit;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;

/** Adds up the bills of every cell's admissions and relays' claims, a fenced cell's too, by the budget and the date that they had. */
final class Bills {
    private record Account(String budget, long period) {}

    /** In millionths of a dollar. */
    private final Map<Account, Long> spent = new LinkedHashMap<>();

    void add(TenantLimit tenant, Instant time, double usd) {
        for (BillingPeriod period : BillingPeriod.values()) {
            if (period.capOf(tenant) != null) {
                spent.merge(
                        new Account(period.budgetName(tenant.name()), period.at(time.toEpochMilli())),
                        Math.round(usd * 1e6),
                        Long::sum);
            }
        }
    }

    void check(Map<String, Long> capacities, Findings findings) {
        spent.forEach((account, total) -> {
            long budget = capacities.getOrDefault(account.budget(), 0L);
            if (total > budget) {
                findings.add(
                        Promise.CAPACITY,
                        "in one period, $" + total / 1e6 + " was admitted on " + account.budget() + ", which is $"
                                + budget / 1e6);
            }
        });
    }
}
