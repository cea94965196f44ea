package dev.tollgate.spark.plan;

import java.util.function.UnaryOperator;
import org.apache.spark.sql.catalyst.analysis.PlanWithUnresolvedIdentifier;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import scala.Function2;
import scala.collection.immutable.Seq;

/** An IDENTIFIER clause becomes a name only after the rules that come before resolution have run. */
public final class LateNames {
    private record Builder(
            Class<?> owner,
            UnaryOperator<LogicalPlan> rule,
            Function2<Seq<String>, Seq<LogicalPlan>, LogicalPlan> inner)
            implements Function2<Seq<String>, Seq<LogicalPlan>, LogicalPlan> {
        @Override
        public LogicalPlan apply(Seq<String> name, Seq<LogicalPlan> children) {
            return rule.apply(inner.apply(name, children));
        }
    }

    private LateNames() {}

    /** Has such a clause apply the rule to its plan. Each owner's is added once, since Spark repeats rules until none changes anything. */
    public static LogicalPlan applying(LogicalPlan step, Class<?> owner, UnaryOperator<LogicalPlan> rule) {
        return step instanceof PlanWithUnresolvedIdentifier late && !has(late.planBuilder(), owner)
                ? late.copy(late.identifierExpr(), late.children(), new Builder(owner, rule, late.planBuilder()))
                : step;
    }

    private static boolean has(Object builder, Class<?> owner) {
        return builder instanceof Builder own && (own.owner().equals(owner) || has(own.inner(), owner));
    }
}
