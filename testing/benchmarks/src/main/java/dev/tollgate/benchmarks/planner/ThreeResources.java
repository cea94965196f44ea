package dev.tollgate.benchmarks.planner;

import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Gives a workload three named resources. An input needs from half to one and a half times its cores' share of each. */
final class ThreeResources {
    private static final double CORES_PER_GPU = 16;

    private ThreeResources() {}

    static Topology addTo(Topology topology) {
        return topology.withSites(topology.sites().stream()
                        .map(site -> {
                            double cores = (double) site.servers() * site.coresPerServer();
                            return site.withResources(Map.of(
                                    "memory_gb",
                                    4 * cores,
                                    "scratch_gb",
                                    50 * cores,
                                    "gpus",
                                    Math.ceil(cores / CORES_PER_GPU)));
                        })
                        .toList())
                .withWholeResources(List.of("gpus"));
    }

    /** Every input needs memory and scratch space, and those of that share of the queries need whole GPUs too. */
    static Iterable<TraceLine> addTo(Iterable<TraceLine> trace, double withGpus, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<TraceLine> lines = new ArrayList<>();
        for (TraceLine line : trace) {
            double gpusPerCore = random.nextDouble() < withGpus ? 1 / CORES_PER_GPU : 0;
            lines.add(line.withQuery(line.query()
                    .withInputs(line.query().inputs().stream()
                            .map(input -> input.withResources(Map.of(
                                    "memory_gb", 4 * input.cores() * random.nextDouble(0.5, 1.5),
                                    "scratch_gb", 50 * input.cores() * random.nextDouble(0.5, 1.5),
                                    "gpus", Math.rint(gpusPerCore * input.cores() * random.nextDouble(0.5, 1.5)))))
                            .toList())));
        }
        return lines;
    }
}
