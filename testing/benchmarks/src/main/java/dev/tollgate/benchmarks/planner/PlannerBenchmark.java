package dev.tollgate.benchmarks.planner;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.Estate;
import dev.tollgate.placement.Planner;
import dev.tollgate.placement.Verdict;
import dev.tollgate.pricing.Policies;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Plans the last queries of a replay again and again, each in the room that it met. The replay is abandoned while the
 * estate is still busy, so that the prices are those of a busy estate.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Fork(1)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 5, time = 1)
public class PlannerBenchmark {
    private static final int SKIPPED = 30_000;
    private static final int KEPT = 4_000;

    @Param({"day", "ocean", "wide"})
    public String workload = "";

    @Param(Policies.DEFAULT)
    public String policy = "";

    private final List<Supplier<Verdict>> plans = new ArrayList<>();
    private int seen;
    private int next;

    private static final class Enough extends RuntimeException {}

    @Setup
    public void replay() {
        try {
            Tap.replay(Workload.of(workload, 2), policy, this::recording);
            throw new IllegalStateException("The workload " + workload + " is too short.");
        } catch (Enough expected) {
            next = 0;
        }
    }

    @Benchmark
    public Verdict plan() {
        next = (next + 1) % KEPT;
        return plans.get(next).get();
    }

    private Planner recording(Estate estate, Planner planner) {
        return (query, value, room) -> {
            if (++seen > SKIPPED) {
                EstateSnapshot snapshot = EstateSnapshot.of(estate, room);
                plans.add(() -> planner.plan(query, value, snapshot));
            }
            if (plans.size() == KEPT) {
                throw new Enough();
            }
            return planner.plan(query, value, room);
        };
    }
}
