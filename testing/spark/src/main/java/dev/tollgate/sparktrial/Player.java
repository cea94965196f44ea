package dev.tollgate.sparktrial;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import scala.jdk.javaapi.CollectionConverters;

/** The driver of either side of the comparison. Each desk has a catalog of its own, so several can play at once. */
public final class Player {
    static final String LAKE = "spark.trial.lake";
    static final String WAREHOUSE = "spark.trial.warehouse";

    enum Action {
        /** Gives the desk a new session and an empty catalog. */
        CLEAR,
        SQL,
        /** Runs the statement of that seed. */
        RANDOM,
        /** Copies the table or view of that name to all sites, and returns the clauses that define the copy. */
        SHARD,
        /** Has later scans return their rows in the order of that seed, or in their own if it is 0. */
        REORDER,
        /** Has later scans lose a few rows. */
        PLANT_BUG
    }

    record Request(String label, int desk, Action action, String argument) {}

    /** What a statement returned. A command's rows name folders and times, so they are left out. */
    record Result(boolean isQuery, String schema, List<String> rows) {
        static final Result NONE = new Result(false, "", List.of());

        static Result of(String schema, List<?> rows, boolean ordered) {
            List<String> texts = rows.stream().map(Player::text).toList();
            return new Result(
                    true, schema, ordered ? texts : texts.stream().sorted().toList());
        }
    }

    private final SparkSession first =
            SparkSession.builder().appName("comparison").getOrCreate();
    private final TaskLog tasks = new TaskLog(first.sparkContext());
    private final Path lake = Path.of(first.conf().get(LAKE));
    private final Map<Integer, SparkSession> desks = new ConcurrentHashMap<>();

    public static void main(String[] arguments) throws IOException {
        DriverProcess.serve(Request.class, new Player()::play);
    }

    static Result sql(SparkSession spark, String sql) {
        Dataset<Row> rows = spark.sql(sql);
        LogicalPlan plan = rows.queryExecution().analyzed();
        List<Row> all = rows.collectAsList();
        return plan instanceof Command ? Result.NONE : Result.of(rows.schema().catalogString(), all, isOrdered(plan));
    }

    private Outcome play(Request request) {
        first.sparkContext().setLocalProperty(TaskLog.LABEL, request.label());
        SparkSession spark = desks.computeIfAbsent(request.desk(), this::newDesk);
        SparkSession.setActiveSession(spark);
        StringBuilder text = new StringBuilder(request.argument());
        Result result = Result.NONE;
        Throwable fault = null;
        try {
            result = work(request, spark, text).call();
        } catch (Throwable thrown) {
            fault = thrown;
        }
        List<Throwable> causes = ExceptionUtils.getThrowableList(fault);
        if (fault != null && (request.action() != Action.SQL || !(fault instanceof AnalysisException))) {
            System.err.println(request.label() + " failed: " + ExceptionUtils.getStackTrace(fault));
        }
        TaskLog.Tasks ran = tasks.take(request.label());
        return new Outcome(
                request.label(),
                text.toString(),
                result.isQuery(),
                result.schema(),
                result.rows(),
                condition(causes),
                fault == null ? "" : StringUtils.abbreviate(fault.toString(), 600),
                causes.stream()
                        .filter(cause -> cause.getClass().getSimpleName().equals("PlacementException"))
                        .map(Throwable::getMessage)
                        .findFirst()
                        .orElse(""),
                ran.atOnce().keySet(),
                ran.shuffledBytes());
    }

    private Callable<Result> work(Request request, SparkSession spark, StringBuilder text) {
        String argument = request.argument();
        return switch (request.action()) {
            case SQL -> () -> sql(spark, argument);
            case RANDOM -> () -> new RandomProgram(spark, lake, Long.parseLong(argument), text).run();
            case SHARD -> () -> new Result(false, "", List.of(Shards.write(spark.table(argument), lake)));
            case REORDER -> done(() -> ScanTampering.reorder(spark, Integer.parseInt(argument)));
            case PLANT_BUG -> done(() -> ScanTampering.loseRows(spark));
            case CLEAR ->
                done(() -> {
                    spark.catalog().clearCache();
                    spark.sessionState().catalog().reset();
                    desks.put(request.desk(), spark.newSession());
                });
        };
    }

    private synchronized SparkSession newDesk(int desk) {
        return SparkSession.builder()
                .config("spark.sql.warehouse.dir", first.conf().get(WAREHOUSE) + "/" + desk)
                .create();
    }

    private static Callable<Result> done(Runnable action) {
        return () -> {
            action.run();
            return Result.NONE;
        };
    }

    /** Of the innermost cause, since wrappers depend on the thread and the step in which it was thrown. */
    private static String condition(List<Throwable> causes) {
        String condition =
                causes.isEmpty() ? "" : causes.get(causes.size() - 1).getClass().getName();
        for (Throwable cause : causes) {
            if (cause instanceof SparkThrowable error && error.getCondition() != null) {
                condition = error.getCondition();
            }
        }
        return condition;
    }

    private static boolean isOrdered(LogicalPlan plan) {
        List<LogicalPlan> children = CollectionConverters.asJava(plan.children());
        return plan instanceof Sort sort
                ? sort.global()
                : plan.nodeName().matches("Project|Filter|GlobalLimit|LocalLimit|Offset|SubqueryAlias|WithCTE")
                        && isOrdered(children.get(children.size() - 1));
    }

    private static String text(Object value) {
        if (value instanceof Row row) {
            return text(row.toSeq());
        }
        if (value instanceof scala.Tuple2<?, ?> entry) {
            return text(entry._1()) + ": " + text(entry._2());
        }
        if (value instanceof scala.collection.Iterable<?> values) {
            return CollectionConverters.asJavaCollection(values).stream()
                    .map(Player::text)
                    .collect(Collectors.joining(", ", "[", "]"));
        }
        return value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : String.valueOf(value);
    }
}
