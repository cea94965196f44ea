package dev.tollgate.spark.write;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.rows.RowsExec;
import dev.tollgate.spark.run.PlacedExec;
import dev.tollgate.spark.run.Statement;
import java.util.Set;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.v2.SetVariableExec;

/** SET VARIABLE. Its value becomes a constant in later statements, which may run at any of {@code sites}. */
public record VariableWrite(Set<String> sites) implements GuardedExec.Guard {
    public static SparkPlan guarded(SetVariableExec set, Set<String> sites) {
        return new GuardedExec(new VariableWrite(sites), Plans.mapChildren(set, PlacedExec::of));
    }

    @Override
    public InternalRow[] run(SparkPlan set) {
        PlacedExec query = (PlacedExec) set.children().head();
        try (Statement statement = query.statement()) {
            Statement.Result result = statement.run(query.plan(), this::check);
            SparkPlan withRows = Plans.mapChildren(set, child -> RowsExec.of(child, statement.rdd(result)));
            return statement.reserveFor(result).run(withRows::executeCollect);
        }
    }

    private void check(Residency rows) {
        if (!rows.allowsAll(sites)) {
            throw new PlacementException(rows + " Tollgate cannot follow them into a variable. Use a subquery.");
        }
    }
}
