package dev.tollgate.analysis.report;

import dev.tollgate.analysis.report.Obstacles.Obstacle;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;

/** A change that might cut refusals, and is worth a replay to find out. */
record Remedy(String description, ReportScenario scenario) {
    private static final int TRIED_OF_EACH_KIND = 3;
    private static final double LEAST_BLAME_SHARE = 0.1;
    private static final double SITE_GROWTH = 1.25;
    private static final double LINK_AND_QUOTA_GROWTH = 2;
    private static final int WAIT_S = 60;

    /** @param longestWaitS the most that a query of the trace may wait already */
    static List<Remedy> candidates(ReportScenario now, List<Obstacle> obstacles, double longestWaitS) {
        List<Remedy> remedies = new ArrayList<>();
        for (Resource.Kind kind : Resource.Kind.values()) {
            obstacles.stream()
                    .filter(obstacle -> obstacle.kind() == kind)
                    .filter(obstacle -> obstacle.blame()
                            >= LEAST_BLAME_SHARE * obstacles.get(0).blame())
                    .limit(TRIED_OF_EACH_KIND)
                    .forEach(obstacle -> addEnlargement(remedies, now, obstacle));
        }
        if (!obstacles.isEmpty() && longestWaitS < WAIT_S) {
            remedies.add(new Remedy(
                    "Let every query wait up to " + WAIT_S + " s for room (max_wait_s)", now.withMaxWaitS(WAIT_S)));
        }
        return remedies;
    }

    private static void addEnlargement(List<Remedy> remedies, ReportScenario now, Obstacle obstacle) {
        try {
            remedies.add(
                    switch (obstacle.kind()) {
                        case COMPUTE -> largerSite(now, obstacle);
                        case LINK -> fasterLink(now, obstacle);
                        case QUOTA -> higherQuota(now, obstacle);
                    });
        } catch (InvalidInputException pastALimit) {
            // A change that no user could make is no advice.
        }
    }

    private static Remedy largerSite(ReportScenario now, Obstacle obstacle) {
        Estate estate = Estate.of(now.topology());
        Site site = estate.site(estate.siteIndex(obstacle.name()));
        double millicores = Math.max(SITE_GROWTH * obstacle.capacity(), (double) obstacle.needed());
        int servers = Math.max(site.servers() + 1, (int) Math.ceil(millicores / 1000 / site.coresPerServer()));
        return new Remedy(
                "Enlarge the site " + site.name() + " from " + site.servers() + " to " + servers + " servers",
                now.withServers(site.name(), servers));
    }

    private static Remedy fasterLink(ReportScenario now, Obstacle obstacle) {
        String[] ends = obstacle.name().split(Obstacles.BOTH_WAYS, -1);
        BigDecimal gbps = grown(obstacle, 1e6);
        return new Remedy(
                "Speed up the link between " + ends[0] + " and " + ends[1] + span(obstacle, 1e6) + " Gbit/s",
                now.withGbps(ends[0], ends[1], gbps.doubleValue()));
    }

    private static Remedy higherQuota(ReportScenario now, Obstacle obstacle) {
        String tenant = obstacle.name().substring(obstacle.name().indexOf(':') + 1);
        String start = "Raise the quota of the tenant " + tenant;
        if (obstacle.name().equals(Resource.coreQuotaName(tenant))) {
            return new Remedy(
                    start + span(obstacle, 1e3) + " cores",
                    now.withMaxCores(tenant, grown(obstacle, 1e3).doubleValue()));
        }
        if (obstacle.name().equals(Resource.bandwidthQuotaName(tenant))) {
            return new Remedy(
                    start + span(obstacle, 1e6) + " Gbit/s",
                    now.withMaxGbps(tenant, grown(obstacle, 1e6).doubleValue()));
        }
        throw new InvalidInputException(obstacle.name(), "is not a quota of cores or bandwidth.");
    }

    private static String span(Obstacle obstacle, double unit) {
        return " from "
                + BigDecimal.valueOf(obstacle.capacity() / unit)
                        .stripTrailingZeros()
                        .toPlainString() + " to " + grown(obstacle, unit).toPlainString();
    }

    private static BigDecimal grown(Obstacle obstacle, double unit) {
        return BigDecimal.valueOf(
                        Math.max(LINK_AND_QUOTA_GROWTH * obstacle.capacity(), (double) obstacle.needed()) / unit)
                .round(new MathContext(3, RoundingMode.UP))
                .stripTrailingZeros();
    }
}
