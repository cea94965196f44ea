package dev.tollgate.analysis.workload;

import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The tables of an estate, where their copies are, and which are in demand. */
final class SyntheticTables {
    /** @param confined whether its data must stay in its region */
    record Table(String name, List<String> copies, boolean confined) {}

    /** A site, with its tables from the hottest down. */
    static final class Store {
        final Site site;
        final List<Table> tables = new ArrayList<>();
        final List<String> region;
        double heat;

        Store(Site site, List<String> region) {
            this.site = site;
            this.region = region;
        }
    }

    /** Stores from which a query picks, by their heat. */
    record Pool(List<Store> stores, double[] heatSums, double cores) {
        static Pool of(List<Store> stores) {
            return new Pool(
                    stores,
                    Dice.runningSums(
                            stores.stream().mapToDouble(store -> store.heat).toArray()),
                    stores.stream()
                            .mapToDouble(store -> store.site.millicores() / 1e3)
                            .sum());
        }

        List<Store> pick(int count, Dice dice) {
            List<Store> picked = new ArrayList<>();
            while (picked.size() < Math.min(count, stores.size())) {
                Store store = stores.get(dice.weighted(heatSums));
                if (!picked.contains(store)) {
                    picked.add(store);
                }
            }
            return picked;
        }
    }

    private static final int TABLES_A_SITE = 40;
    private static final double[] TABLE_HEAT = Dice.zipf(TABLES_A_SITE, 1.1);
    private static final double COPIED_SHARE = 0.3;

    private final Dice dice;
    private List<Pool> regions;
    private Pool everywhere;

    SyntheticTables(Topology topology, Dice dice) {
        this.dice = dice;
        Map<String, List<Site>> byRegion = new LinkedHashMap<>();
        for (Site site : topology.sites()) {
            byRegion.computeIfAbsent(site.region(), name -> new ArrayList<>()).add(site);
        }
        regions = byRegion.values().stream().map(sites -> stock(sites, dice)).toList();
        everywhere = merged(regions);
    }

    List<Pool> regions() {
        return regions;
    }

    Pool everywhere() {
        return everywhere;
    }

    Table tableAt(Store store) {
        return store.tables.get(dice.weighted(TABLE_HEAT));
    }

    /** Makes other sites the hot ones. */
    void reshuffle() {
        List<Store> stores = everywhere.stores();
        for (int i = stores.size() - 1; i > 0; i--) {
            Store other = stores.get(dice.below(i + 1));
            double heat = other.heat;
            other.heat = stores.get(i).heat;
            stores.get(i).heat = heat;
        }
        regions = regions.stream().map(region -> Pool.of(region.stores())).toList();
        everywhere = merged(regions);
    }

    /** The running sums of the regions' shares of the traffic, at this point of their day. */
    double[] sun(double swing, double days) {
        double[] shares = new double[regions.size()];
        Arrays.setAll(shares, region -> {
            double phase = 2 * Math.PI * (days + (double) region / shares.length);
            return regions.get(region).cores() * (1 + swing * StrictMath.sin(phase));
        });
        return Dice.runningSums(shares);
    }

    private static Pool merged(List<Pool> regions) {
        return Pool.of(regions.stream().flatMap(pool -> pool.stores().stream()).toList());
    }

    private static Pool stock(List<Site> sites, Dice dice) {
        List<String> names = sites.stream().map(Site::name).sorted().toList();
        double meanServers = sites.stream().mapToInt(Site::servers).average().orElseThrow();
        List<Store> stores = new ArrayList<>();
        for (Site site : sites) {
            Store store = new Store(site, names);
            // Larger sites hold more of the data, but not in proportion.
            store.heat = StrictMath.pow(stores.size() + 1, -0.8) * Math.sqrt((site.servers() + 1) / (meanServers + 1));
            IntStream.range(0, TABLES_A_SITE).forEach(rank -> store.tables.add(table(store, rank, dice)));
            stores.add(store);
        }
        return Pool.of(stores);
    }

    private static Table table(Store store, int rank, Dice dice) {
        String home = store.site.name();
        List<String> others =
                store.region.stream().filter(name -> !name.equals(home)).toList();
        boolean copied = !others.isEmpty() && dice.chance(COPIED_SHARE);
        return new Table(home + ".t" + rank, copied ? List.of(home, dice.oneOf(others)) : List.of(home), rank % 7 == 3);
    }
}
