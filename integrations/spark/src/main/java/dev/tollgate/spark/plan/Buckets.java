package dev.tollgate.spark.plan;

import dev.tollgate.spark.plan.Steps.Need;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReturnAnswer;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.command.DataWritingCommandExec;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.WriteFilesExec;
import org.apache.spark.sql.execution.datasources.v2.V2CommandExec;
import scala.collection.immutable.Seq;

/**
 * Chooses whether a query reads its tables bucket by bucket. That saves Spark a shuffle, but a bucket mixes the files of several
 * folders, so the table must be read whole at one site. It is worth that only where the result can depend on the partitions.
 *
 * <p>The choice comes before Spark adds and drops shuffles and sorts, so nothing has relied on the buckets yet.
 */
public final class Buckets extends SparkStrategy {
    /** The plan that Spark would have had, before its shuffles and sorts. It may run only if its rows {@code mayGoHome}. */
    public record PlainPlan(SparkPlan plan, boolean mayGoHome) {}

    private static final TreeNodeTag<Boolean> SEEN = new TreeNodeTag<>("tollgate.buckets");
    private static final TreeNodeTag<PlainPlan> PLAIN = new TreeNodeTag<>("tollgate.plain");

    /** These methods of a Dataset make an RDD of its own plan, which does not show that. */
    private static final Set<String> MAKE_AN_RDD = Set.of("checkpoint", "javaToPython");

    private final SparkSession session;
    private final Folders folders;
    private final Predicate<LogicalPlan> writesEachPartition;

    /** {@code writesEachPartition} tells whether a step is a write that makes a file of each of its query's partitions. */
    public Buckets(SparkSession session, Folders folders, Predicate<LogicalPlan> writesEachPartition) {
        this.writesEachPartition = writesEachPartition;
        this.session = session;
        this.folders = folders;
    }

    @Override
    public Seq<SparkPlan> apply(LogicalPlan query) {
        if (!(query instanceof ReturnAnswer)
                || query.getTagValue(SEEN).isDefined()
                || !query.exists(Buckets::isBucketed)) {
            return Scala.seq(List.of());
        }
        query.setTagValue(SEEN, true);
        SparkPlan plain = session.sessionState().planner().plan(query).next();
        PlainPlan kept = new PlainPlan(plain, scans(plain).allMatch(this::mayGoHome));
        return Scala.seq(List.of(matterTo(query, kept) ? plain : switchedOff(plain, kept)));
    }

    /** Empty unless the buckets were switched off in this plan. */
    public static Optional<PlainPlan> plainPlanOf(SparkPlan plan) {
        return Plans.nodes(plan)
                .flatMap(step -> Scala.list(step.getTagValue(PLAIN).toList()).stream())
                .findAny();
    }

    /** Whether the partitions of a finished plan's rows depend on buckets. */
    public static boolean shape(SparkPlan plan) {
        return Cutter.follows(plan, Buckets::areReadBy);
    }

    /** Whether this thread is making an RDD of a Dataset's own plan, for its caller to keep. */
    public static boolean anRddIsAsked() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> MAKE_AN_RDD.contains(frame.getMethodName())
                        && frame.getClassName().endsWith(".Dataset")));
    }

    static boolean areReadBy(SparkPlan step) {
        return step instanceof FileSourceScanExec scan && Scan.planned(scan).bucketedScan();
    }

    /** A filter on the bucket's column leaves files out of the partitions, even if those are not the buckets. */
    static boolean areSkippedBy(SparkPlan step) {
        return step instanceof FileSourceScanExec scan
                && scan.optionalBucketSet().isDefined();
    }

    /** Rows that may not reach the driver are summed up where they are, folder by folder, unless the query itself samples. */
    private boolean matterTo(LogicalPlan query, PlainPlan plain) {
        SparkPlan plan = plain.plan();
        return scansUnder(plan, Steps::isRandom).findAny().isPresent()
                || ((isKept(plan)
                                || query.exists(writesEachPartition::test)
                                || scansUnder(plan, Buckets::seesPartitions)
                                        .findAny()
                                        .isPresent())
                        && plain.mayGoHome());
    }

    /** Later code may sample a cache or an RDD. Spark plans a cache with that setting off, so that it keeps its buckets. */
    private boolean isKept(SparkPlan plan) {
        return !session.sessionState().conf().autoBucketedScanEnabled() || Steps.holdsObjects(plan) || anRddIsAsked();
    }

    private static boolean seesPartitions(SparkPlan step) {
        return Steps.need(step) != Need.ROWS
                && !(step instanceof DataWritingCommandExec
                        || step instanceof WriteFilesExec
                        || step instanceof V2CommandExec);
    }

    private boolean mayGoHome(FileSourceScanExec scan) {
        return scan.relation()
                .location()
                .rootPaths()
                .forall(path -> folders.residencyUnder(path).allows(folders.home()));
    }

    private static Stream<FileSourceScanExec> scansUnder(SparkPlan plan, Predicate<SparkPlan> above) {
        return Plans.nodes(plan).filter(above).flatMap(Buckets::scans);
    }

    private static Stream<FileSourceScanExec> scans(SparkPlan plan) {
        return Plans.nodes(plan).filter(Buckets::areReadBy).map(FileSourceScanExec.class::cast);
    }

    private static boolean isBucketed(LogicalPlan step) {
        return step instanceof LogicalRelation table
                && table.relation() instanceof HadoopFsRelation files
                && files.bucketSpec().isDefined();
    }

    private static SparkPlan switchedOff(SparkPlan step, PlainPlan plain) {
        if (!(step instanceof FileSourceScanExec scan) || !scan.bucketedScan()) {
            return Plans.mapChildren(step, child -> switchedOff(child, plain));
        }
        SparkPlan copy = scan.copy(
                scan.relation(),
                scan.stream(),
                scan.output(),
                scan.requiredSchema(),
                scan.partitionFilters(),
                scan.optionalBucketSet(),
                scan.optionalNumCoalescedBuckets(),
                scan.dataFilters(),
                scan.tableIdentifier(),
                true);
        copy.copyTagsFrom(scan);
        copy.setTagValue(PLAIN, plain);
        return copy;
    }
}
