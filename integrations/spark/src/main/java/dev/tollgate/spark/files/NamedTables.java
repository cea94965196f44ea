package dev.tollgate.spark.files;

import dev.tollgate.spark.plan.AllowList;
import dev.tollgate.spark.plan.Scala;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.analysis.UnresolvedTable;
import org.apache.spark.sql.catalyst.analysis.UnresolvedTableOrView;
import org.apache.spark.sql.catalyst.analysis.UnresolvedTableValuedFunction;
import org.apache.spark.sql.catalyst.catalog.CatalogStorageFormat;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.V2CreateTablePlan;
import scala.Option;
import scala.collection.immutable.Seq;

/** Finds the paths of the tables that a step of an unresolved plan, or one of its fields, names. */
record NamedTables(SparkSession session) {
    Stream<String> all(LogicalPlan step) {
        return inStep(step, true);
    }

    /** Delta opens a table's log to resolve it, whatever the command. */
    Stream<String> withLogs(LogicalPlan step) {
        // Delta's own commands look for a log whatever the catalog says of a table. A clone also reads a Parquet
        // table's footers.
        return inStep(step, AllowList.isDeltas(step) || step.nodeName().equals("CloneTableStatement"));
    }

    private Stream<String> inStep(LogicalPlan step, boolean anySource) {
        return Stream.concat(Stream.of(step), Scala.list(step.productIterator().toList()).stream())
                .flatMap(part -> namedBy(part, anySource));
    }

    private Stream<String> namedBy(Object part, boolean anySource) {
        if (part instanceof UnresolvedRelation table) {
            return pathOf(table.multipartIdentifier(), anySource);
        } else if (part instanceof UnresolvedTable table) {
            return pathOf(table.multipartIdentifier(), anySource);
        } else if (part instanceof UnresolvedTableOrView table) {
            return pathOf(table.multipartIdentifier(), anySource);
        } else if (part instanceof TableIdentifier table) {
            return pathOf(table.nameParts(), anySource);
        } else if (part instanceof V2CreateTablePlan create && create.name() instanceof UnresolvedIdentifier table) {
            return pathOf(table.nameParts(), anySource);
        } else if (part instanceof UnresolvedTableValuedFunction call) {
            return changesRead(call);
        }
        // Delta is not on every class path. Each of these nodes has the path as its first field.
        return part instanceof LogicalPlan node
                        && node.getClass().getName().startsWith("org.apache.spark.sql.delta.UnresolvedPathBased")
                ? Stream.of(node.productElement(0).toString())
                : Stream.empty();
    }

    /** Delta's functions take the table only as a literal. */
    private Stream<String> changesRead(UnresolvedTableValuedFunction call) {
        if (call.functionArgs().isEmpty() || !(call.functionArgs().head() instanceof Literal literal)) {
            return Stream.empty();
        }
        String function = call.name().last();
        String table = String.valueOf(literal.value());
        if (function.equalsIgnoreCase("table_changes")) {
            return pathOf(Failable.get(() -> session.sessionState().sqlParser().parseMultipartIdentifier(table)), true);
        }
        return function.equalsIgnoreCase("table_changes_by_path") ? Stream.of(table) : Stream.empty();
    }

    private Stream<String> pathOf(Seq<String> parts, boolean anySource) {
        var catalog = session.sessionState().catalog();
        List<String> name = Scala.list(parts);
        String database = name.size() == 1 ? catalog.getCurrentDatabase() : name.get(name.size() - 2);
        if ((anySource || database.equalsIgnoreCase("delta")) && parts.last().contains("/")) {
            return Stream.of(parts.last());
        }
        var identifier = new TableIdentifier(parts.last(), Option.apply(database));
        if (catalog.isTempView(parts) || parts.last().contains("/") || !catalog.tableExists(identifier)) {
            return Stream.empty();
        }
        var table = Failable.get(() -> catalog.getTableRawMetadata(identifier));
        return anySource || table.provider().exists("delta"::equalsIgnoreCase)
                ? locationOf(table.storage())
                        // Lazily, so that a table which is refused for its own folder has no partition fetched.
                        .flatMap(own -> Stream.concat(
                                Stream.of(own), Stream.of(own).flatMap(path -> partitionsOutside(path, table))))
                : Stream.empty();
    }

    private Stream<String> partitionsOutside(String location, CatalogTable table) {
        if (!table.tracksPartitionsInCatalog() || table.partitionColumnNames().isEmpty()) {
            return Stream.empty();
        }
        return Scala.list(session.sessionState().catalog().listPartitions(table.identifier(), Option.empty())).stream()
                .flatMap(partition -> locationOf(partition.storage()))
                .filter(path -> !path.startsWith(location + "/"));
    }

    private static Stream<String> locationOf(CatalogStorageFormat storage) {
        return Scala.list(storage.locationUri().toList()).stream().map(uri -> new Path(uri).toString());
    }
}
