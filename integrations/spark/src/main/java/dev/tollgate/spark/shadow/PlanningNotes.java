package dev.tollgate.spark.shadow;

import dev.tollgate.spark.plan.Summaries;
import dev.tollgate.spark.settings.Caller;
import dev.tollgate.spark.settings.Settings;
import dev.tollgate.spark.write.Destinations;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.BiConsumer;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.QueryPlanningTracker;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SparkPlan;
import scala.util.Try;

/**
 * What can be known only while a statement is planned: who sent it, its sources before any answers with constants, and the
 * tables of a command before it has changed them. Its rules return each plan as it was, and keep a refusal for later.
 */
final class PlanningNotes {
    private static final TreeNodeTag<Try<Boolean>> CHECKED = new TreeNodeTag<>("tollgate.checked");

    final Settings settings;

    private final Map<QueryPlanningTracker, Try<Caller>> callers = Collections.synchronizedMap(new WeakHashMap<>());

    private final BiConsumer<SparkSession, LogicalPlan> checkSources;

    PlanningNotes(Settings settings, BiConsumer<SparkSession, LogicalPlan> checkSources) {
        this.checkSources = checkSources;
        this.settings = settings;
    }

    void addTo(SparkSessionExtensions extensions) {
        extensions.injectPlanNormalizationRule(session -> new Rule<LogicalPlan>() {
            @Override
            public LogicalPlan apply(LogicalPlan plan) {
                Summaries.noteWritten(plan);
                return plan;
            }
        });
        extensions.injectPreCBORule(session -> new Rule<LogicalPlan>() {
            @Override
            public LogicalPlan apply(LogicalPlan plan) {
                Try<Caller> caller = Try.apply(() -> {
                    checkSources.accept(session, plan);
                    return Caller.of(session, settings);
                });
                // A statement's subqueries come here too.
                QueryPlanningTracker.get()
                        .foreach(statement -> callers.merge(
                                statement, caller, (earlier, later) -> earlier.isFailure() ? earlier : later));
                return plan;
            }
        });
        extensions.injectColumnar(session -> new ColumnarRule() {
            @Override
            public Rule<SparkPlan> preColumnarTransitions() {
                return new Rule<>() {
                    @Override
                    public SparkPlan apply(SparkPlan plan) {
                        if (plan.logicalLink().exists(Command.class::isInstance)
                                && plan.children().isEmpty()) {
                            plan.setTagValue(CHECKED, check(session, plan));
                        }
                        return plan;
                    }
                };
            }
        });
    }

    /** Throws the refusal of its sources or its session's settings. */
    Caller callerOf(QueryExecution ran) {
        Try<Caller> noted = callers.get(ran.tracker());
        return noted == null ? Caller.of(ran.sparkSession(), settings) : noted.get();
    }

    /** Throws the command's refusal. One with a query of its own only writes, and can as well be checked afterwards. */
    void checkCommand(QueryExecution ran) {
        Try<Boolean> checked =
                ran.executedPlan().getTagValue(CHECKED).getOrElse(() -> check(ran.sparkSession(), ran.sparkPlan()));
        checked.get();
    }

    private Try<Boolean> check(SparkSession session, SparkPlan command) {
        return Try.apply(() -> {
            new Destinations(session, settings.folders()).check(command);
            return true;
        });
    }
}
