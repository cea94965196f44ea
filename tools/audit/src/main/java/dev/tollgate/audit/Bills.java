package dev.tollgate.audit;

import dev.tollgate.model.BillingPeriod;
import dev.tollgate.model.Event;
import dev.tollgate.model.TenantLimit;
import java.util.LinkedHashMap;
import java.util.Map;

/** Adds up the planned bills of every cell's admissions, a fenced cell's too, by the budget and the date that they had. */
final class Bills {
    private record Account(String budget, long period) {}

    /** In millionths of a dollar. */
    private final Map<Account, Long> spent = new LinkedHashMap<>();

    void add(TenantLimit tenant, Event.Admit admit) {
        for (BillingPeriod period : BillingPeriod.values()) {
            if (period.capOf(tenant) != null) {
                spent.merge(
                        new Account(
                                period.budgetName(tenant.name()),
                                period.at(admit.time().toEpochMilli())),
                        Math.round(admit.billedUsd() * 1e6),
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
