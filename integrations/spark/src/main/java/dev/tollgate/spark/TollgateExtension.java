package dev.tollgate.spark;

import java.util.List;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.SparkPlan;
import scala.runtime.BoxedUnit;

/** The class to name in {@code spark.sql.extensions}. */
public final class TollgateExtension implements SparkSessionExtensionsProvider {
    /** Each of these would change a plan, or move data, after it has been placed. */
    private static final List<String> SWITCHED_OFF = List.of(
            "spark.sql.adaptive.enabled",
            "spark.sql.optimizer.dynamicPartitionPruning.enabled",
            "spark.sql.optimizer.runtime.bloomFilter.enabled",
            "spark.sql.sources.bucketing.enabled");

    @Override
    public BoxedUnit apply(SparkSessionExtensions extensions) {
        // It runs before each plan is optimized, so a SET cannot undo it.
        extensions.injectPlanNormalizationRule(session -> new Rule<LogicalPlan>() {
            @Override
            public LogicalPlan apply(LogicalPlan plan) {
                SWITCHED_OFF.forEach(key -> session.conf().set(key, false));
                return plan;
            }
        });
        extensions.injectColumnar(session -> new ColumnarRule() {
            @Override
            public Rule<SparkPlan> preColumnarTransitions() {
                return new PlanRule(session);
            }
        });
        return BoxedUnit.UNIT;
    }
}
