package dev.tollgate.spark.write;

import dev.tollgate.spark.plan.AllowList;
import dev.tollgate.spark.plan.Scala;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.analysis.ResolvedTable;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import scala.Option;

/** A clone or a description of a Delta table comes from its log alone, with no scan that would notice a copy that lags. */
final class DeltaSources {
    private static final String CLONED = "org.apache.spark.sql.delta.commands.CloneDeltaSource";

    private DeltaSources() {}

    /** The logs of the tables that one of Delta's commands names. Delta is not on every class path. */
    static Stream<Path> logsOf(SparkPlan command) {
        return command instanceof ExecutedCommandExec run && AllowList.isDeltas(run.cmd())
                ? tablesIn(run.cmd()).map(table -> new Path(table, "_delta_log"))
                : Stream.empty();
    }

    private static Stream<Path> tablesIn(Object field) {
        if (field.getClass().getName().equals(CLONED)) {
            return Stream.of((Path) get(field, "dataPath"));
        } else if (field instanceof Table && field.getClass().getSimpleName().equals("DeltaTableV2")) {
            return Stream.of((Path) get(get(field, "deltaLog"), "dataPath"));
        } else if (field instanceof ResolvedTable resolved) {
            return tablesIn(resolved.table());
        } else if (field instanceof Option<?> optional) {
            return Scala.list(optional.toList()).stream().flatMap(DeltaSources::tablesIn);
        }
        return field instanceof Command && field instanceof scala.Product command
                ? Scala.list(command.productIterator().toList()).stream()
                        .flatMap(Stream::ofNullable)
                        .flatMap(DeltaSources::tablesIn)
                : Stream.empty();
    }

    private static Object get(Object owner, String name) {
        return Failable.get(() -> MethodUtils.invokeMethod(owner, name));
    }
}
