package dev.tollgate.benchmarks.scale;

import static dev.tollgate.benchmarks.scale.StandInSettings.MS;
import static dev.tollgate.benchmarks.scale.StandInSettings.S;

import dev.tollgate.admission.liveness.ProofOfLife;
import dev.tollgate.analysis.workload.Mix;
import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Cell;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Link;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The sites, links, tenants and delays of journal/three-hundred-sites.md. Each region is a cell. */
final class StandInEstate {
    final ClusterConfig config;
    final Estate estate;
    /** Null for plain traffic. */
    final @Nullable Mix mix;

    private final StandInSettings settings;
    /** Longer until the estate is filled, which lets the cells wait less for each other. */
    private long withinZone = 40 * MS;

    StandInEstate(StandInSettings settings) {
        this.settings = settings;
        List<List<Site>> regions = IntStream.range(0, settings.cells)
                .mapToObj(region -> IntStream.range(0, (settings.sites + settings.cells - 1 - region) / settings.cells)
                        .mapToObj(site -> new Site("r" + region + "s" + site, "r" + region, 300, 32))
                        .toList())
                .toList();
        List<TenantLimit> limits = new ArrayList<>();
        for (int tenant = 0; settings.limits && tenant < settings.tenants; tenant++) {
            int rank = tenant / settings.cells + 1;
            double cores = Math.max(200, Math.floorDiv(75_000, rank));
            limits.add(new TenantLimit("t" + tenant, cores, cores / 10, null));
        }
        List<Cell> layout = new ArrayList<>();
        for (List<Site> region : regions) {
            List<String> names = region.stream().map(Site::name).toList();
            layout.add(new Cell("r" + layout.size(), names, names.subList(0, 5)));
        }
        Topology topology = new Topology(regions.stream().flatMap(List::stream).toList(), mesh(regions), limits);
        mix = settings.mix ? new Mix(settings.seed) : null;
        if (mix != null) {
            topology = mix.mixed(topology, settings.tenants);
            topology = topology.withTenants(
                    topology.tenants().stream().map(this::withChosenFeatures).toList());
        }
        config = ClusterConfig.found(topology, layout).withClusterId("0123456789abcdef");
        estate = new Estate(config);
    }

    private TenantLimit withChosenFeatures(TenantLimit tenant) {
        return tenant.toBuilder()
                .weight(settings.weights ? tenant.weight() : null)
                .guaranteedCores(settings.guarantees ? tenant.guaranteedCores() : Map.of())
                .maxDailyCoreHours(settings.coreHours ? tenant.maxDailyCoreHours() : null)
                .build();
    }

    private static List<Link> mesh(List<List<Site>> regions) {
        SplittableRandom dice = new SplittableRandom(1);
        Map<String, Link> links = new LinkedHashMap<>();
        for (int region = 0; region < regions.size(); region++) {
            List<Site> here = regions.get(region);
            for (int site = 0; site < here.size(); site++) {
                for (int step : new int[] {1, 3}) {
                    Site to = here.get((site + step) % here.size());
                    double gbps = dice.nextBoolean() ? 25 : 40;
                    join(links, here.get(site), to, gbps, dice.nextDouble() < 0.2 ? 0.01 : 0.02, 6 + dice.nextInt(25));
                }
            }
            for (int step = 1; step <= Math.min(4, regions.size() / 2); step++) {
                List<Site> there = regions.get((region + step) % regions.size());
                for (int cable = 0; cable < (step <= 2 ? 2 : 1); cable++) {
                    Site from = here.get(dice.nextInt(here.size()));
                    Site to = there.get(dice.nextInt(there.size()));
                    join(
                            links,
                            from,
                            to,
                            dice.nextBoolean() ? 10 : 20,
                            dice.nextBoolean() ? 0.05 : 0.09,
                            30 + 25 * step);
                }
            }
        }
        return List.copyOf(links.values());
    }

    private static void join(Map<String, Link> links, Site a, Site b, double gbps, double usd, double rttMs) {
        if (!a.equals(b) && !links.containsKey(b.name() + ">" + a.name())) {
            links.putIfAbsent(a.name() + ">" + b.name(), new Link(a.name(), b.name(), gbps, usd, rttMs));
        }
    }

    /** No cell may be running. */
    void filled() {
        withinZone = 2 * MS;
    }

    /** One way. There are three zones, with round trips of 80, 140 and 150 ms. */
    long delay(int cell, int other) {
        int zone = cell * 3 / settings.cells;
        int otherZone = other * 3 / settings.cells;
        if (zone == otherZone) {
            return cell == other ? settings.hop : withinZone;
        }
        return switch (zone + otherZone) {
            case 1 -> 40 * MS;
            case 2 -> 70 * MS;
            default -> 75 * MS;
        };
    }

    /** When the site's agent next runs. Hosts differ, and each stops it for 8 ms at a time, and now and then for 60. */
    long runsAt(int site, long time) {
        if (settings.stolen == 0) {
            return time;
        }
        int cell = estate.cellOfSite(site);
        boolean besideReplica = config.cells()
                .get(cell)
                .replicaSites()
                .contains(estate.site(site).name());
        double share = Math.min(0.6, -Math.log(1 - chance(site, 0)) * settings.stolen / (besideReplica ? 1 : 3));
        long offset = (long) (chance(site, 1) * S);
        for (long at = time + offset; ; ) {
            if (chance(site, -at / (60 * MS)) < share / 5) {
                at += 60 * MS - at % (60 * MS);
            } else if (chance(site, at / (8 * MS)) < share * 4 / 5) {
                at += 8 * MS - at % (8 * MS);
            } else {
                return at - offset;
            }
        }
    }

    private static double chance(int site, long slot) {
        return new SplittableRandom(slot * 1000 + site).nextDouble();
    }

    long quickestProof(int cell, Placement placement) {
        long slowest = 0;
        for (int needed : ProofOfLife.neededBy(placement, estate)) {
            int from = estate.cellOfSite(estate.resource(needed).from());
            int to = estate.cellOfSite(estate.resource(needed).to());
            slowest = Math.max(slowest, delay(cell, from) + delay(from, to) + delay(to, cell));
        }
        return slowest;
    }

    /** As {@code bench --listed-tenants} picks them. */
    String tenant(int cell, SplittableRandom dice) {
        boolean away = dice.nextDouble() < 0.05;
        int count = away ? settings.tenants : (settings.tenants - cell + settings.cells - 1) / settings.cells;
        int rank = Math.min(count, (int) Math.pow(count + 1, dice.nextDouble())) - 1;
        int tenant = away ? rank : cell + settings.cells * rank;
        return mix == null
                ? "t" + tenant
                : config.topology().tenants().get(tenant).name();
    }

    /** That share of the traffic's queries, each of its usual size. */
    Workload workload(double share, double seconds) {
        return Workload.of(settings.shape, settings.seed)
                .on(estate.topology())
                .withPerMinute(60 * settings.rate * share)
                .withLoad(settings.load * share)
                .withSeconds(seconds);
    }

    int home(Query query) {
        return estate.homeOf(query.id());
    }

    boolean isUp(int site, long now) {
        return now < settings.lossAt || !settings.siteLost || site != estate.siteIndex("r" + settings.busiest() + "s0");
    }
}
