package dev.tollgate.spark.plan;

import dev.tollgate.spark.plan.Steps.Need;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.apache.spark.sql.catalyst.plans.physical.RangePartitioning;
import org.apache.spark.sql.catalyst.plans.physical.SinglePartition$;
import org.apache.spark.sql.execution.CollectMetricsExec;
import org.apache.spark.sql.execution.FilterExec;
import org.apache.spark.sql.execution.ProjectExec;
import org.apache.spark.sql.execution.SortExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec;
import org.apache.spark.sql.execution.exchange.ENSURE_REQUIREMENTS$;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;

/**
 * The shuffles that one task can do without, if the plan's rows are only collected. Each would be a job, and a sort's two.
 * They feed the last aggregates and sorts, of which the topmost sets the result's order or gathers all its rows.
 */
public final class LastShuffles {
    private LastShuffles() {}

    /** By identity. An observer counts a sort's sample too, so a plan with one has none. */
    public static Set<SparkPlan> of(SparkPlan plan) {
        Set<SparkPlan> shuffles = Collections.newSetFromMap(new IdentityHashMap<>());
        if (Plans.nodes(plan).anyMatch(CollectMetricsExec.class::isInstance)) {
            return shuffles;
        }
        for (SparkPlan step = plan;
                seesNoPartitions(step);
                step = step.children().head()) {
            if (step instanceof ShuffleExchangeExec) {
                if (shuffles.isEmpty() && !setsOrder(step)) {
                    break;
                }
                shuffles.add(step);
            }
        }
        return shuffles;
    }

    private static boolean seesNoPartitions(SparkPlan step) {
        boolean plain = step instanceof ProjectExec
                || step instanceof FilterExec
                || step instanceof SortExec
                || step instanceof BaseAggregateExec
                || (step instanceof ShuffleExchangeExec shuffle
                        && shuffle.shuffleOrigin() instanceof ENSURE_REQUIREMENTS$);
        return plain && Steps.need(step) == Need.ROWS;
    }

    private static boolean setsOrder(SparkPlan shuffle) {
        return shuffle.outputPartitioning() instanceof RangePartitioning
                || shuffle.outputPartitioning() instanceof SinglePartition$;
    }
}
