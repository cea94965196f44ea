package dev.tollgate.spark.write;

import dev.tollgate.spark.plan.AllowList;
import dev.tollgate.spark.run.DeltaCommits;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import org.apache.spark.sql.execution.datasources.InsertIntoDataSourceCommand;
import org.apache.spark.sql.execution.datasources.SaveIntoDataSourceCommand;
import org.apache.spark.sql.execution.datasources.v2.AlterTableExec;
import org.apache.spark.sql.execution.datasources.v2.AtomicCreateTableAsSelectExec;
import org.apache.spark.sql.execution.datasources.v2.AtomicReplaceTableAsSelectExec;
import org.apache.spark.sql.execution.datasources.v2.AtomicReplaceTableExec;
import org.apache.spark.sql.execution.datasources.v2.CreateTableExec;
import org.apache.spark.sql.execution.datasources.v2.V1FallbackWriters;

/** Has {@link DeltaCommits} watch each command that could commit to a Delta table. Delta is not on every class path. */
public final class DeltaWrite {
    /** Those of Spark's own commands that Delta carries out. */
    private static final List<Class<?>> DELEGATED = List.of(
            AlterTableExec.class,
            AtomicCreateTableAsSelectExec.class,
            AtomicReplaceTableAsSelectExec.class,
            AtomicReplaceTableExec.class,
            CreateTableExec.class,
            InsertIntoDataSourceCommand.class,
            SaveIntoDataSourceCommand.class,
            V1FallbackWriters.class);

    private DeltaWrite() {}

    public static SparkPlan guarded(SparkSession session, SparkPlan command) {
        Object inner = command instanceof ExecutedCommandExec run ? run.cmd() : command;
        return AllowList.isDeltas(inner) || DELEGATED.stream().anyMatch(kind -> kind.isInstance(inner))
                ? new GuardedExec(plan -> DeltaCommits.during(session, plan::executeCollect), command)
                : command;
    }

    static boolean isConverting() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(
                        frame -> frame.getClassName().startsWith("io.delta.tables.execution.DeltaConvert")));
    }
}
