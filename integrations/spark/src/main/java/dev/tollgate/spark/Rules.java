package dev.tollgate.spark;

import dev.tollgate.spark.iceberg.EarlyChecks;
import dev.tollgate.spark.plan.AllowList;
import dev.tollgate.spark.plan.CheckedRelation;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Listing;
import dev.tollgate.spark.plan.Scala;
import dev.tollgate.spark.plan.Summaries;
import dev.tollgate.spark.write.Destinations;
import dev.tollgate.spark.write.DroppedTable;
import dev.tollgate.spark.write.FileWrite;
import dev.tollgate.spark.write.Recaching;
import java.util.List;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.internal.SQLConf$;
import scala.runtime.BoxedUnit;

/** What the extension adds to Spark's planning. */
final class Rules {
    /** The first three answer from a listing, Delta's log or Iceberg's manifests, with no scan to check. The rest change a plan, or move data, once it is placed. */
    private static final List<String> SWITCHED_OFF = List.of(
            "spark.sql.optimizer.metadataOnly",
            "spark.databricks.delta.optimizeMetadataQuery.enabled",
            "spark.sql.iceberg.aggregate-push-down.enabled",
            "spark.sql.adaptive.enabled",
            "spark.sql.optimizer.dynamicPartitionPruning.enabled",
            "spark.sql.optimizer.runtime.bloomFilter.enabled",
            "spark.sql.sources.v2.bucketing.enabled");

    /** Spark's experimental analyzer runs none of an extension's rules. It acts before any rule could turn it off. */
    private static final List<String> OTHER_ANALYZER = List.of(
            "spark.sql.analyzer.singlePassResolver.enabled", "spark.sql.analyzer.singlePassResolver.dualRunWithLegacy");

    private Rules() {}

    static void addTo(SparkSessionExtensions extensions, Folders folders) {
        refuseOtherAnalyzer(extensions);
        // It runs before each plan is optimized, so a SET cannot undo it.
        extensions.injectPlanNormalizationRule(session -> new Rule<LogicalPlan>() {
            @Override
            public LogicalPlan apply(LogicalPlan plan) {
                switchOff(session);
                Summaries.noteWritten(plan);
                FileWrite.noteSort(plan);
                return plan;
            }
        });
        extensions.injectHintResolutionRule(session -> new Rule<LogicalPlan>() {
            @Override
            public LogicalPlan apply(LogicalPlan plan) {
                AllowList.checkNoStream(plan);
                RefusedCatalog.putIn(session);
                new Destinations(session, folders).checkConversion(plan);
                return Listing.keepingPatterns(plan);
            }
        });
        // The last rules before Spark pushes work down to the sources, which may then answer with constants.
        extensions.injectPreCBORule(session -> new Rule<LogicalPlan>() {
            @Override
            public LogicalPlan apply(LogicalPlan plan) {
                checkSources(session, plan, folders);
                return plan;
            }

            /** Any user may list rules to leave out, but not one with a comma in its name. */
            @Override
            public String ruleName() {
                return "Tollgate, sources";
            }
        });
        extensions.injectCheckRule(session -> plan -> {
            Recaching.putIn(session.sharedState());
            DroppedTable.beforeAnyDrop(session, plan);
            CheckedRelation.putIn(plan, folders);
            return BoxedUnit.UNIT;
        });
        extensions.injectColumnar(session -> new ColumnarRule() {
            @Override
            public Rule<SparkPlan> preColumnarTransitions() {
                return new PlanRule(session);
            }
        });
    }

    /** A session may not change a static setting, and its first values are checked as Spark makes its analyzer. */
    private static void refuseOtherAnalyzer(SparkSessionExtensions extensions) {
        OTHER_ANALYZER.forEach(SQLConf$.MODULE$::registerStaticConfigKey);
        extensions.injectCheckRule(session -> {
            for (String key : OTHER_ANALYZER) {
                if (Boolean.parseBoolean(session.conf().get(key, "false").strip())) {
                    throw new PlacementException(key + " would skip Tollgate's checks. Leave it out.");
                }
            }
            return plan -> BoxedUnit.UNIT;
        });
    }

    static void checkSources(SparkSession session, LogicalPlan plan, Folders folders) {
        AllowList.checkSources(plan);
        for (LogicalPlan leaf : Scala.list(plan.collectLeaves())) {
            if (leaf instanceof DataSourceV2Relation source && AllowList.isIcebergs(source.table())) {
                EarlyChecks.checkSource(source, folders);
            }
        }
        // Each INSERT of a statement that has several is one of its children.
        plan.foreach(step -> {
            if (step instanceof V2WriteCommand write
                    && write.table() instanceof DataSourceV2Relation target
                    && AllowList.isIcebergs(target.table())) {
                EarlyChecks.checkTarget(session, write, folders);
            }
            return BoxedUnit.UNIT;
        });
    }

    /** Spark logs a warning each time that a deprecated setting is set, so only those that are on are. */
    static void switchOff(SparkSession session) {
        SWITCHED_OFF.stream()
                .filter(key -> !session.conf().get(key, "true").equals("false"))
                .forEach(key -> session.conf().set(key, false));
        // With version 2, each task puts its files in the table by itself, and a write that is stopped leaves them
        // there.
        String algorithm = FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION;
        if (!session.conf()
                .get(algorithm, session.sparkContext().hadoopConfiguration().get(algorithm, "1"))
                .equals("1")) {
            session.conf().set(algorithm, "1");
        }
    }
}
