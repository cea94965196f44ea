package dev.tollgate.benchmarks.planner;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.Policies;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Times each plan of the default policy inside a whole replay, with the leader's own room and cold caches. The arguments
 * are a seed, and then workloads, such as {@code day}, or {@code wide:300} for five minutes on that many sites.
 */
public final class PlanningTime {
    private PlanningTime() {}

    public static void main(String[] arguments) {
        System.out.println("| workload | plans | mean µs | median | p99 | p99.9 |\n" + "| --- ".repeat(6) + "|");
        long seed = Long.parseLong(arguments[0]);
        List<String> names = List.of(arguments).subList(1, arguments.length);
        // The first replay only warms the compiler.
        nanos(workload(names.get(0), seed));
        for (String name : names) {
            long[] nanos = nanos(workload(name, seed));
            System.out.printf(
                    "| %s | %d | %.1f | %.1f | %.0f | %.0f |%n",
                    name,
                    nanos.length,
                    LongStream.of(nanos).average().orElseThrow() / 1e3,
                    micros(nanos, 0.5),
                    micros(nanos, 0.99),
                    micros(nanos, 0.999));
        }
    }

    static Workload workload(String name, long seed) {
        String[] parts = name.split(":", 2);
        Workload usual = Workload.of(parts[0], seed);
        return parts.length == 1
                ? usual
                : usual.onSites(Integer.parseInt(parts[1])).withSeconds(300);
    }

    private static long[] nanos(Workload workload) {
        return nanos(workload.topology(), workload);
    }

    static long[] nanos(Topology topology, Iterable<TraceLine> trace) {
        LongStream.Builder nanos = LongStream.builder();
        Tap.replay(topology, trace, Policies.DEFAULT, (estate, planner) -> (query, value, room) -> {
            long start = CpuTime.nanos();
            Verdict verdict = planner.plan(query, value, room);
            nanos.add(CpuTime.nanos() - start);
            return verdict;
        });
        return nanos.build().sorted().toArray();
    }

    private static double micros(long[] sorted, double quantile) {
        return sorted[(int) (quantile * sorted.length)] / 1e3;
    }
}
