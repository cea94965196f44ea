package dev.tollgate.spark.write;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.AllowList;
import dev.tollgate.spark.plan.Buckets;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.plan.Scala;
import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.TableSpec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.CreateDataSourceTableAsSelectCommand;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import org.apache.spark.sql.execution.command.RunnableCommand;
import org.apache.spark.sql.execution.datasources.DataSource;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.InsertIntoDataSourceCommand;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.SaveIntoDataSourceCommand;
import org.apache.spark.sql.execution.datasources.v2.AppendDataExecV1;
import org.apache.spark.sql.execution.datasources.v2.AtomicCreateTableAsSelectExec;
import org.apache.spark.sql.execution.datasources.v2.AtomicReplaceTableAsSelectExec;
import org.apache.spark.sql.execution.datasources.v2.CreateTableAsSelectExec;
import org.apache.spark.sql.execution.datasources.v2.CreateTableExec;
import org.apache.spark.sql.execution.datasources.v2.ReplaceTableAsSelectExec;
import org.apache.spark.sql.execution.datasources.v2.V1FallbackWriters;
import org.apache.spark.sql.sources.CreatableRelationProvider;
import org.apache.spark.sql.sources.DataSourceRegister;
import scala.Option;

/** Refuses a write that goes where this driver may not write, or that could change something before it is admitted. */
public record Destinations(SparkSession session, Folders folders) {
    private static final Pattern DELTA_CHANGES =
            Pattern.compile("org\\.apache\\.spark\\.sql\\.delta\\.commands\\.(Delete|Update|MergeInto)Command");

    /** For any command, as it is planned. */
    public void check(SparkPlan command) {
        AllowList.checkCommand(command);
        if (AllowList.goesToIcebergCatalog(command)) {
            return;
        }
        FileChanges changes = new FileChanges(session.sessionState().catalog());
        checkChanges(changes.of(command));
        changes.moves(command).forEach(this::checkMove);
        changes.analyzed(command).forEach(this::checkStatistics);
        changes.described(command).forEach(this::checkDescribed);
        changes.converted(command).forEach(this::checkConverted);
        folders.checkVisible(changes.searched(command).map(path -> Plans.qualified(path, conf())), conf());
        folders.checkVisible(DeltaSources.logsOf(command), conf());
        ParquetClone.of(command).ifPresent(clone -> checkCloned(clone, changes));
        if (command instanceof CreateTableAsSelectExec || command instanceof ReplaceTableAsSelectExec) {
            throw changesFirst(command.nodeName());
        } else if (command instanceof AtomicCreateTableAsSelectExec create) {
            changes.created(create.catalog(), create.ident(), create.tableSpec())
                    .forEach(this::checkPath);
        } else if (command instanceof AtomicReplaceTableAsSelectExec replace) {
            // Delta's catalog stages only its own tables, and drops any other at once.
            if (AllowList.isDeltas(replace.catalog()) && !isDelta(replace.tableSpec())) {
                throw changesFirst(command.nodeName());
            }
            changes.created(replace.catalog(), replace.ident(), replace.tableSpec())
                    .forEach(this::checkPath);
        } else if (command instanceof CreateTableExec create && isDelta(create.tableSpec())) {
            // To name a table that is already there writes nothing, but opens its log.
            checkChanges(changes.created(create.catalog(), create.identifier(), create.tableSpec())
                    .filter(table -> !residencyUnder(table).allows(folders.home()) || !hasDeltaLog(table)));
        } else if (command instanceof ExecutedCommandExec run
                && run.cmd() instanceof CreateDataSourceTableAsSelectCommand create) {
            checkCreation(create.table());
        } else if (command instanceof ExecutedCommandExec run
                && run.cmd() instanceof InsertIntoDataSourceCommand insert) {
            if (insert.overwrite()
                    && !AllowList.isDeltas(insert.logicalRelation().relation())) {
                throw changesFirst("An overwrite of this source");
            }
            checkFilesOf(insert.logicalRelation());
        } else if (command instanceof V1FallbackWriters write) {
            if (!(write instanceof AppendDataExecV1) && !AllowList.isDeltas(write.table())) {
                throw changesFirst("An overwrite of this source");
            }
            var properties = write.table().properties();
            checkPath(Option.apply(properties.getOrDefault("location", properties.get("path"))));
        } else if (command instanceof ExecutedCommandExec run && run.cmd() instanceof SaveIntoDataSourceCommand save) {
            boolean atomic = save.dataSource() instanceof DataSourceRegister source
                    && source.shortName().equals("delta");
            if (!atomic && save.mode() != SaveMode.Append) {
                throw changesFirst("A write in " + save.mode() + " mode to this source");
            }
            checkPath(save.options().get("path"));

        } else if (command instanceof ExecutedCommandExec run
                && DELTA_CHANGES.matcher(run.cmd().getClass().getName()).matches()) {
            checkTarget(run.cmd());
        }
    }

    /** {@code DeltaTable.convertToDelta} runs its command with no plan. Before it writes, it has Spark analyze the table's name. */
    public void checkConversion(LogicalPlan unresolved) {
        if (unresolved instanceof UnresolvedRelation table && DeltaWrite.isConverting()) {
            new FileChanges(session.sessionState().catalog())
                    .foldersOf(Scala.list(table.multipartIdentifier()))
                    .forEach(this::checkConverted);
        }
    }

    private void checkCloned(ParquetClone clone, FileChanges changes) {
        List<Path> table = changes.foldersOf(clone.name())
                .map(path -> Plans.qualified(path, conf()))
                .toList();
        if (table.stream().anyMatch(folders::hasCopyAbroad)) {
            checkChanges(table.stream().filter(folder -> !residencyUnder(folder).allows(folders.home())));
            folders.checkVisible(table.stream(), conf());
            clone.checkList(table, conf());
        }
    }

    /** For a table that is about to be set aside and dropped, so that a new one can take its place. */
    void checkDrop(CatalogTable table) {
        List<Path> deleted = new FileChanges(session.sessionState().catalog())
                .dropped(table.identifier())
                .map(path -> Plans.qualified(path, conf()))
                .toList();
        checkChanges(deleted.stream());
        if (deleted.isEmpty()) {
            return;
        }
        Path location = Plans.qualified(new Path(table.location()), conf());
        Buckets.checkRename(location);
        String cannot = DroppedTable.cannotSetAside(table);
        for (Path path : deleted) {
            if (!Folder.normal(path).startsWith(Folder.normal(location))) {
                throw new PlacementException(cannot + "The partition " + path + " lies outside its folder.");
            }
        }
        Path aside = DroppedTable.besides(location);
        try {
            folders.checkChange(aside);
            checkMove(new FileChanges.Move(location, aside));
        } catch (PlacementException refusal) {
            throw new PlacementException(cannot + refusal.getMessage(), refusal);
        }
    }

    /** For a write to plain files, once it is known where its rows came from. A partition can be kept apart from its table. */
    public void check(InsertIntoHadoopFsRelationCommand insert, Residency rows) {
        String algorithm = FileOutputCommitter.FILEOUTPUTCOMMITTER_ALGORITHM_VERSION;
        if (insert.options().get(algorithm).exists(version -> !version.equals("1"))) {
            throw new PlacementException("With the option " + algorithm
                    + ", a write that loses its lease would leave some of its rows. Leave the option out.");
        }
        Path output = Plans.qualified(insert.outputPath(), conf());
        checkTable(output, rows);
        Buckets.checkFileWrite(output);
        for (CatalogTable table : Scala.list(insert.catalogTable().toList())) {
            if (table.tracksPartitionsInCatalog()
                    && table.partitionColumnNames().nonEmpty()) {
                var partitions = session.sessionState()
                        .catalog()
                        .listPartitions(table.identifier(), Option.apply(insert.staticPartitions()));
                Scala.list(partitions).forEach(partition -> checkFileWrite(new Path(partition.location()), rows));
            }
        }
    }

    private void checkFileWrite(Path folder, Residency rows) {
        folders.checkWrite(folder, rows);
        Buckets.checkFileWrite(folder);
    }

    /** Whether Spark will skip or fail the write without running its query. */
    public boolean isLeftAlone(InsertIntoHadoopFsRelationCommand insert) {
        return (insert.mode() == SaveMode.Ignore || insert.mode() == SaveMode.ErrorIfExists)
                && Failable.getAsBoolean(() -> files(insert).exists(insert.outputPath()));
    }

    /** Whether Spark will delete rows before it writes any. A catalog's partitions can lie outside the table's folder. */
    public boolean deletesFirst(InsertIntoHadoopFsRelationCommand insert) {
        return insert.mode() == SaveMode.Overwrite
                && !insert.dynamicPartitionOverwrite()
                && (insert.catalogTable().isDefined()
                        || Failable.getAsBoolean(() -> files(insert).exists(insert.outputPath())
                                && files(insert)
                                        .listStatusIterator(insert.outputPath())
                                        .hasNext()));
    }

    private FileSystem files(InsertIntoHadoopFsRelationCommand insert) throws IOException {
        return insert.outputPath().getFileSystem(session.sessionState().newHadoopConfWithOptions(insert.options()));
    }

    /** Delta is not on every class path. */
    private void checkTarget(RunnableCommand change) {
        try {
            LogicalPlan target = (LogicalPlan) MethodUtils.invokeMethod(change, "target");
            Scala.list(target.collectLeaves()).forEach(this::checkFilesOf);
        } catch (ReflectiveOperationException unknown) {
            throw new PlacementException(
                    "Tollgate cannot tell which table " + change.getClass().getSimpleName() + " changes.", unknown);
        }
    }

    private void checkFilesOf(LogicalPlan target) {
        if (target instanceof LogicalRelation table && table.relation() instanceof HadoopFsRelation files) {
            Scala.list(files.location().rootPaths()).forEach(path -> checkTable(path, Residency.ANYWHERE));
        }
    }

    /** Spark makes a new table by an overwrite, whatever the mode. One of files is a command of its own, and is checked then. */
    private void checkCreation(CatalogTable table) {
        Class<?> source = DataSource.lookupDataSource(
                table.provider().get(), session.sessionState().conf());
        if (CreatableRelationProvider.class.isAssignableFrom(source)
                && !session.sessionState().catalog().tableExists(table.identifier())) {
            throw changesFirst("A write to a new table of " + table.provider().get());
        }
    }

    private boolean isDelta(TableSpec table) {
        return "delta"
                .equalsIgnoreCase(
                        table.provider().getOrElse(session.sessionState().conf()::defaultDataSourceName));
    }

    private boolean hasDeltaLog(Path table) {
        return Failable.getAsBoolean(() -> table.getFileSystem(conf()).exists(new Path(table, "_delta_log")));
    }

    private void checkChanges(Stream<Path> changed) {
        changed.forEach(path -> folders.checkChange(Plans.qualified(path, conf())));
    }

    private void checkMove(FileChanges.Move move) {
        Buckets.checkRename(Plans.qualified(move.from(), conf()));
        Buckets.checkRename(Plans.qualified(move.to(), conf()));
        Residency rows = residencyUnder(move.from());
        if (!rows.isAnywhere()) {
            folders.checkWrite(Plans.qualified(move.to(), conf()), rows);
        }
    }

    /** A driver at any site may share the catalog. */
    private void checkStatistics(Path table) {
        Residency values = residencyUnder(table).ofAggregates();
        if (!values.isAnywhere()) {
            throw new PlacementException(values + " Tollgate cannot follow their least and greatest values into the"
                    + " catalog. Analyze the table without its columns.");
        }
    }

    /** Another program may have analyzed the table, or this one before the folder had its rules. */
    private void checkDescribed(Path table) {
        Residency values = residencyUnder(table).ofAggregates();
        if (!values.allows(folders.home())) {
            throw new PlacementException(
                    values + " The catalog has their least and greatest values. Describe the column without EXTENDED.");
        }
    }

    /** Delta reads the footers with no scan, and its log has the rules of the table's own folder. */
    private void checkConverted(Path folder) {
        checkChanges(Stream.of(folder));
        Residency values = residencyUnder(folder);
        if (!values.isAnywhere()) {
            throw new PlacementException(values + " Tollgate cannot follow their least and greatest values into"
                    + " Delta's log. Keep the table as it is.");
        }
    }

    private Residency residencyUnder(Path path) {
        return folders.residencyMatching(Plans.qualified(path, conf()));
    }

    private void checkPath(Option<String> path) {
        if (path.isDefined()) {
            checkPath(new Path(path.get()));
        }
    }

    private void checkPath(Path path) {
        checkTable(Plans.qualified(path, conf()), Residency.ANYWHERE);
    }

    private void checkTable(Path table, Residency rows) {
        folders.checkWrite(table, rows);
        PartitionLinks.under(table).forEach(link -> folders.checkWrite(link, rows));
    }

    private Configuration conf() {
        return session.sparkContext().hadoopConfiguration();
    }

    static PlacementException changesFirst(String what) {
        return new PlacementException(
                what + " would create, empty or drop its table before Tollgate has admitted the query,"
                        + " and a refusal could not undo that. Append to it, or write to a table of files.");
    }
}
