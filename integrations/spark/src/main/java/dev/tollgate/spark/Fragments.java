package dev.tollgate.spark;

import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.optimizer.BuildRight$;
import org.apache.spark.sql.catalyst.plans.FullOuter$;
import org.apache.spark.sql.catalyst.plans.InnerLike;
import org.apache.spark.sql.catalyst.plans.RightOuter$;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.execution.CollectLimitExec;
import org.apache.spark.sql.execution.CollectTailExec;
import org.apache.spark.sql.execution.CommandResultExec;
import org.apache.spark.sql.execution.EmptyRelationExec;
import org.apache.spark.sql.execution.ExpandExec;
import org.apache.spark.sql.execution.ExternalRDDScanExec;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.FilterExec;
import org.apache.spark.sql.execution.GenerateExec;
import org.apache.spark.sql.execution.LocalLimitExec;
import org.apache.spark.sql.execution.LocalTableScanExec;
import org.apache.spark.sql.execution.ProjectExec;
import org.apache.spark.sql.execution.RDDScanExec;
import org.apache.spark.sql.execution.RangeExec;
import org.apache.spark.sql.execution.SortExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.TakeOrderedAndProjectExec;
import org.apache.spark.sql.execution.UnionExec;
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec;
import org.apache.spark.sql.execution.exchange.Exchange;
import org.apache.spark.sql.execution.joins.BaseJoinExec;
import org.apache.spark.sql.execution.joins.BroadcastNestedLoopJoinExec;
import org.apache.spark.sql.execution.joins.CartesianProductExec;
import org.apache.spark.sql.execution.joins.ShuffledJoin;
import org.apache.spark.sql.execution.window.Partial$;
import org.apache.spark.sql.execution.window.WindowGroupLimitExec;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;

/** Cuts a physical plan into fragments. A step that is not known to be safe elsewhere stays at the driver's site. */
final class Fragments {
    /** Marks a limit that was pushed down, and so may run once for each shard. */
    private static final TreeNodeTag<Boolean> PARTIAL = new TreeNodeTag<>("tollgate.partial");

    private final Settings settings;
    private final List<Fragment> all = new ArrayList<>();

    private Fragments(Settings settings) {
        this.settings = settings;
    }

    /** Each comes after its feeds, so the last makes the result. With {@code endAtHome} that is a final one. */
    static List<Fragment> cut(SparkPlan plan, Settings settings, boolean endAtHome) {
        Plans.nodes(plan).filter(node -> node.children().isEmpty()).forEach(Fragments::checkSource);
        Fragments fragments = new Fragments(settings);
        fragments.whole(withLimitsPushedDown(plan), endAtHome);
        return fragments.all;
    }

    /** Such a step shuffles or collects by itself, and relies on nothing about its child's partitions. */
    static boolean gathers(SparkPlan node) {
        return node instanceof TakeOrderedAndProjectExec
                || node instanceof CollectLimitExec
                || node instanceof CollectTailExec;
    }

    private Fragment whole(SparkPlan plan, boolean endAtHome) {
        Fragment.Kind kind = endAtHome ? Fragment.Kind.FINAL : kindOf(plan, true);
        return add(kind, plan);
    }

    private Fragment add(Fragment.Kind kind, SparkPlan plan) {
        Fragment fragment = new Fragment(kind, plan);
        List<Shard> shards = new ArrayList<>();
        visit(fragment, plan, true, shards);
        if (kind == Fragment.Kind.SPLIT && !shards.isEmpty()) {
            shards.forEach(shard -> fragment.works.add(new Work(fragment, List.of(shard))));
        } else {
            fragment.works.add(new Work(fragment, shards));
        }
        all.add(fragment);
        return fragment;
    }

    /** {@code free} says that the node's parent does not rely on how its rows are partitioned or ordered. */
    private void visit(Fragment fragment, SparkPlan node, boolean free, List<Shard> shards) {
        Fragment.Kind kind = fragment.kind == Fragment.Kind.FINAL ? kindOf(node, free) : Fragment.Kind.FINAL;
        if (kind != Fragment.Kind.FINAL) {
            fragment.feeds.computeIfAbsent(node, key -> add(kind, node));
        } else if (node instanceof BroadcastExchangeExec broadcast) {
            fragment.feeds.computeIfAbsent(node, key -> whole(broadcast.child(), false));
        } else if (node instanceof FileSourceScanExec scan) {
            if (shards.stream().noneMatch(shard -> shard.isOf(scan))) {
                shards.addAll(Shard.of(scan, settings));
            }
        } else {
            boolean frees = node instanceof Exchange || node instanceof UnionExec || gathers(node);
            Plans.children(node).forEach(child -> visit(fragment, child, frees, shards));
        }
    }

    private static Fragment.Kind kindOf(SparkPlan node, boolean free) {
        if (splits(node) && (free || node.outputOrdering().isEmpty())) {
            return Fragment.Kind.SPLIT;
        }
        if (node instanceof TakeOrderedAndProjectExec top
                && top.getTagValue(PARTIAL).isDefined()) {
            return Fragment.Kind.SPLIT;
        }
        return free && endsInJoin(node) && readsOnlyFiles(node) ? Fragment.Kind.JOINED : Fragment.Kind.FINAL;
    }

    /** Each shard then sends only as many rows as the whole query may return. */
    private static SparkPlan withLimitsPushedDown(SparkPlan node) {
        SparkPlan plan = Plans.mapChildren(node, Fragments::withLimitsPushedDown);
        if (plan instanceof CollectLimitExec limit && limit.limit() >= 0 && splits(limit.child())) {
            return Plans.mapChildren(plan, child -> new LocalLimitExec(limit.limit(), child));
        }
        if (plan instanceof TakeOrderedAndProjectExec top && splits(top.child())) {
            Seq<NamedExpression> columns = Scala.seq(Scala.list(top.child().output()));
            SparkPlan partial = new TakeOrderedAndProjectExec(top.limit(), top.sortOrder(), columns, top.child(), 0);
            partial.setTagValue(PARTIAL, true);
            return Plans.mapChildren(plan, child -> partial);
        }
        return plan;
    }

    /** Whether it gives the same rows however its one scan is divided. Random numbers and row IDs would not. */
    private static boolean splits(SparkPlan node) {
        if (!Scala.list(node.expressions()).stream().allMatch(Expression::deterministic)) {
            return node instanceof FileSourceScanExec;
        }
        SparkPlan streamed = streamedChild(node);
        boolean narrow = node instanceof FilterExec
                || node instanceof ProjectExec
                || node instanceof ExpandExec
                || node instanceof GenerateExec
                || node instanceof LocalLimitExec
                || node instanceof BaseJoinExec
                || (node instanceof WindowGroupLimitExec limit && limit.mode() instanceof Partial$)
                || (node instanceof SortExec sort && !sort.global())
                || (node instanceof BaseAggregateExec aggregate
                        && aggregate.requiredChildDistributionExpressions().isEmpty());
        return node instanceof FileSourceScanExec || (narrow && streamed != null && splits(streamed));
    }

    private static boolean endsInJoin(SparkPlan node) {
        if (node instanceof ShuffledJoin || node instanceof CartesianProductExec) {
            return true;
        }
        SparkPlan streamed = node instanceof Exchange ? null : streamedChild(node);
        return streamed != null && endsInJoin(streamed);
    }

    /** Its only child, or the large side of a join that needs to see only its own part of that side. */
    private static @Nullable SparkPlan streamedChild(SparkPlan node) {
        List<SparkPlan> large = Plans.children(node).stream()
                .filter(child -> !(child instanceof BroadcastExchangeExec))
                .toList();
        boolean seesAll = node instanceof BroadcastNestedLoopJoinExec join
                && !(join.joinType() instanceof InnerLike)
                && (!(join.buildSide() instanceof BuildRight$)
                        || join.joinType() instanceof FullOuter$
                        || join.joinType() instanceof RightOuter$);
        return large.size() == 1 && !seesAll ? large.get(0) : null;
    }

    private static boolean readsOnlyFiles(SparkPlan node) {
        return node instanceof BroadcastExchangeExec
                || (node.children().isEmpty()
                        ? node instanceof FileSourceScanExec || node instanceof RangeExec
                        : Plans.children(node).stream().allMatch(Fragments::readsOnlyFiles));
    }

    private static void checkSource(SparkPlan leaf) {
        boolean known = leaf instanceof FileSourceScanExec scan
                ? scan.stream().isEmpty() && !scan.bucketedScan()
                : leaf instanceof LocalTableScanExec
                        || leaf instanceof RangeExec
                        || leaf instanceof RDDScanExec
                        || leaf instanceof ExternalRDDScanExec
                        || leaf instanceof InMemoryTableScanExec
                        || leaf instanceof CommandResultExec
                        || leaf instanceof EmptyRelationExec;
        if (!known) {
            throw new PlacementException(
                    "Tollgate cannot tell where the data of " + leaf.nodeName().strip()
                            + " is kept, so it cannot place the query. It places batch queries over tables of files.");
        }
    }
}
