package dev.tollgate.spark.executors;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerApplicationEnd;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;

/**
 * The executors that have passed the plugin's check. Spark lists an executor before that check, and starts another for each that
 * fails it. An overwrite that counted on one would delete its old rows, and then find no executor to write the new ones.
 */
public final class CheckedExecutors extends SparkListener {
    private static final Map<SparkContext, CheckedExecutors> RUNNING = new ConcurrentHashMap<>();

    private final SparkContext context;
    private final Set<String> ids = ConcurrentHashMap.newKeySet();

    private CheckedExecutors(SparkContext context) {
        this.context = context;
    }

    public static CheckedExecutors addTo(SparkContext context) {
        CheckedExecutors checked = new CheckedExecutors(context);
        RUNNING.put(context, checked);
        context.addSparkListener(checked);
        return checked;
    }

    /** False in an application without the plugin. */
    static boolean awaitsCheck(SparkContext context, String id) {
        CheckedExecutors checked = RUNNING.get(context);
        return checked != null && !checked.ids.contains(id);
    }

    public void add(String id) {
        ids.add(id);
    }

    @Override
    public void onExecutorRemoved(SparkListenerExecutorRemoved removed) {
        ids.remove(removed.executorId());
    }

    @Override
    public void onApplicationEnd(SparkListenerApplicationEnd end) {
        RUNNING.remove(context);
    }
}
