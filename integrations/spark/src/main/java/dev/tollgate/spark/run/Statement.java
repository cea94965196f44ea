package dev.tollgate.spark.run;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Cutter;
import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.plan.Lineage;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.rows.RowFiles;
import dev.tollgate.spark.settings.Caller;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.errors.QueryExecutionErrors;
import org.apache.spark.sql.execution.CollectMetricsExec;
import org.apache.spark.sql.execution.ExternalRDDScanExec;
import org.apache.spark.sql.execution.RDDScanExec;
import org.apache.spark.sql.execution.ScalarSubquery;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a plan. Its scalar subqueries and cached tables come first. A subquery passes its {@link Room} on, and a cache is
 * filled by a statement of its own.
 */
public final class Statement implements AutoCloseable {
    /** Rows at the driver's site. */
    public record Result(List<List<RowFiles.Segment>> partitions, int columns, Residency residency) {
        long bytes() {
            return RowFiles.inOrder(partitions).stream()
                    .mapToLong(RowFiles.Segment::bytes)
                    .sum();
        }

        public List<InternalRow> rows() {
            try (RowFiles.Reader reader = reader()) {
                List<InternalRow> rows = new ArrayList<>();
                reader.forEachRemaining(rows::add);
                return rows;
            }
        }

        RowFiles.Reader reader() {
            return new RowFiles.Reader(RowFiles.inOrder(partitions), columns);
        }
    }

    private record Value(Literal literal, Residency residency) {}

    private interface Cut {
        List<Fragment> apply(Cutter cutter, SparkPlan plan);
    }

    /** What comes after one of its queries. */
    private enum Sequel {
        NOTHING,
        /** Jobs that are admitted by themselves. */
        OTHER_JOBS,
        /** Another query of this statement. */
        QUERY,
        WRITE
    }

    final SparkSession session;
    public final Application application;
    final Scratch scratch;
    final Admission admission;
    final Room room;
    final Booking booking;
    final Progress progress = new Progress();

    private final Consumer<CollectMetricsExec> observers;
    private final Map<SparkPlan, Fragment> byExchange = new HashMap<>();
    private final Map<SparkPlan, Value> bySubquery = new HashMap<>();
    private final Set<String> sitesNeededLater = new HashSet<>();
    private volatile @Nullable Fragment collected;

    /** {@code observers} is given each step that collects an observation's metrics. */
    Statement(SparkSession session, Consumer<CollectMetricsExec> observers) {
        this(session, Caller.of(session, Application.of(session).settings), observers);
    }

    Statement(SparkSession session, Caller caller, Consumer<CollectMetricsExec> observers) {
        this.session = session;
        this.observers = observers;
        application = Application.of(session);
        admission = new Admission(application, caller);
        room = new Room(application, admission);
        booking = new Booking(application, admission);
        scratch = new Scratch(application);
    }

    /**
     * Brings the plan's rows to the driver's site, for jobs that will need a lease of their own.
     *
     * @param check may refuse the rows' residency, before they are made
     */
    public Result run(SparkPlan plan, Consumer<Residency> check) {
        return run(plan, Cutter::cut, Sequel.OTHER_JOBS, check);
    }

    /** For a command, which must then call {@link #reserveFor}. It keeps its partitions if each is to be a file. */
    public Result runToWrite(SparkPlan plan, boolean keepsPartitions, Consumer<Residency> check) {
        return run(plan, keepsPartitions ? Cutter::cutKeepingPartitions : Cutter::cut, Sequel.WRITE, check);
    }

    /** For a cache or an RDD. */
    Result runKeepingPartitions(SparkPlan plan, Consumer<Residency> check) {
        return run(plan, Cutter::cutKeepingPartitions, Sequel.OTHER_JOBS, check);
    }

    /** For a caller that reads the rows itself. */
    Result collect(SparkPlan plan, Consumer<Residency> check) {
        return run(plan, Cutter::cut, Sequel.NOTHING, check);
    }

    /** Only tasks at the driver's site can read it. */
    public RDD<InternalRow> rdd(Result result) {
        return RowFiles.rdd(application.context, result.partitions(), result.columns());
    }

    /** The statement's last stage, in which a command takes those rows. */
    public HomeLease reserveFor(Result result) {
        double coreS = result.bytes() / 1e9 * Estimates.DEFAULT_CORE_S_PER_GB;
        double wanted = Math.min(result.partitions().size(), Math.ceil(coreS / application.settings.targetS()));
        booking.close();
        return HomeLease.reserve(application, admission, room, (int) wanted, coreS);
    }

    /** Beside those that its present query's later stages need. */
    Set<String> sitesNeededLater() {
        return sitesNeededLater;
    }

    /** It holds nothing afterwards. */
    void giveUp() {
        booking.close();
        room.releaseInBackground(false);
    }

    /** It throws if the statement is cancelled meanwhile, or its application ends. */
    public void pause(Duration time) {
        application.context.assertNotStopped();
        Cancellation.throughout(application.context, () -> {
            Failable.run(() -> Thread.sleep(time.toMillis()));
            return true;
        });
    }

    /** Whether nothing can see how its rows are partitioned. */
    boolean onlyCollects(Fragment fragment) {
        return fragment.equals(collected);
    }

    void observed(CollectMetricsExec step) {
        observers.accept(step);
    }

    @Override
    public void close() {
        giveUp();
        scratch.deleteAbroad();
        scratch.deleteAtHome();
    }

    private Result run(SparkPlan plan, Cut cut, Sequel sequel, Consumer<Residency> check) {
        List<Residency> values = new ArrayList<>();
        return run(withValues(plan, values), cut, values, sequel, check);
    }

    private Result run(SparkPlan plan, Cut cut, List<Residency> values, Sequel sequel, Consumer<Residency> check) {
        Residency constants = values.stream().reduce(Residency.ANYWHERE, Residency::and);
        var shared = session.sessionState().conf().exchangeReuseEnabled() ? byExchange : null;
        Cutter cutter = new Cutter(application.settings.folders(), constants, this::load, shared);
        if (Plans.nodes(plan).anyMatch(Statement::mayRunAnother)) {
            room.release(); // A subquery's, which the other statement might wait for.
        }
        List<Fragment> fragments = cut.apply(cutter, plan);
        Fragment last = fragments.get(fragments.size() - 1);
        check.accept(last.output());
        Plans.nodes(plan).forEach(Statement::makeDeferredRows);
        collected = sequel == Sequel.NOTHING ? last : null;
        expect(sequel, fragments);
        new QueryRun(this, fragments).execute(sequel != Sequel.NOTHING || Account.isInner(application.context));
        if (sequel != Sequel.WRITE) {
            booking.close();
        }
        if (sequel == Sequel.NOTHING) {
            room.releaseInBackground(true);
        } else if (sequel == Sequel.OTHER_JOBS) {
            room.release();
        }
        return new Result(progress.partitions(last, scratch.home), plan.output().size(), last.output());
    }

    /** A plan cannot be cut before its subqueries have their values. It is taken to read at the same sites as they do. */
    private void expect(Sequel sequel, List<Fragment> fragments) {
        sitesNeededLater.clear();
        if (sequel == Sequel.QUERY || sequel == Sequel.WRITE) {
            sitesNeededLater.add(application.settings.home());
        }
        if (sequel == Sequel.QUERY) {
            fragments.stream()
                    .flatMap(fragment -> fragment.parts().stream())
                    .flatMap(part -> part.shards().stream())
                    .filter(shard -> !shard.folder().hasCopies())
                    .forEach(shard -> sitesNeededLater.addAll(shard.folder().sites()));
        }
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
            Result result = run(plan, Cutter::cut, inner, Sequel.QUERY, any -> {});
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

    private static boolean mayRunAnother(SparkPlan step) {
        return step instanceof RDDScanExec
                || step instanceof ExternalRDDScanExec
                || step instanceof InMemoryTableScanExec
                || PlacedExec.listsByQuery(step);
    }

    /** An RDD may come from another DataFrame, whose query runs when its lineage is first asked for. */
    private static void makeDeferredRows(SparkPlan step) {
        if (step instanceof RDDScanExec scan) {
            Lineage.of(scan.rdd());
        } else if (step instanceof ExternalRDDScanExec<?> scan) {
            Lineage.of(scan.rdd());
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
}
