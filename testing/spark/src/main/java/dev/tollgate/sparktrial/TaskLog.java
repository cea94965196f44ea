package dev.tollgate.sparktrial;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;

/** What Spark itself says of each statement's tasks. */
final class TaskLog extends SparkListener {
    /** The local property that names a thread's statement, in Tollgate's history too. */
    static final String LABEL = "spark.tollgate.job";

    record Tasks(List<SparkListenerTaskEnd> ended) {
        /** The most at each host. */
        Map<String, Integer> atOnce() {
            Map<String, Integer> most = new TreeMap<>();
            for (SparkListenerTaskEnd task : ended) {
                long start = task.taskInfo().launchTime();
                long running = ended.stream()
                        .map(SparkListenerTaskEnd::taskInfo)
                        .filter(other -> other.host().equals(task.taskInfo().host()))
                        .filter(other -> other.launchTime() <= start && start < other.finishTime())
                        .count();
                most.merge(task.taskInfo().host(), (int) running, Math::max);
            }
            return most;
        }

        /** What Spark's own shuffle sent between executors. */
        long shuffledBytes() {
            return ended.stream()
                    .filter(task -> task.taskMetrics() != null)
                    .mapToLong(task -> task.taskMetrics().shuffleReadMetrics().remoteBytesRead())
                    .sum();
        }
    }

    private final SparkContext context;
    private final Map<Long, String> running = new ConcurrentHashMap<>();
    private final Map<Integer, String> labelsByStage = new ConcurrentHashMap<>();
    private final Map<String, List<SparkListenerTaskEnd>> tasksByLabel = new ConcurrentHashMap<>();

    TaskLog(SparkContext context) {
        this.context = context;
        context.addSparkListener(this);
    }

    @Override
    public void onStageSubmitted(SparkListenerStageSubmitted stage) {
        labelsByStage.put(stage.stageInfo().stageId(), stage.properties().getProperty(LABEL, ""));
    }

    @Override
    public void onTaskStart(SparkListenerTaskStart task) {
        running.put(task.taskInfo().taskId(), task.taskInfo().host());
    }

    List<String> running() {
        return List.copyOf(running.values());
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd task) {
        running.remove(task.taskInfo().taskId());
        tasksByLabel
                .computeIfAbsent(labelsByStage.get(task.stageId()), label -> new CopyOnWriteArrayList<>())
                .add(task);
    }

    Tasks take(String label) {
        try {
            context.listenerBus().waitUntilEmpty();
        } catch (TimeoutException busy) {
            busy.printStackTrace();
        }
        List<SparkListenerTaskEnd> tasks = tasksByLabel.remove(label);
        return new Tasks(tasks == null ? List.of() : List.copyOf(tasks));
    }
}
