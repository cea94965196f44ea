package dev.tollgate.spark.shadow;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.run.Application;
import dev.tollgate.spark.settings.Settings;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerApplicationEnd;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionStart;
import org.apache.spark.util.ThreadUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Judges each statement once it has ended, on a thread of its own, so that none waits for Tollgate or fails with it. */
public final class Shadow extends SparkListener {
    private static final Logger LOG = LoggerFactory.getLogger(Shadow.class);

    /** Each keeps its plan in memory, and while Tollgate is down each takes ten seconds. */
    private static final int MOST_WAITING = 100;

    /** So that a short application's last statement is logged too. */
    private static final long LAST_WAIT_S = 3;

    private static final int TEXT_LENGTH = 200;

    /** Delta may run a query to list a table's files. To judge that one too could go on for ever. */
    private static final String OWN_JOBS = "tollgate-shadow";

    private final PlanningNotes notes;
    private final ThreadPoolExecutor judge = ThreadUtils.newDaemonFixedThreadPool(1, OWN_JOBS);
    private final Map<Long, String> descriptions = new HashMap<>();

    private Shadow(SparkContext context, Settings settings, BiConsumer<SparkSession, LogicalPlan> checkSources) {
        notes = new PlanningNotes(settings, checkSources);
        context.addSparkListener(this);
        inBackground("the start", () -> {
            context.addJobTag(OWN_JOBS);
            Application.of(context);
        });
    }

    /** An application can build several sessions, and has one listener for them all. */
    public static synchronized void addTo(
            SparkSessionExtensions extensions,
            SparkContext context,
            Settings settings,
            BiConsumer<SparkSession, LogicalPlan> checkSources) {
        context.listenerBus().listeners().stream()
                .filter(Shadow.class::isInstance)
                .map(Shadow.class::cast)
                .findAny()
                .orElseGet(() -> new Shadow(context, settings, checkSources))
                .notes
                .addTo(extensions);
        LOG.warn("Tollgate is in shadow mode. It places and refuses nothing, so no residency rule holds.");
    }

    @Override
    public void onOtherEvent(SparkListenerEvent event) {
        if (event instanceof SparkListenerSQLExecutionStart start
                && !start.jobTags().contains(OWN_JOBS)) {
            descriptions.put(start.executionId(), start.description());
        } else if (event instanceof SparkListenerSQLExecutionEnd end) {
            String description = descriptions.remove(end.executionId());
            QueryExecution ran = end.qe();
            if (description != null && ran != null) {
                String text = ran.logical().origin().sqlText().getOrElse(() -> description);
                String name = "execution " + end.executionId() + " ("
                        + StringUtils.abbreviate(StringUtils.normalizeSpace(text), TEXT_LENGTH) + ")";
                inBackground(name, () -> log(name, ran));
            }
        }
    }

    @Override
    public void onApplicationEnd(SparkListenerApplicationEnd end) {
        judge.shutdown();
        Failable.run(() -> judge.awaitTermination(LAST_WAIT_S, TimeUnit.SECONDS));
        judge.shutdownNow();
    }

    private void log(String name, QueryExecution ran) {
        try {
            ran.sparkSession()
                    .withActive(() -> new Rehearsal(ran, notes).verdict())
                    .ifPresent(
                            verdict -> LOG.info("Tollgate would {} {}: {}", verdict.action(), name, verdict.details()));
        } catch (PlacementException refusal) {
            LOG.warn("Tollgate would refuse {}: {}", name, refusal.getMessage());
        }
    }

    private void inBackground(String name, Runnable task) {
        if (judge.getQueue().size() >= MOST_WAITING || judge.isShutdown()) {
            LOG.warn(
                    "Tollgate has no quote for {}: too many others wait for theirs, or the application has ended.",
                    name);
            return;
        }
        judge.execute(() -> {
            try {
                task.run();
            } catch (Exception | LinkageError | StackOverflowError fault) {
                LOG.warn("Tollgate has no quote for {}: {}", name, fault.toString());
            }
        });
    }
}
