package dev.tollgate.spark;

import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.plans.physical.UnknownPartitioning;
import org.apache.spark.sql.execution.CollectLimitExec;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.RDDScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.UnionExec;
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.apache.spark.util.LongAccumulator;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.concurrent.Await;

/** Runs one site's share of a fragment, one stage after another, so that it never has more tasks than cores. */
final class SiteJob {
    /** Some files, and the relay that brings them, or null if the site has a copy. */
    record Read(Shard shard, @Nullable Relay relay) {}

    private final SparkContext context;
    private final Scratch scratch;
    private final Pin pin;
    private final Fragment fragment;
    private final List<Read> reads;
    private final LongAccumulator cpuNanos;

    SiteJob(SparkContext context, Scratch scratch, Pin pin, Fragment fragment, List<Read> reads) {
        this.context = context;
        this.scratch = scratch;
        this.pin = pin;
        this.fragment = fragment;
        this.reads = reads;
        cpuNanos = context.longAccumulator();
    }

    /** {@code broadcasts} has the relay that brings each feed's files, unless they are at this site already. */
    List<Work.Output> run(Map<Fragment, Relay> broadcasts) {
        broadcasts.forEach((feed, relay) -> scratch.copy(feed.files(), relay, pin));
        return scratch.write(lanes(fragment.plan), fragment.plan.schema(), pin.site());
    }

    double coreS() {
        return cpuNanos.sum() / 1e9;
    }

    private RDD<InternalRow> lanes(SparkPlan plan) {
        return new PinnedRdd<>(Plans.compile(bind(plan)).execute(), pin, cpuNanos);
    }

    /** The plan with this site's files for its leaves. The stages before its last have run when it returns. */
    private SparkPlan bind(SparkPlan node) {
        Fragment feed = fragment.feeds.get(node);
        if (feed != null) {
            List<String> files = Scratch.paths(pin.site(), feed.files());
            return node instanceof BroadcastExchangeExec exchange
                    ? new FileBroadcastExec(new FileBroadcastExec.Rows(exchange, files, scratch.atHome(feed.files())))
                    : unpartitioned(
                            node,
                            pinned(RowFiles.rdd(context, files, node.output().size())));
        }
        if (node instanceof FileSourceScanExec scan) {
            return scan(scan);
        }
        if (node instanceof CollectLimitExec) {
            // It would gather several partitions by a shuffle, which loses their order.
            return Plans.mapChildren(
                    node,
                    child -> unpartitioned(
                            child, new PinnedRdd<>(Plans.compile(bind(child)).execute(), pin.withCores(1), null)));
        }
        if (node instanceof ShuffleExchangeExec || Fragments.gathers(node)) {
            SparkPlan step = Plans.mapChildren(node, child -> unpartitioned(child, lanes(child)));
            return step instanceof ShuffleExchangeExec exchange ? shuffled(exchange) : step;
        }
        return Plans.mapChildren(node, this::bind);
    }

    private SparkPlan scan(FileSourceScanExec scan) {
        List<SparkPlan> scans = reads.stream()
                .filter(read -> read.shard().isOf(scan))
                .map(read -> read.shard()
                        .toScan(
                                read.relay() == null
                                        ? Map.of()
                                        : RelayFileSystem.options(read.shard().folder(), read.relay())))
                .toList();
        if (scans.isEmpty()) {
            return unpartitioned(scan, RowFiles.rdd(context, List.of(), 0));
        }
        return scans.size() == 1 ? scans.get(0) : new UnionExec(Scala.seq(scans));
    }

    private SparkPlan shuffled(ShuffleExchangeExec exchange) {
        if (exchange.inputRDD().getNumPartitions() > 0) {
            try {
                Await.result(
                        context.submitMapStage(exchange.shuffleDependency()), scala.concurrent.duration.Duration.Inf());
            } catch (InterruptedException | TimeoutException fault) {
                throw new PlacementException("The query was interrupted.", fault);
            }
        }
        return Plans.leaf(exchange, pinned(exchange.execute()));
    }

    /** Keeps the partitions. A step that starts a job of its own over them then runs it at this site too. */
    private RDD<InternalRow> pinned(RDD<InternalRow> rows) {
        return new PinnedRdd<>(rows, pin.withCores(Integer.MAX_VALUE), null);
    }

    private static SparkPlan unpartitioned(SparkPlan plan, RDD<InternalRow> rows) {
        return new RDDScanExec(
                plan.output(), rows, "Tollgate", new UnknownPartitioning(0), Scala.seq(List.of()), Option.empty());
    }
}
