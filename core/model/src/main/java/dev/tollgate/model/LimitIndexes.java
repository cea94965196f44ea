package dev.tollgate.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The resources that a tenant's queries count against, from its own level up. A nested tenant has about ten, and building
 * and looking up their names for each query cost more than all else in checking it. Callers must not change the arrays.
 *
 * @param dollars the budgets of money
 * @param keptCores see {@link Estate#keptCoresOf}
 */
public record LimitIndexes(
        List<Cap> quotas,
        int[] bandwidth,
        int[] dollars,
        int[] coreHours,
        List<String> coreHourNames,
        List<String> keptCores) {
    static final LimitIndexes NONE =
            new LimitIndexes(List.of(), new int[0], new int[0], new int[0], List.of(), List.of());

    /** One quota. It has a kind, or else the name of one of the {@link NamedResources}. */
    public record Cap(
            int resource, @Nullable Quota kind, @Nullable String named) {}

    static LimitIndexes of(Tenant tenant, Estate estate, Predicate<String> isKeptCores) {
        List<Cap> quotas = new ArrayList<>();
        List<String> dollars = new ArrayList<>();
        for (TenantLimit level : tenant.levels()) {
            for (Quota quota : Quota.ALL) {
                if (quota.isSetBy(level)) {
                    quotas.add(new Cap(estate.resourceIndex(quota.resourceName(level.name())), quota, null));
                }
            }
            for (String name : level.maxResources().keySet()) {
                quotas.add(new Cap(estate.resourceIndex(NamedResources.quotaName(name, level.name())), null, name));
            }
            for (BillingPeriod period : BillingPeriod.values()) {
                if (period.capOf(level) != null) {
                    dollars.add(period.budgetName(level.name()));
                }
            }
        }
        List<String> coreHours = namesAtLevels(
                        tenant,
                        level -> level.maxDailyCoreHours() == null
                                ? Stream.empty()
                                : Stream.of(CoreHours.budgetName(level.name())))
                .map(name -> estate.resource(estate.resourceIndex(name)).name())
                .toList();
        return new LimitIndexes(
                List.copyOf(quotas),
                quotas.stream()
                        .filter(cap -> cap.kind == Quota.BANDWIDTH)
                        .mapToInt(Cap::resource)
                        .toArray(),
                dollars.stream().mapToInt(estate::resourceIndex).toArray(),
                coreHours.stream().mapToInt(estate::resourceIndex).toArray(),
                coreHours,
                namesAtLevels(
                                tenant,
                                level -> Stream.of(KeptCores.restOf(level.name()), KeptCores.keptFor(level.name())))
                        .filter(isKeptCores)
                        .toList());
    }

    private static Stream<String> namesAtLevels(Tenant tenant, Function<TenantLimit, Stream<String>> names) {
        return tenant.levels().stream().flatMap(names);
    }
}
