package dev.tollgate.spark.plan;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Fragment.Kind;
import dev.tollgate.spark.plan.Steps.Need;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.plans.physical.RoundRobinPartitioning;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.execution.CollectLimitExec;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.LocalLimitExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.TakeOrderedAndProjectExec;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec;
import org.apache.spark.sql.execution.exchange.Exchange;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.jspecify.annotations.Nullable;
import scala.collection.immutable.Seq;

/**
 * Cuts a physical plan into fragments. A fragment's rows keep their partitions and order, so a cut changes nothing for
 * the steps above it. The one change is that a table is read shard by shard, and only under steps that need just rows.
 */
public final class Cutter {
    /** Marks a limit that was pushed down, and so may run once for each shard. */
    private static final TreeNodeTag<Boolean> PARTIAL = new TreeNodeTag<>("tollgate.partial");

    private final Folders folders;
    private final Residency constants;
    private final Function<InMemoryTableScanExec, Residency> caches;
    private final @Nullable Map<SparkPlan, Fragment> byExchange;
    private final List<Fragment> made = new ArrayList<>();
    private final IdentityHashMap<SparkPlan, Scan> scans = new IdentityHashMap<>();
    private final IdentityHashMap<SparkPlan, Residency> residencies = new IdentityHashMap<>();

    /**
     * @param constants that of the subqueries' values in the plan
     * @param caches gives that of a cached table's rows
     * @param byExchange the statement's earlier fragments, which it adds to. As in Spark, equal exchanges share rows.
     *     It is null if the session has turned that off.
     */
    public Cutter(
            Folders folders,
            Residency constants,
            Function<InMemoryTableScanExec, Residency> caches,
            @Nullable Map<SparkPlan, Fragment> byExchange) {
        this.folders = folders;
        this.constants = constants;
        this.caches = caches;
        this.byExchange = byExchange;
    }

    /** Each comes after its feeds, so the last makes the result. */
    public List<Fragment> cut(SparkPlan whole) {
        return cut(whole, Need.ROWS);
    }

    /** The result has plain Spark's partitions, for a cache or an RDD, which later code may sample. */
    public List<Fragment> cutKeepingPartitions(SparkPlan whole) {
        return cut(whole, followsAScan(whole) ? Need.PARTITIONS : Need.ROWS);
    }

    private List<Fragment> cut(SparkPlan whole, Need need) {
        Plans.nodes(whole).forEach(Steps::check);
        SparkPlan plan = withLimitsPushedDown(whole);
        Plans.nodes(plan).forEach(step -> {
            if (step instanceof WriteExec write) {
                write.writer.check(constants.and(of(write)));
            }
        });
        add(writesAbroad(plan) ? Kind.WHOLE : kindOf(plan, need), plan, need);
        return made;
    }

    public static boolean isPartial(SparkPlan limit) {
        return limit.getTagValue(PARTIAL).isDefined();
    }

    private Fragment add(Kind kind, SparkPlan plan, Need need) {
        Fragment fragment = new Fragment(kind, plan);
        visit(fragment, plan, need);
        List<Shard> shards =
                fragment.scans.stream().flatMap(scan -> scan.shards().stream()).toList();
        if (kind == Kind.SPLIT && !shards.isEmpty()) {
            shards.stream()
                    .filter(Shard::hasRows)
                    .map(Shard::withDeletes)
                    .forEach(
                            own -> fragment.parts.add(new Fragment.Part(own, constants, constants.and(of(plan, own)))));
            fragment.interleaving = need == Need.ROWS ? null : new Interleaving(fragment.scans.get(0), folders);
        } else {
            fragment.parts.add(new Fragment.Part(shards, constants, constants.and(of(plan))));
        }
        fragment.parts.forEach(part -> check(fragment, part));
        made.add(fragment);
        return fragment;
    }

    /** {@code need} is that of the steps above. */
    private void visit(Fragment fragment, SparkPlan step, Need need) {
        Kind kind = fragment.kind != Kind.FINAL ? Kind.FINAL : writesAbroad(step) ? Kind.WHOLE : kindOf(step, need);
        Need below = needBelow(step, need);
        if (kind != Kind.FINAL) {
            fragment.feed(step, add(kind, step, need));
        } else if (step instanceof BroadcastExchangeExec broadcast && goesHome(step)) {
            fragment.feed(step, shared(broadcast, below));
        } else if (step instanceof ShuffleExchangeExec shuffle
                && fragment.kind == Kind.FINAL
                && !Steps.holdsObjects(step)
                && (!isRepeatable(shuffle) || kindOf(shuffle.child(), below) != Kind.FINAL)) {
            fragment.feed(shuffle.child(), shared(shuffle, below));
        } else if (step instanceof WriteExec write && fragment.kind == Kind.WHOLE && !runsBesideTable(write)) {
            fragment.feed(write.child, add(kindOf(write.child, below), write.child, below));
        } else if (step instanceof FileSourceScanExec) {
            Scan scan = scan(step);
            scan.keepsPartitions |= need != Need.ROWS && fragment.kind != Kind.SPLIT;
            if (!fragment.scans.contains(scan)) {
                fragment.scans.add(scan);
            }
        } else {
            Plans.children(step).forEach(child -> visit(fragment, child, below));
        }
    }

    private boolean writesAbroad(SparkPlan step) {
        return step instanceof WriteExec write && !write.writer.site().equals(folders.home());
    }

    /** Whether most of a write's input is at its table's site, and all its query can run there. If not, the rows come by way of the driver's. */
    private boolean runsBesideTable(WriteExec write) {
        String site = write.writer.site();
        List<SparkPlan> steps = new ArrayList<>();
        List<Residency> inputs = new ArrayList<>(List.of(constants));
        gather(write.child, steps, inputs);
        long lead = steps.stream()
                .filter(FileSourceScanExec.class::isInstance)
                .flatMap(step -> scan(step).shards().stream())
                .mapToLong(shard -> shard.folder().sites().contains(site) ? shard.bytes() : -shard.bytes())
                .sum();
        return lead > 0
                && canMove(write.child)
                && Residency.all(inputs.stream()).allows(site);
    }

    /** The fragment that makes the exchange's input. */
    private Fragment shared(Exchange exchange, Need need) {
        Map<SparkPlan, Fragment> earlier = byExchange == null ? new HashMap<>() : byExchange;
        Fragment fragment = earlier.get(exchange.canonicalized());
        if (fragment == null) {
            fragment = add(kindOf(exchange.child(), need), exchange.child(), need);
            earlier.put(exchange.canonicalized(), fragment);
        }
        return fragment;
    }

    /** Of a fragment that would end in this step. Final means that it stays in its parent's. */
    private Kind kindOf(SparkPlan step, Need need) {
        if (need == Need.FILE || step instanceof Exchange || Steps.holdsObjects(step) || !goesHome(step)) {
            return Kind.FINAL;
        }
        if (splits(step) && (need == Need.ROWS || goesRowByRow(step))) {
            return Kind.SPLIT;
        }
        boolean wanted = splits(step)
                || needsOneSite(step)
                || !Plans.children(step).stream().allMatch(this::goesHome);
        return wanted && canMove(step) ? Kind.WHOLE : Kind.FINAL;
    }

    /** Spark promises no order after a shuffle. One that deals rows out in turn still depends on its input's. */
    private static Need needBelow(SparkPlan step, Need above) {
        if (above == Need.ROWS || !(step instanceof Exchange)) {
            return above.and(Steps.need(step));
        }
        boolean keepsOrder =
                step instanceof BroadcastExchangeExec || step.outputPartitioning() instanceof RoundRobinPartitioning;
        return Steps.need(step).and(keepsOrder ? Need.PARTITIONS : Need.ROWS);
    }

    /** Whether the places of its rows depend on how a scan is divided. A limit's rows are sorted, or left open by SQL. */
    private static boolean followsAScan(SparkPlan step) {
        if (step instanceof TakeOrderedAndProjectExec || step instanceof CollectLimitExec) {
            return false;
        }
        return step instanceof FileSourceScanExec
                || (needBelow(step, Need.PARTITIONS) != Need.ROWS
                        && Plans.children(step).stream().anyMatch(Cutter::followsAScan));
    }

    /** Whether it gives the same rows however its one scan is divided. */
    private boolean splits(SparkPlan step) {
        if (step instanceof FileSourceScanExec) {
            return true;
        }
        SparkPlan streamed = streamedChild(step);
        return (Steps.runsOnEachShard(step) || isPartial(step))
                && Plans.children(step).stream()
                        .allMatch(child -> !(child instanceof BroadcastExchangeExec) || goesHome(child))
                && streamed != null
                && splits(streamed);
    }

    /** For a step that splits: whether its pieces can be {@linkplain Interleaving put back} into plain Spark's partitions. */
    private static boolean goesRowByRow(SparkPlan step) {
        SparkPlan streamed = streamedChild(step);
        return streamed == null || (Steps.goesRowByRow(step) && goesRowByRow(streamed));
    }

    /** Whether it, or a step whose rows it streams, needs all of some table in one place. */
    private static boolean needsOneSite(SparkPlan step) {
        SparkPlan streamed = step instanceof Exchange ? null : streamedChild(step);
        return Steps.joinsLargeTables(step)
                || Steps.need(step) != Need.ROWS
                || (streamed != null && needsOneSite(streamed));
    }

    private boolean canMove(SparkPlan top) {
        List<SparkPlan> steps = new ArrayList<>();
        List<Residency> inputs = new ArrayList<>(List.of(constants));
        gather(top, steps, inputs);
        return steps.stream().anyMatch(FileSourceScanExec.class::isInstance)
                && steps.stream().allMatch(Steps::runsAtAnySite)
                && steps.stream().allMatch(step -> !(step instanceof Exchange exchange) || isRepeatable(exchange))
                && !Residency.all(inputs.stream()).isNowhere();
    }

    /** Finds the steps that one site would run, and the residency of all that they would read. */
    private void gather(SparkPlan step, List<SparkPlan> steps, List<Residency> inputs) {
        inputs.add(of(step));
        if (!(step instanceof BroadcastExchangeExec && goesHome(step))) {
            steps.add(step);
            Plans.children(step).forEach(child -> gather(child, steps, inputs));
        }
    }

    /** If not, its input is made once and kept, since an equal exchange must see the same rows. */
    private static boolean isRepeatable(Exchange exchange) {
        return stage(exchange.child()).allMatch(Steps::isRepeatable);
    }

    private static Stream<SparkPlan> stage(SparkPlan step) {
        return step instanceof Exchange
                ? Stream.empty()
                : Stream.concat(Stream.of(step), Plans.children(step).stream().flatMap(Cutter::stage));
    }

    /** Its only child, or the large side of a broadcast join. */
    private static @Nullable SparkPlan streamedChild(SparkPlan step) {
        List<SparkPlan> large = Plans.children(step).stream()
                .filter(child -> !(child instanceof BroadcastExchangeExec))
                .toList();
        return large.size() == 1 ? large.get(0) : null;
    }

    /** Each shard then sends only as many rows as the whole query may return. */
    private SparkPlan withLimitsPushedDown(SparkPlan step) {
        SparkPlan plan = Plans.mapChildren(step, this::withLimitsPushedDown);
        if (plan instanceof CollectLimitExec limit && limit.limit() >= 0 && splits(limit.child())) {
            return Plans.mapChildren(plan, child -> new LocalLimitExec(limit.limit(), child));
        }
        if (plan instanceof TakeOrderedAndProjectExec top && Steps.need(top) == Need.ROWS && splits(top.child())) {
            Seq<NamedExpression> columns = Scala.seq(Scala.list(top.child().output()));
            SparkPlan partial = new TakeOrderedAndProjectExec(top.limit(), top.sortOrder(), columns, top.child(), 0);
            partial.setTagValue(PARTIAL, true);
            return Plans.mapChildren(plan, child -> partial);
        }
        return plan;
    }

    private void check(Fragment fragment, Fragment.Part part) {
        Residency read = Residency.all(Stream.concat(
                        part.shards().stream().map(shard -> Residency.of(shard.folder())),
                        fragment.feeds().stream().map(Fragment::output)))
                .and(constants);
        Residency atHome = fragment.kind == Kind.FINAL ? read.and(part.output()) : part.output();
        if (!atHome.allows(folders.home())) {
            throw new PlacementException(atHome + " This statement would bring them to " + folders.home()
                    + ", the driver's site. Run it from a driver at an allowed site. Counts, sums and the like can"
                    + " leave a folder that has aggregatesMayLeave.");
        }
        if (read.isNowhere()) {
            throw new PlacementException(read + " This statement needs them at one site.");
        }
    }

    private boolean goesHome(SparkPlan step) {
        return of(step).allows(folders.home());
    }

    /** Where the step's rows may go. */
    private Residency of(SparkPlan step) {
        Residency residency = residencies.get(step);
        if (residency == null) {
            if (step instanceof FileSourceScanExec) {
                residency = Residency.all(scan(step).shards().stream().map(shard -> Residency.of(shard.folder())));
            } else if (step instanceof InMemoryTableScanExec cached) {
                residency = caches.apply(cached);
            } else {
                residency = after(step, Plans.children(step).stream().map(this::of));
            }
            residencies.put(step, residency);
        }
        return residency;
    }

    /** For the rows that a split fragment's step makes of one shard and its delete files. */
    private Residency of(SparkPlan step, List<Shard> read) {
        if (step instanceof FileSourceScanExec) {
            return Residency.all(read.stream().map(shard -> Residency.of(shard.folder())));
        }
        return step instanceof BroadcastExchangeExec
                ? of(step)
                : after(step, Plans.children(step).stream().map(child -> of(child, read)));
    }

    private static Residency after(SparkPlan step, Stream<Residency> inputs) {
        Residency all = Residency.all(inputs);
        return Summaries.areMadeBy(step) ? all.ofAggregates() : all;
    }

    private Scan scan(SparkPlan step) {
        return scans.computeIfAbsent(step, key -> new Scan((FileSourceScanExec) step, folders));
    }
}
