package dev.tollgate.spark.plan;

import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.exchange.EnsureRequirements;
import scala.Option;

/**
 * A scan that has a partition for each bucket saves Spark a shuffle, but a bucket mixes the files of several folders, so the
 * table must be read whole at one site. That is worth it only where the result depends on the partitions.
 */
final class Buckets {
    private Buckets() {}

    static boolean areReadBy(SparkPlan step) {
        return step instanceof FileSourceScanExec scan && scan.bucketedScan();
    }

    /** A plan with the same rows and order, which shuffles where this one relied on buckets. */
    static SparkPlan avoided(SparkPlan plan) {
        if (Plans.nodes(plan).noneMatch(Buckets::areReadBy)) {
            return plan;
        }
        SparkPlan shuffled = new EnsureRequirements(true, Option.empty()).apply(switchedOff(plan));
        return shuffled.outputOrdering().equals(plan.outputOrdering()) ? shuffled : plan;
    }

    /** Spark may have dropped a sort that a scan's own order made needless. */
    private static SparkPlan switchedOff(SparkPlan step) {
        return areReadBy(step) && step.outputOrdering().isEmpty()
                ? Scan.withoutBuckets((FileSourceScanExec) step)
                : Plans.mapChildren(step, Buckets::switchedOff);
    }
}
