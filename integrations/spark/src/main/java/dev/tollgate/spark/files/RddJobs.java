package dev.tollgate.spark.files;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Slots;
import dev.tollgate.spark.plan.Lineage;
import dev.tollgate.spark.run.HomeLease;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.JobListener;
import org.apache.spark.sql.SparkSession;

/** Has each job that no statement's lease covers admitted as a query of its own, at the driver's site. */
final class RddJobs {
    /** Ends the lease with the job. */
    private record Listener(JobListener caller, HomeLease lease, AtomicInteger resultsLeft) implements JobListener {
        @Override
        public void taskSucceeded(int index, Object result) {
            try {
                caller.taskSucceeded(index, result);
            } finally {
                if (resultsLeft.decrementAndGet() == 0) {
                    lease.end(true);
                }
            }
        }

        @Override
        public void jobFailed(Exception fault) {
            lease.end(false);
            caller.jobFailed(fault);
        }
    }

    private RddJobs() {}

    /** Returns the listener to submit it with. {@code results} is how many that will be given. */
    static JobListener admit(RDD<?> last, int results, Properties job, JobListener caller) {
        Set<RDD<?>> lineage = Lineage.of(last);
        if (lineage.stream().anyMatch(RDD::isBarrier)) {
            throw new PlacementException("Tollgate cannot place a barrier stage, whose tasks must all start at once.");
        }
        if (Slots.areOpenFor(job)) {
            return caller;
        }
        if (Slots.areNamedIn(job)) {
            throw new PlacementException("The job was not started, since its lease has ended.");
        }
        int tasks = lineage.stream().mapToInt(RDD::getNumPartitions).max().orElseThrow();
        HomeLease lease = HomeLease.reserve(SparkSession.active(), tasks);
        lease.giveTo(job);
        return new Listener(caller, lease, new AtomicInteger(results));
    }
}
