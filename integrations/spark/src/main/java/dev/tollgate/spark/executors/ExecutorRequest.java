package dev.tollgate.spark.executors;

import dev.tollgate.spark.plan.Scala;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.spark.SparkContext;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.resource.ResourceProfile;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.StageInfo;
import scala.Option;

/**
 * Asks dynamic allocation for executors before there are tasks. It is told of a stage that does not exist, so it keeps
 * to its own pace and limits, and lets none of those executors idle out meanwhile.
 */
final class ExecutorRequest {
    /** A request outlasts the wait by this much, so that the query can be admitted and reach its executors. */
    private static final Duration HOLD = Duration.ofMinutes(1);

    private static final int NO_REAL_STAGE = -1;

    private final SparkContext context;
    private int executors;
    private long renewals;

    ExecutorRequest(SparkContext context) {
        this.context = context;
    }

    synchronized void renew(int atLeast) {
        if (atLeast > executors) {
            executors = atLeast;
            allocation().onStageSubmitted(new SparkListenerStageSubmitted(stage(), new Properties()));
        }
        long renewal = ++renewals;
        CompletableFuture.delayedExecutor(HOLD.toSeconds(), TimeUnit.SECONDS).execute(() -> withdraw(renewal));
    }

    private synchronized void withdraw(long renewal) {
        if (renewal == renewals) {
            allocation().onStageCompleted(new SparkListenerStageCompleted(stage()));
            executors = 0;
        }
    }

    private SparkListener allocation() {
        return context.executorAllocationManager().get().listener();
    }

    private StageInfo stage() {
        ResourceProfile profile = context.resourceProfileManager().defaultResourceProfile();
        double ratio = context.conf().getDouble("spark.dynamicAllocation.executorAllocationRatio", 1);
        int tasks = (int) (executors * profile.maxTasksPerExecutor(context.conf()) / ratio);
        return new StageInfo(
                NO_REAL_STAGE,
                0,
                "Tollgate",
                tasks,
                Scala.seq(List.of()),
                Scala.seq(List.of()),
                "",
                new TaskMetrics(),
                Scala.seq(List.of()),
                Option.empty(),
                profile.id(),
                false,
                0);
    }
}
