package dev.tollgate.spark.write;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Scala;
import java.io.File;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.CatalogTableType;
import org.apache.spark.sql.catalyst.catalog.SessionCatalog;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.TableSpec;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.connector.catalog.CatalogPlugin;
import org.apache.spark.sql.connector.catalog.CatalogV2Util;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.V1Table;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.AlterTableDropPartitionCommand;
import org.apache.spark.sql.execution.command.AlterTableRenameCommand;
import org.apache.spark.sql.execution.command.AlterTableRenamePartitionCommand;
import org.apache.spark.sql.execution.command.AnalyzeColumnCommand;
import org.apache.spark.sql.execution.command.DescribeColumnCommand;
import org.apache.spark.sql.execution.command.DropDatabaseCommand;
import org.apache.spark.sql.execution.command.DropTableCommand;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import org.apache.spark.sql.execution.command.LoadDataCommand;
import org.apache.spark.sql.execution.command.RepairTableCommand;
import org.apache.spark.sql.execution.command.RunnableCommand;
import org.apache.spark.sql.execution.command.TruncateTableCommand;
import org.apache.spark.sql.execution.datasources.v2.AlterTableExec;
import org.apache.spark.sql.execution.datasources.v2.AtomicReplaceTableAsSelectExec;
import org.apache.spark.sql.execution.datasources.v2.AtomicReplaceTableExec;
import org.apache.spark.sql.execution.datasources.v2.DropNamespaceExec;
import org.apache.spark.sql.execution.datasources.v2.DropTableExec;
import org.apache.spark.sql.execution.datasources.v2.RenameTableExec;
import org.apache.spark.sql.execution.datasources.v2.ReplaceTableExec;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.util.PartitioningUtils;
import scala.Option;
import scala.Product;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;

/** Finds the folders in which a command deletes, moves or adds files by itself, with no query. It reaches one copy of each. */
record FileChanges(SessionCatalog catalog) {
    /** Those that neither only read, nor are checked as writes. */
    private static final Pattern DELTA_UPKEEP = Pattern.compile("io\\.delta\\..*|org\\.apache\\.spark\\.sql\\.delta\\."
            + "(?!commands\\.(Describe|Show|DeleteCommand|UpdateCommand|MergeIntoCommand)).*");

    private static final String DELTA_CONVERSION = "org.apache.spark.sql.delta.commands.ConvertToDeltaCommand";

    record Move(Path from, Path to) {}

    /** The files that a command takes to another folder, whose rules they then have. */
    Stream<Move> moves(SparkPlan command) {
        Object inner = command instanceof ExecutedCommandExec run ? run.cmd() : command;
        if (inner instanceof RenameTableExec rename && CatalogV2Util.isSessionCatalog(rename.catalog())) {
            return renamed(name(rename.oldIdent()), name(rename.newIdent()));
        } else if (inner instanceof AlterTableRenameCommand rename) {
            return renamed(rename.oldName(), rename.newName());
        } else if (inner instanceof AlterTableRenamePartitionCommand rename) {
            return managed(rename.tableName())
                    .flatMap(table -> between(partitions(table, Option.apply(rename.oldPartition())), location(table)));
        } else if (inner instanceof LoadDataCommand load) {
            Path source = load.isLocal() ? new Path(new File(load.path()).toURI()) : new Path(load.path());
            return between(Stream.of(source), table(load.table()).flatMap(this::whole));
        }
        return Stream.empty();
    }

    Stream<Path> of(SparkPlan command) {
        if (command instanceof RenameTableExec
                || (command instanceof ExecutedCommandExec run && run.cmd() instanceof AlterTableRenameCommand)) {
            return moves(command).flatMap(move -> Stream.of(move.from(), move.to()));
        } else if (command instanceof ExecutedCommandExec run) {
            return of(run.cmd());
        } else if (command instanceof DropTableExec drop) {
            return dropped(drop.catalog(), drop.ident());
        } else if (command instanceof DropNamespaceExec drop) {
            return CatalogV2Util.isSessionCatalog(drop.catalog())
                            && drop.namespace().size() == 1
                    ? database(drop.namespace().head())
                    : Stream.empty();
        } else if (command instanceof ReplaceTableExec replace) {
            return dropped(replace.catalog(), replace.ident());
        } else if (command instanceof AtomicReplaceTableExec replace) {
            return Stream.concat(
                    logOf(replace.catalog(), replace.identifier()),
                    created(replace.catalog(), replace.identifier(), replace.tableSpec()));
        } else if (command instanceof AtomicReplaceTableAsSelectExec replace) {
            return logOf(replace.catalog(), replace.ident());
        }
        return command instanceof AlterTableExec alter ? logOf(alter.catalog(), alter.ident()) : Stream.empty();
    }

    /** The folder in which a command looks for a table's partitions, to add those that it finds and drop the others. */
    Stream<Path> searched(SparkPlan command) {
        return command instanceof ExecutedCommandExec run && run.cmd() instanceof RepairTableCommand repair
                ? table(repair.tableName()).flatMap(this::whole)
                : Stream.empty();
    }

    /** The folders from whose rows a command copies each column's least and greatest value into the catalog. */
    Stream<Path> analyzed(SparkPlan command) {
        return command instanceof ExecutedCommandExec run && run.cmd() instanceof AnalyzeColumnCommand analyze
                ? table(analyze.tableIdent()).flatMap(this::whole)
                : Stream.empty();
    }

    /** The folders whose least and greatest values a command shows from the catalog. */
    Stream<Path> described(SparkPlan command) {
        return command instanceof ExecutedCommandExec run
                        && run.cmd() instanceof DescribeColumnCommand describe
                        && describe.isExtended()
                ? table(describe.table())
                        .filter(table ->
                                table.stats().exists(stats -> stats.colStats().nonEmpty()))
                        .flatMap(this::whole)
                : Stream.empty();
    }

    /** Where a catalog would put a new table. None if it has one of that name, or if only it knows. */
    Stream<Path> created(TableCatalog owner, Identifier name, TableSpec spec) {
        if (spec.location().isDefined()) {
            return Stream.of(new Path(spec.location().get()));
        } else if (!CatalogV2Util.isSessionCatalog(owner) || name.namespace().length != 1) {
            return Stream.empty();
        } else if (name.namespace()[0].equalsIgnoreCase("delta") && name.name().contains("/")) {
            return Stream.of(new Path(name.name()));
        }
        return catalog.databaseExists(name.namespace()[0]) && !catalog.tableExists(name(name))
                ? Stream.of(new Path(catalog.defaultTablePath(name(name))))
                : Stream.empty();
    }

    /** The folders from whose files a command copies each column's least and greatest value into a new Delta log. */
    Stream<Path> converted(SparkPlan command) {
        return command instanceof ExecutedCommandExec run
                        && run.cmd().getClass().getName().equals(DELTA_CONVERSION)
                        && ((LogicalPlan) run.cmd()).productElement(0) instanceof TableIdentifier name
                ? foldersOf(Scala.list(name.nameParts()))
                : Stream.empty();
    }

    /** The folders of a table that is named by its path, or in Spark's own catalog. */
    Stream<Path> foldersOf(List<String> name) {
        String database = name.size() == 1 ? null : name.get(name.size() - 2);
        String last = name.get(name.size() - 1);
        return last.contains("/")
                ? Stream.of(new Path(last))
                : table(new TableIdentifier(last, Option.apply(database))).flatMap(this::whole);
    }

    /** An external table's files outlive it. */
    Stream<Path> dropped(TableIdentifier name) {
        return managed(name).flatMap(this::whole);
    }

    private Stream<Path> of(RunnableCommand command) {
        if (command instanceof DropTableCommand drop) {
            return dropped(drop.tableName());
        } else if (command instanceof DropDatabaseCommand drop) {
            return database(drop.databaseName());
        } else if (command instanceof AlterTableDropPartitionCommand drop && !drop.retainData()) {
            return managed(drop.tableName())
                    .flatMap(table ->
                            Scala.list(drop.specs()).stream().flatMap(spec -> partitions(table, Option.apply(spec))));
        } else if (command instanceof AlterTableRenamePartitionCommand rename) {
            return managed(rename.tableName())
                    .flatMap(table ->
                            Stream.concat(location(table), partitions(table, Option.apply(rename.oldPartition()))));
        } else if (command instanceof TruncateTableCommand truncate) {
            return table(truncate.tableName())
                    .flatMap(table -> truncate.partitionSpec().isDefined() && table.tracksPartitionsInCatalog()
                            ? partitions(table, truncate.partitionSpec())
                            : whole(table));
        } else if (command instanceof LoadDataCommand load) {
            // Unless it is local, the source is moved.
            return Stream.concat(
                    table(load.table()).flatMap(this::whole),
                    load.isLocal() ? Stream.empty() : Stream.of(new Path(load.path())));
        }
        return DELTA_UPKEEP.matcher(command.getClass().getName()).matches() ? deltaTarget(command) : Stream.empty();
    }

    private Stream<Path> dropped(CatalogPlugin owner, Identifier table) {
        return CatalogV2Util.isSessionCatalog(owner) ? dropped(name(table)) : Stream.empty();
    }

    private static Stream<Move> between(Stream<Path> sources, Stream<Path> targets) {
        List<Path> all = targets.toList();
        return sources.flatMap(from -> all.stream().map(to -> new Move(from, to)));
    }

    private Stream<Move> renamed(TableIdentifier from, TableIdentifier to) {
        return managed(from)
                .flatMap(table -> between(
                        location(table),
                        Stream.of(new Path(catalog.defaultTablePath(new TableIdentifier(
                                to.table(), table.identifier().database()))))));
    }

    /** Its whole folder is deleted, whatever else lies there. */
    private Stream<Path> database(String name) {
        return catalog.databaseExists(name)
                ? Stream.concat(
                        Stream.of(new Path(Failable.get(() -> catalog.getDatabaseMetadata(name))
                                .locationUri())),
                        Scala.list(catalog.listTables(name, "*", false)).stream()
                                .flatMap(this::dropped))
                : Stream.empty();
    }

    private Stream<CatalogTable> managed(TableIdentifier name) {
        return table(name).filter(table -> table.tableType().equals(CatalogTableType.MANAGED()));
    }

    /** None for a temporary view, or a name that Spark will itself refuse. */
    private Stream<CatalogTable> table(TableIdentifier name) {
        return !catalog.isTempView(name) && catalog.tableExists(name)
                ? Stream.of(Failable.get(() -> catalog.getTableRawMetadata(name)))
                : Stream.empty();
    }

    private Stream<Path> whole(CatalogTable table) {
        return Stream.concat(location(table), partitions(table, Option.empty()));
    }

    /** Those that match a spec, as a user typed it. A partition can be kept apart from its table. */
    private Stream<Path> partitions(CatalogTable table, Option<Map<String, String>> spec) {
        if (!table.tracksPartitionsInCatalog() || table.partitionColumnNames().isEmpty()) {
            return Stream.empty();
        }
        Option<Map<String, String>> normal = spec.map(typed -> PartitioningUtils.normalizePartitionSpec(
                typed,
                table.partitionSchema(),
                table.qualifiedName(),
                SQLConf.get().resolver()));
        return Scala.list(catalog.listPartitions(table.identifier(), normal)).stream()
                .map(partition -> new Path(partition.location()));
    }

    private static Stream<Path> location(CatalogTable table) {
        return Scala.list(table.storage().locationUri().toList()).stream().map(Path::new);
    }

    /** A table that is not one of Spark's own, such as Delta's, keeps its metadata among its files. */
    private static Stream<Path> logOf(TableCatalog owner, Identifier name) {
        return Scala.list(CatalogV2Util.loadTable(owner, name, Option.empty(), Option.empty())
                        .toList())
                .stream()
                .filter(table -> !(table instanceof V1Table))
                .flatMap(FileChanges::locationOf);
    }

    private static Stream<Path> locationOf(Table table) {
        var properties = table.properties();
        return Stream.ofNullable(properties.getOrDefault(TableCatalog.PROP_LOCATION, properties.get("path")))
                .map(Path::new);
    }

    /** Delta is not on every class path, so its commands are searched for the tables that they name. */
    private Stream<Path> deltaTarget(RunnableCommand command) {
        List<Path> tables = named(command instanceof V2WriteCommand write ? write.table() : command)
                .toList();
        if (tables.isEmpty()) {
            throw new PlacementException(
                    "Tollgate cannot tell which table " + command.getClass().getSimpleName() + " changes.");
        }
        return tables.stream();
    }

    private Stream<Path> named(Object field) {
        if (field instanceof Table table) {
            return locationOf(table);
        } else if (field instanceof CatalogTable table) {
            return location(table);
        } else if (field instanceof TableIdentifier name) {
            return name.table().contains("/")
                    ? Stream.of(new Path(name.table()))
                    : table(name).flatMap(FileChanges::location);
        }
        return field instanceof Product whole && !(field instanceof Seq) && !ParquetClone.isSource(field)
                ? Scala.list(whole.productIterator().toList()).stream().flatMap(this::named)
                : Stream.empty();
    }

    private static TableIdentifier name(Identifier table) {
        return new TableIdentifier(
                table.name(), Option.apply(table.namespace().length == 1 ? table.namespace()[0] : null));
    }
}
