package dev.tollgate.spark.run;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Pin;
import dev.tollgate.spark.executors.PinnedRdd;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.DeterministicLevel;
import org.apache.spark.rdd.RDD;
import org.apache.spark.util.LongAccumulator;

/**
 * Runs partitions at one site, on the cores that the stage may use. Spark cannot limit a job's tasks once it has begun,
 * so on cores that may be taken back the partitions run as several short jobs, one after another.
 */
record Batches(SparkContext context, Cores cores, Pin pin, LongAccumulator cpuNanos) {
    /** Cores come back after about this long. Shorter jobs would leave more of them idle behind the slowest task. */
    private static final double BATCH_S = 3;

    /** The first partitions may be the quick ones, as after a filter. */
    private static final double MOST_GROWTH = 8;

    /** Gives {@code job} each batch of the partitions, in order. There is always at least one. */
    <T, R> List<R> run(RDD<T> rows, Function<RDD<T>, R> job) {
        int partitions = rows.getNumPartitions();
        // Spark starts such a job again if its input is made anew, and would not know of the earlier batches.
        boolean indivisible = rows.outputDeterministicLevel().equals(DeterministicLevel.INDETERMINATE());
        List<R> results = new ArrayList<>();
        long perTask = 1;
        int from = 0;
        do {
            try (Cores.Grant grant = take(Math.max(1, Math.min(pin.cores(), partitions - from)))) {
                int to = grant.lasts || indivisible
                        ? partitions
                        : (int) Math.min(partitions, from + grant.count * perTask);
                long startNanos = System.nanoTime();
                results.add(job.apply(new PinnedRdd<>(rows, from, to, pin.withCores(grant.count), cpuNanos)));
                perTask = nextPerTask(perTask, (System.nanoTime() - startNanos) / 1e9);
                from = to;
            }
        } while (from < partitions);
        return results;
    }

    /** For a job that cannot be divided. */
    <R> R once(int wanted, Function<Pin, R> job) {
        try (Cores.Grant grant = take(wanted)) {
            return job.apply(pin.withCores(grant.count));
        }
    }

    static long nextPerTask(long perTask, double tookS) {
        return (long) Math.max(1, perTask * Math.min(MOST_GROWTH, BATCH_S / tookS));
    }

    private Cores.Grant take(int wanted) {
        return Cancellation.during(context, () -> {
            try {
                return cores.take(pin.site().name(), wanted);
            } catch (InterruptedException fault) {
                throw new PlacementException("The query was interrupted.", fault);
            }
        });
    }
}
