package dev.tollgate.analysis.report;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** A change that might cut refusals, and is worth a replay to find out. */
record Remedy(String description, UnaryOperator<ReportScenario> edit) {
    static final int WAIT_S = 60;

    /** Prices refuse queries before a resource is full, and cells cannot use what each other has borrowed. */
    private static final double HEADROOM = 1.25;

    /** Sizes that are closer than this are not worth a replay each. */
    private static final double DISTINCT = 1.2;

    static Remedy waiting() {
        return new Remedy(
                "Let every query wait at least " + WAIT_S + " s for room (max_wait_s)",
                now -> now.withLeastWaitS(WAIT_S));
    }

    /** Ways to remove an obstacle, the smallest first. The last has room for the peak of what it refused. */
    static List<Remedy> sizesFor(Obstacle obstacle, ReportScenario now) {
        Estate estate = Estate.of(now.topology());
        List<Remedy> sizes = new ArrayList<>();
        if (obstacle.kind() == Obstacle.Kind.GUARANTEES) {
            addLowerGuarantees(sizes, obstacle, estate, 1);
            if (obstacle.peakUse().values().stream().anyMatch(cores -> cores > 0)) {
                addLowerGuarantees(sizes, obstacle, estate, 0.5);
            }
            return sizes;
        }
        double enough = Math.max(obstacle.wanted(), obstacle.capacity()) * (obstacle.contended() ? HEADROOM : 1);
        double halfway = Math.sqrt(obstacle.capacity() * enough);
        if (obstacle.contended() && halfway > 0 && enough > DISTINCT * halfway) {
            sizes.add(enlargement(obstacle, halfway, estate));
        }
        sizes.add(enlargement(obstacle, enough, estate));
        return sizes.stream().filter(remedy -> remedy.canBeMade(now)).toList();
    }

    static Remedy together(List<Remedy> all) {
        return new Remedy(
                "Make these changes together. "
                        + all.stream().map(Remedy::description).collect(Collectors.joining(". ")),
                now -> {
                    ReportScenario edited = now;
                    for (Remedy one : all) {
                        edited = one.edit().apply(edited);
                    }
                    return edited;
                });
    }

    /** A change past the topology's limits is no advice. */
    private boolean canBeMade(ReportScenario now) {
        try {
            return !edit.apply(now).equals(now);
        } catch (InvalidInputException pastALimit) {
            return false;
        }
    }

    private static Remedy enlargement(Obstacle obstacle, double size, Estate estate) {
        double to = BigDecimal.valueOf(size)
                .round(new MathContext(3, RoundingMode.UP))
                .doubleValue();
        return switch (obstacle.kind()) {
            case SITE, GUARANTEES -> largerSite(estate.site(estate.siteIndex(obstacle.name())), size);
            case LINK -> fasterLink(obstacle, to);
            case RESOURCE, RESOURCE_QUOTA -> moreOfAResource(obstacle, Math.ceil(to));
            case CORE_QUOTA -> higherLimit(obstacle, "max_cores", to);
            case BANDWIDTH_QUOTA -> higherLimit(obstacle, "max_gbps", to);
            case RUNNING_QUOTA -> higherLimit(obstacle, "max_running", Math.ceil(to));
            case DAILY_BUDGET -> higherLimit(obstacle, "max_daily_usd", to);
            case MONTHLY_BUDGET -> higherLimit(obstacle, "max_monthly_usd", to);
            case CORE_HOURS -> higherLimit(obstacle, "max_daily_core_hours", to);
            case BILL_CAP -> noLimit(obstacle, "max_query_usd");
            case RUN_CAP -> noLimit(obstacle, "max_run_s");
            case LEASE_CAP -> noLimit(obstacle, "max_lease_s");
        };
    }

    private static Remedy largerSite(Site site, double cores) {
        int servers = Math.max(site.servers() + 1, (int) Math.ceil(cores / site.coresPerServer()));
        return new Remedy(
                "Enlarge the site " + site.name() + span(site.servers(), servers) + " servers",
                now -> now.withServers(site.name(), servers));
    }

    private static Remedy moreOfAResource(Obstacle obstacle, double to) {
        int slash = obstacle.name().lastIndexOf('/');
        String holder = obstacle.name().substring(0, slash);
        String name = obstacle.name().substring(slash + 1);
        String span = span(obstacle.capacity(), to);
        return obstacle.kind() == Obstacle.Kind.RESOURCE
                ? new Remedy(
                        "Raise the " + name + " of the site " + holder + span,
                        now -> now.withResource(holder, name, to))
                : new Remedy(
                        "Raise the max_resources." + name + " of " + tenant(holder) + span,
                        now -> now.withLimit(holder, "max_resources." + name, to));
    }

    private static Remedy fasterLink(Obstacle link, double gbps) {
        String[] ends = link.name().split(Obstacle.BOTH_WAYS, -1);
        return new Remedy(
                "Speed up the link between " + ends[0] + " and " + ends[1] + span(link.capacity(), gbps) + " Gbit/s",
                now -> now.withGbps(ends[0], ends[1], gbps));
    }

    private static Remedy higherLimit(Obstacle limit, String field, double to) {
        return new Remedy(
                "Raise the " + field + " of " + tenant(limit.name()) + span(limit.capacity(), to),
                now -> now.withLimit(limit.name(), field, to));
    }

    private static Remedy noLimit(Obstacle limit, String field) {
        return new Remedy(
                "Remove the " + field + " of " + tenant(limit.name()), now -> now.withoutLimit(limit.name(), field));
    }

    private static String tenant(String name) {
        return name.equals(TenantLimit.OTHERS) ? "the unlisted tenants (*)" : "the tenant " + name;
    }

    /** Each tenant is left that share of the most that it used of its guarantee. */
    private static void addLowerGuarantees(List<Remedy> sizes, Obstacle obstacle, Estate estate, double share) {
        String site = obstacle.name();
        Map<String, Double> lowered = new TreeMap<>();
        List<String> changes = new ArrayList<>();
        obstacle.peakUse().forEach((tenant, peak) -> {
            double from =
                    requireNonNull(estate.rulesOf(tenant).guaranteedCores().get(site));
            double to = Math.ceil(share * Math.min(from, peak));
            if (to < from) {
                lowered.put(tenant, to);
                changes.add(tenant(tenant) + span(from, to));
            }
        });
        if (!lowered.isEmpty()) {
            sizes.add(new Remedy(
                    "Lower the guaranteed_cores at " + site + " of " + String.join(", and of ", changes), now -> {
                        ReportScenario edited = now;
                        for (var tenant : lowered.entrySet()) {
                            edited = edited.withGuarantee(tenant.getKey(), site, tenant.getValue());
                        }
                        return edited;
                    }));
        }
    }

    private static String span(double from, double to) {
        return " from " + plain(from) + " to " + plain(to);
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
    }
}
