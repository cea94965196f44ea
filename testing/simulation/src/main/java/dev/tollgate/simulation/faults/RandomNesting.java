package dev.tollgate.simulation.faults;

import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantLimitBuilder;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts tenants under up to three levels of others, with weights and limits on runs. It has dice of its own. */
final class RandomNesting {
    /** This seed and the 999,999 after it have nested tenants. The others are drawn as they were before there were any. */
    static final long FIRST_SEED = 1_000_000;

    /** Each is under the one before. */
    private static final List<String> GROUPS = List.of("company", "division", "department");

    private final FaultDice dice;

    private RandomNesting(FaultDice dice) {
        this.dice = dice;
    }

    static @Nullable RandomNesting of(long seed) {
        return seed / FIRST_SEED == 1
                        || (RandomResources.areIn(seed) && seed % 2 == 0)
                        || (RandomTours.areIn(seed) && seed % 4 < 2)
                ? new RandomNesting(new FaultDice(Long.rotateLeft(seed, 32)))
                : null;
    }

    static List<TenantLimit> flattened(List<TenantLimit> tenants) {
        return tenants.stream()
                .filter(tenant -> !GROUPS.contains(tenant.name()))
                .map(tenant -> tenant.toBuilder().parent(null).build())
                .toList();
    }

    /** Draws them afresh, so an edit also gives tenants with running queries other parents. */
    Topology addTo(Topology flat) {
        List<TenantLimit> tenants = new ArrayList<>();
        String above = null;
        for (String name : GROUPS) {
            tenants.add(withRunLimits(group(name, flat.sites()).parent(above)));
            above = name;
        }
        for (TenantLimit tenant : flat.tenants()) {
            tenants.add(tenant.name().equals(RandomEstate.UNLIMITED_TENANT) ? tenant : nested(tenant.toBuilder()));
        }
        if (tenants.stream().noneMatch(tenant -> tenant.name().equals("red"))) {
            tenants.add(nested(TenantLimit.named("red")));
        }
        return new Topology(flat.sites(), flat.links(), tenants);
    }

    private TenantLimit nested(TenantLimitBuilder tenant) {
        return withRunLimits(tenant.parent(dice.chance(0.85) ? dice.pick(GROUPS) : null));
    }

    /** {@link RandomPromises} leaves one core of each server, and the groups take at most three quarters of it. */
    private TenantLimitBuilder group(String name, List<Site> sites) {
        Map<String, Double> cores = new TreeMap<>();
        if (dice.chance(0.3)) {
            sites.stream()
                    .filter(site -> site.servers() > 0 && dice.chance(0.5))
                    .forEach(site -> cores.put(site.name(), 0.25));
        }
        return TenantLimit.named(name)
                .maxCores(dice.chance(0.4) ? (double) dice.between(4, 32) : null)
                .maxGbps(dice.chance(0.2) ? (double) dice.between(1, 6) : null)
                .maxDailyUsd(dice.chance(0.2) ? dice.scale(0.005, 2) : null)
                .maxMonthlyUsd(dice.chance(0.1) ? dice.scale(0.005, 2) : null)
                .maxLeaseS(dice.chance(0.05) ? 60.0 : null)
                .maxQueryUsd(dice.chance(0.05) ? dice.scale(0.005, 0.5) : null)
                .guaranteedCores(cores);
    }

    private TenantLimit withRunLimits(TenantLimitBuilder tenant) {
        return tenant.maxRunning(dice.chance(0.3) ? dice.between(1, 8) : null)
                .weight(dice.chance(0.15) ? dice.scale(0.1, 10) : null)
                .maxRunS(dice.chance(0.2) ? dice.scale(1, 60) : null)
                .build();
    }
}
