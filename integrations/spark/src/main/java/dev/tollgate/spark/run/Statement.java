package dev.tollgate.spark.run;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Executors;
import dev.tollgate.spark.executors.PinnedRdd;
import dev.tollgate.spark.plan.Cutter;
import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.rows.RowFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.errors.QueryExecutionErrors;
import org.apache.spark.sql.execution.CollectMetricsExec;
import org.apache.spark.sql.execution.ScalarSubquery;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a plan. Its scalar subqueries and cached tables come first, each as a query of its own, so that it never
 * waits for an admission while it holds a lease.
 */
public final class Statement implements AutoCloseable {
    /** Rows at the driver's site. If the plan ended there, the lease holds {@code cores} there. */
    public record Result(List<RowFiles.Segment> partitions, int columns, Residency residency, int cores) {
        RowFiles.Reader reader() {
            return new RowFiles.Reader(partitions, columns);
        }
    }

    private record Value(Literal literal, Residency residency) {}

    final SparkSession session;
    public final Application application;
    final Scratch scratch;
    final Admission admission;
    final Progress progress = new Progress();

    private final Consumer<CollectMetricsExec> observers;
    private final Map<SparkPlan, Fragment> byExchange = new HashMap<>();
    private final Map<SparkPlan, Value> bySubquery = new HashMap<>();
    private @Nullable QueryRun run;
    private boolean collects;
    private volatile @Nullable Fragment last;

    /** {@code observers} is given each step that collects an observation's metrics. */
    Statement(SparkSession session, Consumer<CollectMetricsExec> observers) {
        this.session = session;
        this.observers = observers;
        application = Application.of(session);
        admission = new Admission(application, session);
        scratch = new Scratch(application);
    }

    /**
     * Brings the plan's rows to the driver's site, and keeps the lease.
     *
     * @param endAtHome whether the lease must hold cores there, for the caller's own tasks
     * @param check may refuse the rows' residency, before they are made
     */
    public Result run(SparkPlan plan, boolean endAtHome, Consumer<Residency> check) {
        List<Residency> values = new ArrayList<>();
        return run(withValues(plan, values), values, endAtHome, check);
    }

    /** As {@link #run}, for a caller that reads the rows in order, and does not care which partitions they are in. */
    Result collect(SparkPlan plan) {
        collects = true;
        return run(plan, false, any -> {});
    }

    boolean onlyCollects(Fragment fragment) {
        return collects && fragment.equals(last);
    }

    /** Its tasks run at the driver's site. */
    public RDD<InternalRow> rdd(Result result, Executors.Pins pins, int mostTasks) {
        return new PinnedRdd<>(
                RowFiles.rdd(application.context, result.partitions(), result.columns()),
                pins.pin(application.settings.home(), mostTasks));
    }

    void observed(CollectMetricsExec step) {
        observers.accept(step);
    }

    /** For the jobs that read the result. */
    void cancelJobsOnLoss(String executionId) {
        if (run != null) {
            run.cancelJobsOnLoss(executionId);
        }
    }

    /** Ends the lease, and deletes the files at other sites. */
    void release() {
        endLease();
        scratch.deleteAbroad();
    }

    @Override
    public void close() {
        release();
        scratch.deleteAtHome();
    }

    private Result run(SparkPlan plan, List<Residency> values, boolean endAtHome, Consumer<Residency> check) {
        Residency constants = values.stream().reduce(Residency.ANYWHERE, Residency::and);
        var shared = session.sessionState().conf().exchangeReuseEnabled() ? byExchange : null;
        List<Fragment> fragments =
                new Cutter(application.settings.folders(), constants, this::load, shared).cut(plan, endAtHome);
        Fragment last = fragments.get(fragments.size() - 1);
        this.last = last;
        check.accept(last.output());
        run = new QueryRun(this, fragments, endAtHome);
        int cores = run.execute();
        return new Result(scratch.atHome(progress.outputs(last)), plan.output().size(), last.output(), cores);
    }

    /** Adds the residency of each value that it puts in. */
    private SparkPlan withValues(SparkPlan plan, List<Residency> residencies) {
        return Plans.replaceSubqueries(plan, subquery -> {
            Value value = valueOf(subquery);
            residencies.add(value.residency());
            return value.literal();
        });
    }

    /** As in Spark, equal subqueries share a value, unless the session has turned that off. */
    private Value valueOf(ScalarSubquery subquery) {
        SparkPlan child = subquery.plan().child();
        if (!(child instanceof PlacedExec placed)) {
            subquery.updateResult();
            return new Value(subquery.toLiteral(), Residency.ANYWHERE);
        }
        List<Residency> inner = new ArrayList<>();
        SparkPlan plan = withValues(placed.plan(), inner);
        Value value = bySubquery.get(plan.canonicalized());
        if (value == null || !session.sessionState().conf().subqueryReuseEnabled()) {
            Result result = run(plan, inner, false, any -> {});
            endLease();
            value = new Value(onlyValue(subquery, result), result.residency());
            bySubquery.put(plan.canonicalized(), value);
        }
        return value;
    }

    private static Literal onlyValue(ScalarSubquery subquery, Result result) {
        try (RowFiles.Reader rows = result.reader()) {
            Object value = rows.hasNext() ? rows.next().get(0, subquery.dataType()) : null;
            if (rows.hasNext()) {
                throw ExceptionUtils.asRuntimeException(
                        QueryExecutionErrors.multipleRowScalarSubqueryError(subquery.getContextOrNull()));
            }
            return new Literal(value, subquery.dataType());
        }
    }

    private Residency load(InMemoryTableScanExec cached) {
        Residency rows =
                cached.relation().cachedPlan() instanceof PlacedExec placed ? placed.runForCache() : Residency.ANYWHERE;
        if (cached.relation().cacheBuilder().storageLevel().replication() > 1
                && !rows.allowsAll(application.settings.sites().keySet())) {
            throw new PlacementException(
                    rows + " Spark would put their second cached copy on any host. Cache one copy.");
        }
        return rows;
    }

    private void endLease() {
        if (run != null) {
            run.release();
        }
        run = null;
    }
}
