package dev.tollgate.spark.run;

import java.io.Serializable;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.JobArtifactSet;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.DAGScheduler;
import org.apache.spark.scheduler.JobListener;
import org.apache.spark.scheduler.JobSubmitted;
import org.apache.spark.util.CallSite;
import org.jspecify.annotations.Nullable;
import scala.Function2;
import scala.collection.Iterator;

/**
 * Lets a statement be cancelled while it waits for an admission or a transfer. Spark cancels only jobs, so this holds one
 * open in the statement's group. It has no tasks, and takes no core.
 */
final class Cancellation implements JobListener {
    /** A shorter wait is like any gap between two of Spark's jobs, and is not worth a line in its list of jobs. */
    private static final long DELAY_MS = 200;

    private static final String NAME = "Waiting for Tollgate";

    private final SparkContext context;
    private final Thread waiter = Thread.currentThread();
    private final JobArtifactSet artifacts;
    private final Properties properties;
    private @Nullable Integer job;
    private @Nullable Exception cause;
    private boolean over;

    private Cancellation(SparkContext context) {
        this.context = context;
        artifacts = JobArtifactSet.getActiveOrDefault(context);
        properties = (Properties) context.getLocalProperties().clone();
    }

    /** Interrupts the wait if the statement is cancelled, and then throws what a cancelled job would. */
    static <T> T during(SparkContext context, Supplier<T> wait) {
        Cancellation cancellation = new Cancellation(context);
        CompletableFuture.delayedExecutor(DELAY_MS, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(cancellation::open);
        return cancellation.await(wait);
    }

    /** For a wait that should be long, and can be cancelled from its first moment. */
    static <T> T throughout(SparkContext context, Supplier<T> wait) {
        Cancellation cancellation = new Cancellation(context);
        cancellation.open();
        return cancellation.await(wait);
    }

    private <T> T await(Supplier<T> wait) {
        try {
            return wait.get();
        } finally {
            close();
        }
    }

    @Override
    public void taskSucceeded(int index, Object result) {}

    @Override
    public synchronized void jobFailed(Exception fault) {
        if (!over) {
            cause = fault;
            waiter.interrupt();
        }
    }

    /** {@code submitJob} would end a job without tasks at once. */
    private synchronized void open() {
        if (!over && !context.isStopped()) {
            DAGScheduler scheduler = context.dagScheduler();
            job = scheduler.nextJobId().getAndIncrement();
            scheduler
                    .eventProcessLoop()
                    .post(new JobSubmitted(
                            job,
                            new JavaSparkContext(context).emptyRDD().rdd(),
                            (Function2<TaskContext, Iterator<Object>, Boolean> & Serializable) (task, rows) -> true,
                            new int[0],
                            new CallSite(NAME, NAME),
                            this,
                            artifacts,
                            properties));
        }
    }

    private synchronized void close() {
        over = true;
        if (cause != null) {
            Thread.interrupted();
            throw ExceptionUtils.asRuntimeException(cause);
        }
        if (job != null && !context.isStopped()) {
            context.cancelJob(job, "as the wait for Tollgate is over. The statement goes on.");
        }
    }
}
