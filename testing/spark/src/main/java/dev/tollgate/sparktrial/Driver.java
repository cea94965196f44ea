package dev.tollgate.sparktrial;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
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
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import scala.jdk.javaapi.CollectionConverters;

/** An ordinary Spark application, which knows Tollgate only from its settings. It runs each line of its input at once. */
public final class Driver extends SparkListener {
    /** In place of SQL, asks for the executors. */
    static final String EXECUTORS = "executors";

    /** Before the SQL, each asks for another way to read the result. */
    static final String AS_RDD = "/* as an RDD */ ";

    static final String AS_ITERATOR = "/* as an iterator */ ";

    private static final String LABEL = "spark.tollgate.job";

    private final SparkSession spark = SparkSession.builder().appName("trial").getOrCreate();
    private final Map<Integer, String> labelsByStage = new ConcurrentHashMap<>();
    private final Map<String, List<SparkListenerTaskEnd>> tasksByLabel = new ConcurrentHashMap<>();

    public static void main(String[] arguments) throws IOException {
        Driver driver = new Driver();
        driver.spark.sparkContext().addSparkListener(driver);
        BufferedReader lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line; (line = lines.readLine()) != null; ) {
            Analyst.Request request = Processes.JSON.readValue(line, Analyst.Request.class);
            new Thread(() -> System.out.println(Processes.JSON.valueToTree(driver.run(request)))).start();
        }
        System.exit(0);
    }

    @Override
    public void onStageSubmitted(SparkListenerStageSubmitted stage) {
        labelsByStage.put(stage.stageInfo().stageId(), stage.properties().getProperty(LABEL, ""));
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd task) {
        tasksByLabel
                .computeIfAbsent(labelsByStage.get(task.stageId()), label -> new CopyOnWriteArrayList<>())
                .add(task);
    }

    private Analyst.Reply run(Analyst.Request request) {
        SparkContext context = spark.sparkContext();
        context.setLocalProperty(LABEL, request.label());
        // The fair scheduler shares among pools. Under the default one, this does nothing.
        context.setLocalProperty("spark.scheduler.pool", request.label());
        long startNanos = System.nanoTime();
        List<String> rows = List.of();
        String error = "";
        try {
            rows = request.sql().equals(EXECUTORS)
                    ? CollectionConverters.asJava(context.getExecutorIds())
                    : collect(request.sql()).stream()
                            .map(row -> row.mkString(" | "))
                            .toList();
        } catch (Throwable fault) {
            fault.printStackTrace();
            error = fault.toString();
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        try {
            context.listenerBus().waitUntilEmpty();
        } catch (TimeoutException busy) {
            busy.printStackTrace();
        }
        List<SparkListenerTaskEnd> tasks = List.copyOf(tasksByLabel.getOrDefault(request.label(), List.of()));
        long shuffled = tasks.stream()
                .filter(task -> task.taskMetrics() != null)
                .mapToLong(task -> task.taskMetrics().shuffleReadMetrics().remoteBytesRead())
                .sum();
        return new Analyst.Reply(request.label(), seconds, rows, error, atOnce(tasks), shuffled);
    }

    private List<Row> collect(String sql) {
        if (sql.startsWith(AS_ITERATOR)) {
            List<Row> rows = new ArrayList<>();
            spark.sql(sql).toLocalIterator().forEachRemaining(rows::add);
            return rows;
        }
        return sql.startsWith(AS_RDD)
                ? spark.sql(sql).javaRDD().collect()
                : spark.sql(sql).collectAsList();
    }

    private static Map<String, Integer> atOnce(List<SparkListenerTaskEnd> tasks) {
        Map<String, Integer> most = new TreeMap<>();
        for (SparkListenerTaskEnd task : tasks) {
            long start = task.taskInfo().launchTime();
            long running = tasks.stream()
                    .map(SparkListenerTaskEnd::taskInfo)
                    .filter(other -> other.host().equals(task.taskInfo().host()))
                    .filter(other -> other.launchTime() <= start && start < other.finishTime())
                    .count();
            most.merge(task.taskInfo().host(), (int) running, Math::max);
        }
        return most;
    }
}
