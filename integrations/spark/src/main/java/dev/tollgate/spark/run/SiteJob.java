package dev.tollgate.spark.run;

import dev.tollgate.spark.executors.Pin;
import dev.tollgate.spark.executors.PinnedRdd;
import dev.tollgate.spark.executors.Slots;
import dev.tollgate.spark.plan.Cutter;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Fragment;
import dev.tollgate.spark.plan.LastShuffles;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.plan.Scan;
import dev.tollgate.spark.plan.Shard;
import dev.tollgate.spark.plan.Steps;
import dev.tollgate.spark.plan.WriteExec;
import dev.tollgate.spark.relay.ListedCopies;
import dev.tollgate.spark.relay.ListedFilesRdd;
import dev.tollgate.spark.relay.RelayClient;
import dev.tollgate.spark.relay.RelayFileSystem;
import dev.tollgate.spark.rows.FileBroadcastExec;
import dev.tollgate.spark.rows.OwnContextRdd;
import dev.tollgate.spark.rows.RowFiles;
import dev.tollgate.spark.rows.RowsExec;
import dev.tollgate.spark.rows.SliceRdd;
import dev.tollgate.spark.rows.TopRows;
import dev.tollgate.spark.settings.Settings;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.plans.physical.RangePartitioning;
import org.apache.spark.sql.catalyst.plans.physical.SinglePartition$;
import org.apache.spark.sql.execution.ApplyColumnarRulesAndInsertTransitions;
import org.apache.spark.sql.execution.CoalesceExec;
import org.apache.spark.sql.execution.CollapseCodegenStages;
import org.apache.spark.sql.execution.CollectLimitExec;
import org.apache.spark.sql.execution.CollectMetricsExec;
import org.apache.spark.sql.execution.CollectTailExec;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.LimitExec;
import org.apache.spark.sql.execution.ShuffledRowRDD;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.TakeOrderedAndProjectExec;
import org.apache.spark.sql.execution.UnionExec;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec;
import org.apache.spark.sql.execution.exchange.ENSURE_REQUIREMENTS$;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.apache.spark.util.LongAccumulator;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.Product2;

/**
 * Runs one site's share of a fragment. Every step sees Spark's own partitions. Only at a job's
 * end are they folded into as many tasks as there are cores, so that number changes no result.
 */
final class SiteJob {
    /**
     * @param relays the site's own, at the shard's folder and at those of its deletion vectors
     * @param slice its partitions that this site reads, or null for all
     */
    record Read(
            Shard shard,
            Map<Folder, RelayClient> relays,
            ListedCopies copies,
            @Nullable List<FilePartition> slice) {}

    private final Statement statement;
    private final SparkContext context;
    private final Scratch scratch;
    private final Pin pin;
    private final Fragment fragment;
    private final List<Read> reads;
    private final Map<Fragment, RelayClient> broadcasts;
    private final Slots slots;
    private final Traffic.Report afterTask;
    private final LongAccumulator cpuNanos;
    private final Set<SparkPlan> skippedShuffles;

    /** To generate a join's code, the driver would read the broadcast rows. */
    private boolean hidesRowsFromDriver;

    /** {@code broadcasts} has the relay that brings each feed's files, unless they are at this site already. */
    SiteJob(
            Statement statement,
            Slots slots,
            Pin pin,
            Fragment fragment,
            List<Read> reads,
            Map<Fragment, RelayClient> broadcasts,
            Traffic.Report afterTask) {
        this.broadcasts = broadcasts;
        this.afterTask = afterTask;
        this.statement = statement;
        this.slots = slots;
        this.pin = pin;
        this.fragment = fragment;
        this.reads = reads;
        context = statement.application.context;
        scratch = statement.scratch;
        cpuNanos = context.longAccumulator();
        skippedShuffles =
                pin.cores() == 1 && statement.onlyCollects(fragment) ? LastShuffles.of(fragment.plan) : Set.of();
    }

    List<Work.Output> run() {
        return slots.during(context, () -> {
            Map<String, RelayClient> files = new HashMap<>();
            broadcasts.forEach((feed, relay) -> statement.progress.outputs(feed).stream()
                    .filter(output -> output.bytes() > 0)
                    .forEach(output -> files.put(output.file(), relay.at(output.file()))));
            if (!files.isEmpty()) {
                scratch.copy(files, pin.withCores(1), afterTask);
            }
            return write(fragment.plan);
        });
    }

    double coreS() {
        return cpuNanos.sum() / 1e9;
    }

    private List<Work.Output> write(SparkPlan step) {
        RDD<Iterator<InternalRow>> partitions = new OwnContextRdd<>(rows(step))
                .toJavaRDD()
                .mapPartitions(rows -> List.of(rows).iterator())
                .rdd();
        return scratch.write(new PinnedRdd<>(partitions, pin, cpuNanos), step.schema(), pin.site(), afterTask);
    }

    private RDD<InternalRow> rows(SparkPlan step) {
        return execute(bind(step));
    }

    /** Takes the last steps of Spark's own preparation, which a plan inside a {@link PlacedExec} has missed. */
    private RDD<InternalRow> execute(SparkPlan bound) {
        SparkPlan plan = new ApplyColumnarRulesAndInsertTransitions(Scala.seq(List.of()), false).apply(bound);
        return (hidesRowsFromDriver ? plan : new CollapseCodegenStages(new AtomicInteger()).apply(plan)).execute();
    }

    /** The step with this site's files for its leaves. */
    private SparkPlan bind(SparkPlan step) {
        Fragment feed = fragment.feedOf(step);
        if (step instanceof BroadcastExchangeExec exchange) {
            hidesRowsFromDriver |= feed == null;
            List<Work.Output> own = feed == null ? write(exchange.child()) : List.of();
            Function<Settings.Site, List<RowFiles.Segment>> files = site -> feed == null
                    ? Scratch.segments(site, own)
                    : RowFiles.inOrder(statement.progress.partitions(feed, site));
            return new FileBroadcastExec(
                    new FileBroadcastExec.Rows(exchange, files.apply(pin.site()), files.apply(scratch.home)));
        }
        if (feed != null) {
            List<List<RowFiles.Segment>> partitions = statement.progress.partitions(feed, pin.site());
            return RowsExec.of(
                    step, RowFiles.rdd(context, partitions, step.output().size()));
        }
        if (step instanceof FileSourceScanExec scan) {
            return scan(scan);
        }
        if (step instanceof ShuffleExchangeExec exchange) {
            RDD<InternalRow> rows = rows(exchange.child());
            return skippedShuffles.contains(step) && rows.getNumPartitions() > 0
                    ? RowsExec.regrouped(step, folded(rows, 1))
                    : shuffled(exchange, rows);
        }
        if (step instanceof WriteExec write) {
            RDD<InternalRow> rows = rows(write.child);
            return RowsExec.of(
                    step, write.writer.write(write.writer.joinsPartitions() ? folded(rows, pin.cores()) : rows));
        }
        if (step instanceof TakeOrderedAndProjectExec top) {
            return top(top);
        }
        if (step instanceof CollectLimitExec || step instanceof CollectTailExec) {
            // It would gather several partitions by a shuffle, which loses their order.
            return Plans.mapChildren(step, child -> RowsExec.regrouped(child, folded(rows(child), 1)));
        }
        if (step instanceof CoalesceExec coalesce) {
            // Spark would group the partitions by their hosts, which are all the same.
            RDD<InternalRow> rows = rows(coalesce.child());
            return rows.getNumPartitions() == 0
                    ? Plans.mapChildren(step, child -> RowsExec.of(child, rows))
                    : RowsExec.of(step, new PinnedRdd<>(rows, pin.withCores(coalesce.numPartitions())));
        }
        if (step instanceof CollectMetricsExec observer) {
            var bound = new CollectMetricsExec(
                    observer.name(), observer.metricExpressions(), RowsExec.of(step, rows(observer.child())));
            statement.observed(bound);
            return RowsExec.of(step, bound.execute());
        }
        if (Steps.mayStartJobs(step)) {
            return Plans.mapChildren(
                    step,
                    child -> child instanceof BroadcastExchangeExec
                            ? bind(child)
                            : RowsExec.of(child, folded(rows(child), Integer.MAX_VALUE)));
        }
        return Plans.mapChildren(step, this::bind);
    }

    private SparkPlan scan(FileSourceScanExec step) {
        List<Read> own =
                reads.stream().filter(read -> read.shard().scan().is(step)).toList();
        if (own.isEmpty()) {
            return RowsExec.of(step, RowFiles.rdd(context, List.of(), 0));
        }
        Scan scan = own.get(0).shard().scan();
        if (scan.keepsPartitions()) {
            SparkPlan all = checked(scan.readAll(options(own)), own);
            return sliced(all, scan.source() == null ? null : scan.plainPartitions());
        }
        // A scan for each folder lets different tasks read from different links at once.
        List<SparkPlan> scans = own.stream()
                .filter(read -> read.shard().hasRows())
                .map(read -> scan(read, own))
                .toList();
        return scans.size() == 1 ? scans.get(0) : new UnionExec(Scala.seq(scans));
    }

    private SparkPlan scan(Read read, List<Read> ofItsScan) {
        List<Folder> needed =
                read.shard().withDeletes().stream().map(Shard::folder).toList();
        List<Read> together = ofItsScan.stream()
                .filter(other -> needed.contains(other.shard().folder()))
                .toList();
        return sliced(checked(read.shard().read(options(together)), together), read.slice());
    }

    private SparkPlan sliced(SparkPlan scan, @Nullable List<FilePartition> slice) {
        return slice == null ? scan : RowsExec.of(scan, new SliceRdd(execute(scan), slice));
    }

    /** The scan as it is, if it reads the only copy, or all of the driver's where that is the primary. */
    private SparkPlan checked(FileSourceScanExec scan, List<Read> together) {
        boolean atHome = pin.site().name().equals(statement.application.settings.home());
        boolean copied = relays(together).keySet().stream().anyMatch(Folder::hasCopies);
        boolean whole = together.stream().allMatch(read -> read.slice() == null);
        boolean mayLag = relays(together).keySet().stream().anyMatch(Folder::isSecondary);
        if (isLocal(together) && (!copied || (atHome && whole && !mayLag))) {
            return scan;
        }
        Map<String, List<ListedFilesRdd.Wanted>> wanted = new HashMap<>();
        together.forEach(read -> wanted.putAll(read.copies().of(read.shard())));
        Configuration conf = statement
                .session
                .sessionState()
                .newHadoopConfWithOptions(scan.relation().options());
        boolean mayStopEarly = Plans.nodes(fragment.plan).anyMatch(LimitExec.class::isInstance);
        return RowsExec.of(scan, new ListedFilesRdd(execute(scan), conf, wanted, mayStopEarly ? null : scan));
    }

    /** One scan has one file system, so if any of its folders is elsewhere, all come through the relay. */
    private Map<String, String> options(List<Read> together) {
        return isLocal(together) ? Map.of() : RelayFileSystem.options(relays(together), context.hadoopConfiguration());
    }

    private boolean isLocal(List<Read> together) {
        return relays(together).keySet().stream()
                .allMatch(folder -> folder.sites().contains(pin.site().name()));
    }

    /** A folder that has both data files and vectors is read along the data's route, which has the larger allowance. */
    private static Map<Folder, RelayClient> relays(List<Read> together) {
        Map<Folder, RelayClient> relays = new HashMap<>();
        together.forEach(read -> read.relays()
                .forEach((folder, relay) -> relays.merge(
                        folder,
                        relay,
                        (other, own) -> folder.equals(read.shard().folder()) ? own : other)));
        return relays;
    }

    private SparkPlan top(TakeOrderedAndProjectExec top) {
        SparkPlan child = top.child();
        RDD<InternalRow> rows = rows(child);
        if (pin.cores() == 1) {
            rows = folded(rows, 1);
        } else if (rows.getNumPartitions() > 1) {
            var gather = new ShuffleExchangeExec(
                    SinglePartition$.MODULE$, child, ENSURE_REQUIREMENTS$.MODULE$, Option.empty());
            rows = shuffled(gather, TopRows.of(folded(rows, pin.cores()), top)).execute();
        }
        SparkPlan chosen = RowsExec.regrouped(child, TopRows.of(rows, top));
        return Cutter.isPartial(top) ? chosen : Plans.mapChildren(top, any -> chosen);
    }

    /** Folds the partitions after each row has been given its place, which can depend on the partition that it was in. */
    private SparkPlan shuffled(ShuffleExchangeExec step, RDD<InternalRow> rows) {
        ShuffleExchangeExec exchange = prepared(
                step, step.outputPartitioning() instanceof RangePartitioning ? folded(rows, pin.cores()) : rows);
        RDD<Product2<Object, InternalRow>> placed =
                new OwnContextRdd<>(exchange.shuffleDependency().rdd());
        return RowsExec.of(step, shuffle(exchange, new PinnedRdd<>(placed, pin, cpuNanos)));
    }

    /** To choose its ranges, a sort runs a job that samples the rows. */
    private static ShuffleExchangeExec prepared(ShuffleExchangeExec step, RDD<InternalRow> rows) {
        var exchange = (ShuffleExchangeExec) Plans.mapChildren(step, child -> RowsExec.regrouped(child, rows));
        exchange.shuffleDependency();
        return exchange;
    }

    /** What reads those rows as the exchange's shuffle. Spark writes a job's shuffles side by side, within its slots. */
    private static RDD<InternalRow> shuffle(ShuffleExchangeExec exchange, RDD<Product2<Object, InternalRow>> placed) {
        ShuffleDependency<Object, InternalRow, InternalRow> whole = exchange.shuffleDependency();
        ShuffleDependency<Object, InternalRow, InternalRow> part = new ShuffleDependency<>(
                placed,
                whole.partitioner(),
                whole.serializer(),
                whole.keyOrdering(),
                whole.aggregator(),
                whole.mapSideCombine(),
                whole.shuffleWriterProcessor(),
                scala.reflect.ClassTag$.MODULE$.Int(),
                Scala.tag(InternalRow.class),
                Scala.tag(InternalRow.class));
        return new ShuffledRowRDD(part, exchange.readMetrics());
    }

    private RDD<InternalRow> folded(RDD<InternalRow> rows, int tasks) {
        return new PinnedRdd<>(new OwnContextRdd<>(rows), pin.withCores(tasks));
    }
}
