package dev.tollgate.benchmarks.scale;

import dev.tollgate.analysis.workload.Estates;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Topology;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.world.Scheduler;
import dev.tollgate.replay.world.World;
import java.lang.management.ManagementFactory;
import java.util.Locale;

/**
 * What the mean leader spends, sends, logs and keeps on an estate of some size. It runs the real leaders and ledgers in
 * virtual time, and encodes their messages and records as a node would. Each argument is one size, as {@code
 * SITES,CELLS,TENANTS,QUERIES_PER_SECOND_AND_CELL}. A rate of 0 measures only the idle estate.
 */
public final class Growth {
    private final String size;
    private final World world;
    private final Meter meter;
    private final UnevenTraffic traffic;

    private Growth(String size) {
        this.size = size;
        String[] figures = size.split(",", -1);
        int cells = Integer.parseInt(figures[1]);
        traffic = new UnevenTraffic(Integer.parseInt(figures[2]), cells * Double.parseDouble(figures[3]));
        Topology plain = Estates.synthetic(Integer.parseInt(figures[0]), 1);
        Topology topology = new Topology(plain.sites(), plain.links(), traffic.limits());
        ClusterConfig config =
                ClusterConfig.found(topology, CellLayout.of(topology, cells, 3)).withClusterId("0123456789abcdef");
        world = new World(new Estate(config), Policies.named(Policies.DEFAULT));
        meter = new Meter(config);
        world.found(config, meter);
    }

    public static void main(String[] args) {
        System.out.println("size phase " + Meter.COLUMNS + " heap_MB outcomes");
        for (String size : args) {
            new Growth(size).run();
        }
    }

    private void run() {
        measure("founding", 10);
        measure("idle", 20);
        world.group(0).leader().crash();
        world.group(0).elect(1, 0);
        measure("election", 5);
        if (!traffic.isNone()) {
            traffic.start(world);
            measure("first-use", 60);
            measure("steady", 30);
        }
    }

    private void measure(String phase, int seconds) {
        meter.start();
        world.scheduler().runUntil(world.scheduler().now() + seconds * Scheduler.SECOND);
        String figures = meter.perLeaderAndSecond(seconds);
        System.gc();
        double heapMb = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / 1e6;
        System.out.printf(
                Locale.ROOT,
                "%s %s %s %.1f %s%n",
                size,
                phase,
                figures,
                heapMb / world.groups().size(),
                traffic.takeOutcomes());
    }
}
