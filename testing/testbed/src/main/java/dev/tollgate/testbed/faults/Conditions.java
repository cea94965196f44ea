package dev.tollgate.testbed.faults;

import dev.tollgate.deploy.layout.Resilience;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.Options;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The cluster and the traffic of one run.
 *
 * @param seed picks the traffic and the faults. Real processes never repeat their timing.
 * @param cells null for one in each region
 * @param replicas null for the default
 * @param pushy whether some queries outbid any price, which fills resources to the last unit but distorts the refusals
 * @param basePort null for any free range
 */
public record Conditions(
        Topology topology,
        long seed,
        double perMinute,
        @Nullable Integer cells,
        @Nullable Integer replicas,
        Clocks.Mode clocks,
        boolean pushy,
        @Nullable Integer basePort,
        Resilience resilience) {

    public static Conditions of(
            Topology topology, long seed, double perMinute, @Nullable Integer cells, @Nullable Integer basePort) {
        return new Conditions(
                topology, seed, perMinute, cells, null, Clocks.Mode.TRUE, true, basePort, Resilience.UNCHANGED);
    }

    /** For a script that needs these very sites, with a cell in each region. */
    Conditions withTopology(Topology other) {
        return new Conditions(other, seed, perMinute, null, 3, clocks, pushy, basePort, resilience);
    }

    /** The traffic then has tenants with budgets and guarantees, and replaces some of its queries. */
    Conditions withTenants() {
        return new Conditions(
                CrowdTenants.addTo(topology), seed, perMinute, cells, replicas, clocks, pushy, basePort, resilience);
    }

    Conditions withRateTimes(double factor) {
        return new Conditions(topology, seed, perMinute * factor, cells, replicas, clocks, pushy, basePort, resilience);
    }

    Conditions withCellAtEachSite() {
        return new Conditions(
                topology, seed, perMinute, topology.sites().size(), replicas, clocks, pushy, basePort, resilience);
    }

    public Conditions withReplicas(int count) {
        return new Conditions(topology, seed, perMinute, cells, count, clocks, pushy, basePort, resilience);
    }

    Conditions withClocks(Clocks.Mode mode) {
        return new Conditions(topology, seed, perMinute, cells, replicas, mode, pushy, basePort, resilience);
    }

    Conditions withPlainValues() {
        return new Conditions(topology, seed, perMinute, cells, replicas, clocks, false, basePort, resilience);
    }

    public Conditions withResilience(Resilience other) {
        return new Conditions(topology, seed, perMinute, cells, replicas, clocks, pushy, basePort, other);
    }

    Options options() {
        return new Options(topology, cells, replicas, null, null, null, true, basePort, null, Map.of(), resilience);
    }
}
