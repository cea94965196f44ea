package dev.tollgate.spark.executors;

import dev.tollgate.spark.plan.Scala;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.scheduler.TaskLocation;

/** Turns off what would keep a task from its site, and stops a stage that would wait for its site for ever. */
final class SiteScheduling extends SparkListener {
    /** Spark reads these anew for each stage. */
    private static final Map<String, String> OVERRIDES = Map.of(
            // A failed task must be able to run again on its site's only executor.
            "spark.excludeOnFailure.taskAndStage.enabled", "false",
            // No copies are started, since they have no reserved core.
            "spark.speculation.quantile", "1",
            "spark.speculation.task.duration.threshold", "0");

    private static final long POLL_MS = 100;

    private final SparkContext context;
    private final Supplier<List<String>> usableHosts;
    private final Set<String> pinnedHosts = ConcurrentHashMap.newKeySet();

    /** For each stage that runs, the different lists of hosts that its tasks are pinned to. */
    private final Map<Integer, Set<List<String>>> pinsByStage = new ConcurrentHashMap<>();

    SiteScheduling(SparkContext context, Supplier<List<String>> usableHosts) {
        this.context = context;
        this.usableHosts = usableHosts;
    }

    void start() {
        OVERRIDES.forEach(context.conf()::set);
        // On the shared queue, any slow listener could make Spark drop its events.
        context.listenerBus().addToQueue(this, "tollgate");
        // Spark has no event for the start of a decommissioning.
        Threads.start(() -> {
            while (!context.isStopped()) {
                cancelStranded();
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_MS));
            }
        });
    }

    void watch(List<String> hosts) {
        pinnedHosts.addAll(hosts);
    }

    @Override
    public void onStageSubmitted(SparkListenerStageSubmitted event) {
        StageInfo stage = event.stageInfo();
        if (Scala.list(stage.rddInfos()).stream().anyMatch(rdd -> rdd.name().equals(PinnedRdd.class.getSimpleName()))) {
            pinsByStage.put(
                    stage.stageId(),
                    Scala.list(stage.taskLocalityPreferences()).stream()
                            .map(task -> Scala.list(task).stream()
                                    .map(TaskLocation::host)
                                    .toList())
                            .filter(hosts -> !hosts.isEmpty() && pinnedHosts.containsAll(hosts))
                            .collect(Collectors.toSet()));
        }
    }

    @Override
    public void onStageCompleted(SparkListenerStageCompleted event) {
        pinsByStage.remove(event.stageInfo().stageId());
    }

    private void cancelStranded() {
        // The stages first, so that none is judged by the hosts of an earlier moment.
        Map<Integer, Set<List<String>>> running = Map.copyOf(pinsByStage);
        List<String> usable = running.isEmpty() ? List.of() : usableHosts.get();
        running.forEach((stage, pins) -> pins.stream()
                .filter(hosts -> Collections.disjoint(hosts, usable))
                .findAny()
                .ifPresent(hosts -> {
                    pinsByStage.remove(stage);
                    context.cancelStage(stage, "as Tollgate placed it on " + hosts + ", where no executor takes tasks");
                }));
    }
}
