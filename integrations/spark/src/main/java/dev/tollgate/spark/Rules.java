package dev.tollgate.spark;

import dev.tollgate.spark.plan.AllowList;
import dev.tollgate.spark.plan.CheckedRelation;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Listing;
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
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.SparkPlan;
import scala.runtime.BoxedUnit;

/** What the extension adds to Spark's planning. */
final class Rules {
    /** The first two answer from a listing or from Delta's log, with no scan to check. The rest change a plan, or move data, once it is placed. */
    private static final List<String> SWITCHED_OFF = List.of(
            "spark.sql.optimizer.metadataOnly",
            "spark.databricks.delta.optimizeMetadataQuery.enabled",
            "spark.sql.adaptive.enabled",
            "spark.sql.optimizer.dynamicPartitionPruning.enabled",
            "spark.sql.optimizer.runtime.bloomFilter.enabled");

    private Rules() {}

    static void addTo(SparkSessionExtensions extensions, Folders folders) {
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
                AllowList.checkSources(plan);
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
