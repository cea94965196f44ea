package dev.tollgate.spark.run;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Layout;
import dev.tollgate.spark.plan.Leaf;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.rows.DeferredRdd;
import dev.tollgate.spark.rows.RowFiles;
import dev.tollgate.spark.rows.RowsExec;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.plans.physical.Partitioning;
import org.apache.spark.sql.execution.CollectMetricsExec;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.jspecify.annotations.Nullable;
import scala.collection.Iterator;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** A plan that runs only once Tollgate has admitted it. Its rows end up in files at the driver's site. */
public final class PlacedExec extends Leaf<PlacedExec.Inner> {
    private static final long serialVersionUID = 1;

    /** An index that is of one version already. To list it can take a query, whose refusal an RDD would never forget. */
    private static final String DELTA_SNAPSHOT = "org.apache.spark.sql.delta.stats.PreparedDeltaFileIndex";

    /** These collect rows and put them in later plans as constants, which may go anywhere. */
    private static final Set<String> MAKE_CONSTANTS = Set.of(
            "org.apache.spark.sql.catalyst.analysis.ResolveTranspose",
            "org.apache.spark.sql.scripting.ForStatementExec",
            "org.apache.spark.sql.scripting.SimpleCaseStatementExec");

    /** Rows that were made for a cache, before Spark asked for them. */
    private record Ready(RDD<InternalRow> rows, Residency residency) {}

    /** Hides the plan from Spark's later rules, and from the tasks of its parent. */
    public static final class Inner implements Serializable {
        private static final long serialVersionUID = 1;

        private final transient SparkPlan plan;
        private final transient Map<String, SparkPlan> observers = new ConcurrentHashMap<>();
        private final Layout layout;
        private transient volatile @Nullable Ready ready;

        private Inner(SparkPlan plan, Layout layout) {
            this.plan = plan;
            this.layout = layout;
        }

        @Override
        public String toString() {
            return "by Tollgate";
        }
    }

    public PlacedExec(Inner inner) {
        super(inner);
    }

    /** It has the plan's own partitions and order. */
    public static PlacedExec of(SparkPlan plan) {
        return new PlacedExec(new Inner(plan, Layout.of(plan)));
    }

    /** It promises nothing about partitions or order. */
    public static PlacedExec regrouped(SparkPlan plan) {
        return new PlacedExec(new Inner(plan, Layout.regrouped(plan)));
    }

    public SparkPlan plan() {
        return value.plan;
    }

    @Override
    public Seq<Attribute> output() {
        return value.layout.columns();
    }

    @Override
    public Partitioning outputPartitioning() {
        return value.layout.partitioning();
    }

    @Override
    public Seq<SortOrder> outputOrdering() {
        return value.layout.ordering();
    }

    /** For EXPLAIN. */
    @Override
    @SuppressWarnings({"unchecked", "rawtypes"})
    public Seq innerChildren() {
        return Scala.seq(List.of(value.plan));
    }

    /** Where Spark looks for observed metrics. An observer that has not run is there too, so that no caller waits for it. */
    @Override
    public Seq<SparkPlan> subqueries() {
        List<SparkPlan> found = new ArrayList<>();
        Stream.concat(Stream.of(value.plan), Scala.list(value.plan.subqueriesAll()).stream())
                .flatMap(Plans::nodes)
                .forEach(step -> {
                    if (step instanceof InMemoryTableScanExec) {
                        found.add(step);
                    } else if (step instanceof CollectMetricsExec observer) {
                        found.add(value.observers.computeIfAbsent(
                                observer.name(),
                                name -> Plans.mapChildren(
                                        step,
                                        child -> RowsExec.of(child, RowFiles.rdd(sparkContext(), List.of(), 0)))));
                    }
                });
        return Scala.seq(found);
    }

    @Override
    public InternalRow[] executeCollect() {
        return executeTake(Integer.MAX_VALUE);
    }

    @Override
    public InternalRow[] executeTake(int limit) {
        try (Statement statement = statement()) {
            Statement.Result result = statement.collect(value.plan, this::checkCollector);
            statement.application.checkResultSize(result.bytes());
            try (RowFiles.Reader rows = result.reader()) {
                List<InternalRow> all = new ArrayList<>();
                while (all.size() < limit && rows.hasNext()) {
                    all.add(rows.next());
                }
                return all.toArray(InternalRow[]::new);
            }
        }
    }

    @Override
    public Iterator<InternalRow> executeToIterator() {
        return run(statement -> statement.run(value.plan, this::checkCollector), (statement, result) -> {
            var rows = result.reader();
            Application.whenUnreachable(rows, statement.scratch::deleteAtHome);
            return CollectionConverters.asScala(rows);
        });
    }

    /** The caller's jobs are admitted one by one, as any RDD's are. */
    @Override
    public RDD<InternalRow> doExecute() {
        Ready ready = value.ready;
        if (ready != null) {
            return ready.rows();
        }
        fixFiles(this);
        return new DeferredRdd(
                sparkContext(),
                () -> session()
                        .withActive(() -> SQLExecution.withSQLConfPropagated(
                                session(),
                                () -> run(
                                        statement ->
                                                statement.runKeepingPartitions(value.plan, this::checkForAnyCaller),
                                        PlacedExec::rdd))));
    }

    /** Makes the rows before the statement that reads the cache holds a lease. */
    Residency runForCache() {
        synchronized (value) {
            Ready ready = value.ready;
            if (ready == null) {
                ready = run(
                        statement -> statement.runKeepingPartitions(value.plan, any -> {}),
                        (statement, result) -> new Ready(rdd(statement, result), result.residency()));
                value.ready = ready;
            }
            return ready.residency();
        }
    }

    private <T> T run(Function<Statement, Statement.Result> make, BiFunction<Statement, Statement.Result, T> use) {
        Statement statement = statement();
        try {
            T used = use.apply(statement, make.apply(statement));
            statement.scratch.deleteAbroad();
            return used;
        } catch (Throwable fault) {
            statement.close();
            throw fault;
        }
    }

    /**
     * Has each scan list its files, which it then keeps for as long as its DataFrame. Plain Spark does so when it makes the RDD.
     * A scan that waited for its turn would see a later version of its table, after a refusal or in an RDD that runs later.
     */
    private static void fixFiles(SparkPlan step) {
        if (step instanceof PlacedExec placed) {
            fixFiles(placed.plan());
            return;
        }
        if (step instanceof InMemoryTableScanExec cached) {
            fixFiles(cached.relation().cachedPlan());
        } else if (step instanceof FileSourceScanExec scan && !listsByQuery(step)) {
            scan.selectedPartitions();
        }
        Scala.list(step.subqueries()).forEach(PlacedExec::fixFiles);
        Plans.children(step).forEach(PlacedExec::fixFiles);
    }

    static boolean listsByQuery(SparkPlan step) {
        return step instanceof FileSourceScanExec scan
                && scan.relation().location().getClass().getName().equals(DELTA_SNAPSHOT);
    }

    public Statement statement() {
        fixFiles(this);
        return new Statement(session(), observer -> value.observers.put(observer.name(), observer));
    }

    /** The files are kept for as long as the RDD can be read. */
    private static RDD<InternalRow> rdd(Statement statement, Statement.Result result) {
        RDD<InternalRow> rows = statement.rdd(result);
        Application.whenUnreachable(rows, statement.scratch::deleteAtHome);
        return rows;
    }

    private static boolean isCalledBy(Predicate<StackWalker.StackFrame> caller) {
        return StackWalker.getInstance().walk(frames -> frames.anyMatch(caller));
    }

    private void checkCollector(Residency rows) {
        Set<String> sites = Application.of(session()).settings.sites().keySet();
        if (!rows.ofAggregates().allowsAll(sites)
                && isCalledBy(frame -> frame.getMethodName().equals("collectPivotValues"))) {
            throw new PlacementException(
                    rows + " Tollgate cannot follow them into the names of columns. Give pivot its values.");
        }
        if (!rows.allowsAll(sites) && isCalledBy(frame -> MAKE_CONSTANTS.contains(frame.getClassName()))) {
            throw new PlacementException(
                    rows + " Tollgate cannot follow them through a transpose, or into a script's FOR or CASE.");
        }
    }

    private void checkForAnyCaller(Residency rows) {
        if (!rows.allowsAll(Application.of(session()).settings.sites().keySet())) {
            throw new PlacementException(rows + " Tollgate cannot follow them into an RDD or another library's write."
                    + " Collect them, cache them, or write them to a table of plain files.");
        }
    }
}
