package dev.tollgate.analysis.workload;

import dev.tollgate.model.Input;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Gives a workload memory. Half of its queries come to need mostly memory and the others mostly cores, and the load on each
 * is what the load on cores was. Sites differ in how much memory goes with a core.
 */
public final class MemoryNeeds {
    private static final double GB_PER_CORE = 4;

    /** In turn, as multiples of the mean. */
    private static final double[] RICHNESS = {0.5, 1, 1.5};

    /** What a query takes of the resource that it needs less, as a share of an even query's. */
    private static final double LIGHT = 0.25;

    private final SplittableRandom random;

    public MemoryNeeds(long seed) {
        random = new SplittableRandom(seed);
    }

    public static Topology addTo(Topology topology) {
        List<Site> sites = new ArrayList<>();
        for (Site site : topology.sites()) {
            double gb = GB_PER_CORE * RICHNESS[sites.size() % RICHNESS.length] * site.servers() * site.coresPerServer();
            Map<String, Double> resources = new TreeMap<>(site.resources());
            resources.putIfAbsent(NamedResources.MEMORY_GB, gb);
            sites.add(site.withResources(resources));
        }
        return topology.withSites(sites);
    }

    public TraceLine addTo(TraceLine line) {
        double ofCores = random.nextBoolean() ? LIGHT : 2 - LIGHT;
        return line.withQuery(line.query()
                .withInputs(line.query().inputs().stream()
                        .map(input -> new Input(
                                input.name(),
                                input.sites(),
                                input.gb(),
                                ofCores * input.cores(),
                                input.outputGb(),
                                input.splittable(),
                                input.group(),
                                input.allowedSites(),
                                input.days(),
                                Map.of(
                                        NamedResources.MEMORY_GB,
                                        Math.ceil(1e3 * (2 - ofCores) * GB_PER_CORE * input.cores()) / 1e3)))
                        .toList()));
    }
}
