package dev.tollgate.analysis.workload;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantLimitBuilder;
import dev.tollgate.model.Topology;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The tenants of the {@link Mix}: teams, under groups of about 20, under departments of about ten groups. The teams come
 * first, busiest first, and are at home in the regions in turn. A group's teams share a region, and a department spans
 * several. All have quotas of cores and bandwidth. A fifth have budgets of core-hours, a tenth have weights, and one team in
 * fifty has guarantees at up to three sites.
 */
final class NestedTenants {
    private static final double BUDGETED_SHARE = 0.2;
    private static final double WEIGHTED_SHARE = 0.1;
    private static final double GUARANTEED_SHARE = 0.02;

    /** The busiest team's quota, as a share of its region's cores. That is about five times what it uses. */
    private static final double FIRST_QUOTA = 0.625;

    /** A parent's quota, as a share of what its children's rates would earn them. */
    private static final double PARENTS_PART = 0.8;

    /** For how long a budget pays for a full quota. */
    private static final double BUDGET_HOURS = 12;

    private static final double MOST_GUARANTEED_OF_A_SITE = 0.1;

    private final List<List<Site>> regions;
    private final Dice dice;
    private final int teams;
    private final int groups;
    private final int departments;

    /** By place in the list, the quota that the tenant's rate earns it. */
    private final double[] earnedCores;

    private final double leastCores;
    private final Map<String, Double> guaranteedAt = new HashMap<>();

    NestedTenants(List<Site> sites, int count, long seed) {
        regions = List.copyOf(sites.stream()
                .collect(groupingBy(Site::region, LinkedHashMap::new, toList()))
                .values());
        if (count < 3 * regions.size() || count > Topology.MAX_TENANTS) {
            throw new InvalidInputException(
                    "tenants",
                    "is " + count + ". Give a number from " + 3 * regions.size() + " to " + Topology.MAX_TENANTS + ".");
        }
        dice = new Dice(seed);
        groups = regions.size() * Math.max(1, count / 20 / regions.size());
        departments = Math.max(1, groups / 10);
        teams = count - groups - departments;
        leastCores = Math.max(200, cores(sites) / regions.size() / 600);
        earnedCores = new double[count];
        for (int tenant = 0; tenant < count; tenant++) {
            if (tenant < teams) {
                int rank = tenant / regions.size() + 1;
                earnedCores[tenant] = FIRST_QUOTA * cores(homeOf(tenant)) / rank;
            }
            if (tenant < teams + groups) {
                earnedCores[parentOf(tenant)] += PARENTS_PART * earnedCores[tenant];
            }
        }
    }

    List<TenantLimit> limits() {
        return IntStream.range(0, earnedCores.length).mapToObj(this::limit).toList();
    }

    private TenantLimit limit(int tenant) {
        double cores = Math.floor(
                tenant < teams ? Math.max(leastCores, earnedCores[tenant]) : 2 * leastCores + earnedCores[tenant]);
        TenantLimitBuilder limit =
                TenantLimit.named(nameOf(tenant)).maxCores(cores).maxGbps(cores / 10);
        if (tenant < teams + groups) {
            limit.parent(nameOf(parentOf(tenant)));
        }
        if (dice.chance(BUDGETED_SHARE)) {
            limit.maxDailyCoreHours(BUDGET_HOURS * cores);
        }
        if (dice.chance(WEIGHTED_SHARE)) {
            limit.weight(dice.oneOf(List.of(0.5, 2.0, 3.0)));
        }
        if (tenant < teams && dice.chance(GUARANTEED_SHARE)) {
            limit.guaranteedCores(guarantees(tenant));
        }
        return limit.build();
    }

    /** About what the team uses at each of those sites. */
    private Map<String, Double> guarantees(int team) {
        List<Site> home = homeOf(team);
        double cores = Math.max(2, Math.floor(earnedCores[team] / 5 / home.size()));
        Map<String, Double> guarantees = new HashMap<>();
        int first = dice.below(home.size());
        for (int step = 0; step < Math.min(3, home.size()); step++) {
            Site site = home.get((first + step) % home.size());
            double sum = guaranteedAt.getOrDefault(site.name(), 0.0) + cores;
            if (sum <= MOST_GUARANTEED_OF_A_SITE * cores(List.of(site))) {
                guaranteedAt.put(site.name(), sum);
                guarantees.put(site.name(), cores);
            }
        }
        return guarantees;
    }

    private List<Site> homeOf(int team) {
        return regions.get(team % regions.size());
    }

    private int parentOf(int tenant) {
        return tenant < teams ? teams + tenant % groups : teams + groups + (tenant - teams) % departments;
    }

    private String nameOf(int tenant) {
        if (tenant < teams) {
            return "t" + tenant;
        }
        return tenant < teams + groups ? "g" + (tenant - teams) : "d" + (tenant - teams - groups);
    }

    private static double cores(List<Site> sites) {
        return sites.stream().mapToLong(Site::millicores).sum() / 1e3;
    }
}
