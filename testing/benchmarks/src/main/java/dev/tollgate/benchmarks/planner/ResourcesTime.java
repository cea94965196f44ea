package dev.tollgate.benchmarks.planner;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Query;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.Policies;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * What three named resources add to a plan's CPU time. Inside a replay, each query is planned with and without them, in the
 * same room and in alternating order, so a busy machine slows both alike. The plan without them then meets cores that they
 * have left idle, so it also compares two replays, of an estate with them and of one with none, which run side by side. The arguments are a seed, the share of the queries
 * that need whole GPUs, and workloads as for {@link PlanningTime}.
 */
public final class ResourcesTime {
    private final long[] nanos = new long[2];
    private long plans;
    private double betweenReplays;

    private ResourcesTime() {}

    public static void main(String[] arguments) {
        System.out.println(
                "| workload | plans | mean µs without | with | ratio | between replays |\n" + "| --- ".repeat(6) + "|");
        long seed = Long.parseLong(arguments[0]);
        double withGpus = Double.parseDouble(arguments[1]);
        // The first replay only warms the compiler.
        new ResourcesTime().replay(arguments[2], seed, withGpus);
        for (String name : List.of(arguments).subList(2, arguments.length)) {
            ResourcesTime time = new ResourcesTime();
            time.replay(name, seed, withGpus);
            double without = time.nanos[0] / 1e3 / (double) time.plans;
            double with = time.nanos[1] / 1e3 / (double) time.plans;
            System.out.printf(
                    "| %s | %d | %.1f | %.1f | %.2f | %.2f |%n",
                    name, time.plans, without, with, with / without, time.betweenReplays);
        }
    }

    private void replay(String name, long seed, double withGpus) {
        Workload workload = PlanningTime.workload(name, seed);
        Topology topology = ThreeResources.addTo(workload.topology());
        Iterable<TraceLine> trace = ThreeResources.addTo(workload, withGpus, seed);
        Tap.replay(
                topology,
                trace,
                Policies.DEFAULT,
                (estate, planner) -> (query, value, room) -> planBoth(planner, query, value, room));
        CompletableFuture<Double> plain = CompletableFuture.supplyAsync(
                () -> meanNanos(workload.topology(), workload), task -> new Thread(task).start());
        betweenReplays = meanNanos(topology, trace) / plain.join();
    }

    private static double meanNanos(Topology topology, Iterable<TraceLine> trace) {
        return LongStream.of(PlanningTime.nanos(topology, trace)).average().orElseThrow();
    }

    private Verdict planBoth(Planner planner, Query query, double value, AvailableCapacity room) {
        Query[] queries = {
            query.withInputs(query.inputs().stream()
                    .map(input -> input.withResources(Map.of()))
                    .toList()),
            query
        };
        Verdict[] verdicts = new Verdict[2];
        plans++;
        for (int turn = 0; turn < 2; turn++) {
            int which = (int) ((plans + turn) % 2);
            long start = CpuTime.nanos();
            verdicts[which] = planner.plan(queries[which], value, room);
            nanos[which] += CpuTime.nanos() - start;
        }
        return verdicts[1];
    }
}
