package dev.tollgate.sparktrial;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.CurrentUserContext;
import scala.jdk.javaapi.CollectionConverters;

/** An ordinary Spark application, which knows Tollgate only from its settings. It runs each line of its input at once. */
public final class Driver {
    /** In place of SQL, asks for the executors. */
    static final String EXECUTORS = "executors";

    /** In place of SQL, asks for the host of each task that is running. */
    static final String RUNNING_TASKS = "running tasks";

    /** Before the SQL, each asks for another way to read the result. */
    static final String AS_RDD = "/* as an RDD */ ";

    static final String AS_ITERATOR = "/* as an iterator */ ";

    /** Before KEY=VALUE, sets it as a program would, and not by SQL. */
    static final String CONFIGURE = "configure ";

    private static final Pattern LOGIN = Pattern.compile("^/\\* logged in as (\\S+) \\*/");

    private final SparkSession spark = SparkSession.builder().appName("trial").getOrCreate();
    private final TaskLog tasks = new TaskLog(spark.sparkContext());
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

    public static void main(String[] arguments) throws IOException {
        DriverProcess.serve(Analyst.Request.class, new Driver()::run);
    }

    /** Before the SQL, names its user in the way that the Thrift server does. */
    static String loggedInAs(String user) {
        return "/* logged in as " + user + " */ ";
    }

    private Analyst.Reply run(Analyst.Request request) {
        LOGIN.matcher(request.sql())
                .results()
                .forEach(login -> CurrentUserContext.CURRENT_USER().set(login.group(1)));
        SparkContext context = spark.sparkContext();
        context.setLocalProperty(TaskLog.LABEL, request.label());
        // The fair scheduler shares among pools. Under the default one, this does nothing.
        context.setLocalProperty("spark.scheduler.pool", request.label());
        request.properties().forEach(context::setLocalProperty);
        Future<?> cancelling = request.dueS() > 0 ? cancelOnceLate(request) : new CompletableFuture<>();
        long startNanos = System.nanoTime();
        List<String> rows = List.of();
        String error = "";
        try {
            rows = switch (request.sql()) {
                case EXECUTORS -> CollectionConverters.asJava(context.getExecutorIds());
                case RUNNING_TASKS -> tasks.running();
                default ->
                    collect(LOGIN.matcher(request.sql()).replaceFirst("").stripLeading()).stream()
                            .map(row -> row.mkString(" | "))
                            .toList();
            };
        } catch (Throwable fault) {
            fault.printStackTrace();
            error = fault.toString();
        }
        double seconds = (System.nanoTime() - startNanos) / 1e9;
        cancelling.cancel(false);
        TaskLog.Tasks ran = tasks.take(request.label());
        return new Analyst.Reply(request.label(), seconds, rows, error, ran.atOnce(), ran.shuffledBytes());
    }

    /** A statement may be between two jobs, so it is cancelled again each second. */
    private Future<?> cancelOnceLate(Analyst.Request request) {
        spark.sparkContext().setJobGroup(request.label(), request.label(), true);
        return timer.scheduleWithFixedDelay(
                () -> spark.sparkContext().cancelJobGroup(request.label()), request.dueS(), 1, TimeUnit.SECONDS);
    }

    private List<Row> collect(String sql) {
        if (sql.startsWith(CONFIGURE)) {
            String[] setting = sql.substring(CONFIGURE.length()).split("=", 2);
            spark.conf().set(setting[0], setting[1]);
            return List.of();
        }
        if (sql.startsWith(AS_ITERATOR)) {
            List<Row> rows = new ArrayList<>();
            spark.sql(sql).toLocalIterator().forEachRemaining(rows::add);
            return rows;
        }
        if (sql.startsWith(Cells.PREFIX)) {
            return Cells.answer(spark, sql);
        }
        return sql.startsWith(AS_RDD)
                ? spark.sql(sql).javaRDD().collect()
                : spark.sql(sql).collectAsList();
    }
}
