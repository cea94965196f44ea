package dev.tollgate.spark.plan;

import dev.tollgate.spark.PlacementException;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.LeafNodeWithoutStats;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.CommandResult;
import org.apache.spark.sql.catalyst.plans.logical.EmptyRelation;
import org.apache.spark.sql.catalyst.plans.logical.LeafNode;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OneRowRelation;
import org.apache.spark.sql.catalyst.plans.logical.Range;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.connector.catalog.CatalogPlugin;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.write.RowLevelOperationTable;
import org.apache.spark.sql.execution.ExternalRDD;
import org.apache.spark.sql.execution.LogicalRDD;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.apache.spark.sql.execution.command.DataWritingCommandExec;
import org.apache.spark.sql.execution.command.ExecutedCommandExec;
import org.apache.spark.sql.execution.datasources.CatalogFileIndex;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex;
import org.apache.spark.sql.execution.datasources.InsertIntoDataSourceCommand;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.SaveIntoDataSourceCommand;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation;
import org.apache.spark.sql.execution.datasources.v2.V1FallbackWriters;
import org.apache.spark.sql.execution.streaming.MetadataLogFileIndex;
import scala.runtime.BoxedUnit;

/**
 * The catalogs, sources and commands whose effects are known. Any other can answer from its own metadata, or commit a change,
 * while Spark is still planning, so it is refused before Spark calls it. {@link Steps} has the lists for a physical plan.
 */
public final class AllowList {
    /** Named as text, since Iceberg is not on every class path. */
    public static final String ICEBERG_CATALOG = "dev.tollgate.spark.iceberg.CheckedCatalog";

    /** It has no rows. Iceberg puts a procedure's filter over it, to have Spark simplify that. */
    private static final String ICEBERG_COLUMNS =
            "org.apache.spark.sql.execution.datasources.SparkExpressionConverter$DummyRelation";

    /** Only Iceberg's has procedures, which Spark calls during analysis, and it checks them. */
    private static final Set<String> CATALOGS = Set.of(
            "builtin",
            ICEBERG_CATALOG,
            "org.apache.spark.sql.delta.catalog.DeltaCatalog",
            "org.apache.spark.sql.execution.datasources.v2.jdbc.JDBCTableCatalog");

    /** Their rows are constants, or come from a plan or a job that is checked by itself. */
    private static final Set<Class<?>> SOURCES_WITHOUT_FILES = Set.of(
            CTERelationRef.class,
            CommandResult.class,
            EmptyRelation.class,
            ExternalRDD.class,
            InMemoryRelation.class,
            LocalRelation.class,
            LogicalRDD.class,
            OneRowRelation.class,
            Range.class);

    /** These only name files. Another could read rows or statistics to choose them. */
    private static final Set<Class<?>> FILE_INDEXES =
            Set.of(CatalogFileIndex.class, InMemoryFileIndex.class, MetadataLogFileIndex.class);

    /** Each appends by one job. Another source could commit, and then start a job that is refused. */
    private static final Set<String> SINKS = Set.of(
            "org.apache.spark.sql.execution.datasources.jdbc.JDBCRelation",
            "org.apache.spark.sql.execution.datasources.jdbc.JdbcRelationProvider",
            "org.apache.spark.sql.execution.datasources.v2.jdbc.JDBCTable",
            "org.apache.spark.sql.kafka010.KafkaSourceProvider");

    /**
     * Each touches only the session or a catalog, reads by a plan of its own, or has its files checked by {@code Destinations}
     * or {@code DriverReads}. They are named in full, since Iceberg puts its own commands in Spark's packages.
     */
    private static final Set<String> COMMANDS = Stream.of(
                    named("command", """
                            AddArchivesCommand AddFilesCommand AddJarsCommand AlterDatabasePropertiesCommand
                            AlterDatabaseSetLocationCommand AlterTableAddColumnsCommand AlterTableAddPartitionCommand
                            AlterTableChangeColumnCommand AlterTableDropPartitionCommand AlterTableRenameCommand
                            AlterTableRenamePartitionCommand AlterTableSerDePropertiesCommand AlterTableSetLocationCommand
                            AlterTableSetPropertiesCommand AlterTableUnsetPropertiesCommand AlterViewAsCommand
                            AlterViewSchemaBindingCommand AnalyzeColumnCommand AnalyzePartitionCommand AnalyzeTableCommand
                            AnalyzeTablesCommand ClearCacheCommand$ CreateDataSourceTableAsSelectCommand
                            CreateDataSourceTableCommand CreateDatabaseCommand CreateFunctionCommand CreateSQLFunctionCommand
                            CreateTableCommand CreateTableLikeCommand CreateViewCommand DescribeColumnCommand
                            DescribeDatabaseCommand DescribeFunctionCommand DescribeQueryCommand DescribeRelationJsonCommand
                            DescribeTableCommand DropDatabaseCommand DropFunctionCommand DropTableCommand DropTempViewCommand
                            ExplainCommand InsertIntoDataSourceDirCommand ListArchivesCommand ListFilesCommand ListJarsCommand
                            LoadDataCommand RefreshFunctionCommand RefreshTableCommand RepairTableCommand ResetCommand
                            SetCatalogCommand SetCommand SetNamespaceCommand ShowCatalogsCommand ShowColumnsCommand
                            ShowCreateTableAsSerdeCommand ShowCreateTableCommand ShowCurrentNamespaceCommand
                            ShowFunctionsCommand ShowPartitionsCommand ShowTablePropertiesCommand ShowTablesCommand
                            ShowViewsCommand TruncateTableCommand UnsetNamespacePropertiesCommand
                            """),
                    named("command.v2", "CreateVariableExec DropVariableExec SetVariableExec"),
                    named("datasources", """
                            CreateTempViewUsing InsertIntoDataSourceCommand InsertIntoHadoopFsRelationCommand RefreshResource
                            SaveIntoDataSourceCommand
                            """),
                    named("datasources.v2", """
                            AlterNamespaceSetPropertiesExec AlterTableExec AppendDataExecV1 AtomicCreateTableAsSelectExec
                            AtomicReplaceTableAsSelectExec AtomicReplaceTableExec CacheTableAsSelectExec CacheTableExec
                            CreateIndexExec CreateNamespaceExec CreateTableAsSelectExec CreateTableExec DescribeColumnExec
                            DescribeNamespaceExec DescribeTableExec DropIndexExec DropNamespaceExec DropTableExec
                            OverwriteByExpressionExecV1 RefreshTableExec RenameTableExec ReplaceTableAsSelectExec
                            ReplaceTableExec SetCatalogAndNamespaceExec ShowColumnsExec ShowCreateTableExec ShowFunctionsExec
                            ShowNamespacesExec ShowTablePropertiesExec ShowTablesExec ShowTablesExtendedExec
                            ShowV2ViewsExec UncacheTableExec
                            """))
            .flatMap(names -> names)
            .collect(Collectors.toSet());

    /** Those that may change an Iceberg table's rows. {@code IcebergWrite} checks and runs them. */
    private static final Set<String> ICEBERG_WRITES =
            named("datasources.v2", """
            AppendDataExec DeleteFromTableExec OverwriteByExpressionExec OverwritePartitionsDynamicExec ReplaceDataExec
            TruncateTableExec WriteDeltaExec
            """).collect(Collectors.toSet());

    /** Iceberg's own, which change only a table's {@code metadata.json}. Each begins with a catalog and a table's name. */
    private static final Set<String> ICEBERG_COMMANDS =
            named("datasources.v2", """
            AddPartitionFieldExec CreateOrReplaceBranchExec CreateOrReplaceTagExec DropBranchExec DropIdentifierFieldsExec
            DropPartitionFieldExec DropTagExec ReplacePartitionFieldExec SetIdentifierFieldsExec
            SetWriteDistributionAndOrderingExec
            """).collect(Collectors.toSet());

    private AllowList() {}

    public static boolean hasCatalog(String className) {
        return CATALOGS.contains(className);
    }

    /** For a plan that has had nothing pushed down to its sources. */
    public static void checkSources(LogicalPlan plan) {
        plan.foreach(step -> {
            if (step instanceof LeafNode && !isKnownSource(step)) {
                throw Steps.unknownSource(step.simpleString(3));
            }
            return BoxedUnit.UNIT;
        });
    }

    /** For a plan that is not yet resolved. A stream makes its sink and cleans its source before it plans its first batch. */
    public static void checkNoStream(LogicalPlan plan) {
        if (plan.isStreaming()) {
            throw new PlacementException(
                    "Tollgate cannot place a stream. Read the source with spark.read, in batches.");
        }
    }

    /** Each of Delta's is checked for the table that it names. */
    public static void checkCommand(SparkPlan command) {
        Object inner = command instanceof ExecutedCommandExec run
                ? run.cmd()
                : command instanceof DataWritingCommandExec write ? write.cmd() : command;
        check(inner, COMMANDS);
        if (inner instanceof SaveIntoDataSourceCommand save) {
            check(save.dataSource(), SINKS);
        } else if (inner instanceof InsertIntoDataSourceCommand insert) {
            check(insert.logicalRelation().relation(), SINKS);
        } else if (inner instanceof V1FallbackWriters write) {
            check(write.table(), SINKS);
        }
    }

    /** Whether a command, table or relation is of one of Delta's own classes. Delta is not on every class path. */
    public static boolean isDeltas(Object part) {
        String name = part.getClass().getName();
        return name.startsWith("org.apache.spark.sql.delta.") || name.startsWith("io.delta.");
    }

    public static boolean isIcebergs(Table table) {
        return table instanceof RowLevelOperationTable changed
                ? isIcebergs(changed.table())
                : table.getClass().getName().startsWith("org.apache.iceberg.spark.source.");
    }

    /** The Iceberg table whose rows a known command changes. Spark leaves a write's table in its logical plan. */
    public static Optional<Table> icebergTarget(SparkPlan command) {
        if (!ICEBERG_WRITES.contains(command.getClass().getName())) {
            return Optional.empty();
        }
        Object target = command.logicalLink().isDefined()
                        && command.logicalLink().get() instanceof V2WriteCommand write
                        && write.table() instanceof DataSourceV2Relation written
                ? written.table()
                : command.productElement(0);
        return target instanceof Table table && isIcebergs(table) ? Optional.of(table) : Optional.empty();
    }

    public static boolean changesIcebergMetadata(SparkPlan command) {
        return ICEBERG_COMMANDS.contains(command.getClass().getName());
    }

    /** Whether it is a command of that catalog's, which checks what it is asked to do. */
    public static boolean goesToIcebergCatalog(SparkPlan command) {
        return command.productIterator()
                .exists(field -> field instanceof CatalogPlugin
                        && field.getClass().getName().equals(ICEBERG_CATALOG));
    }

    private static void check(Object part, Set<String> known) {
        if (!known.contains(part.getClass().getName()) && !isDeltas(part)) {
            throw new PlacementException(
                    "Tollgate cannot tell what " + part.getClass().getName()
                            + " reads or changes. It supports tables of files, Delta's and Iceberg's, and appends to JDBC and Kafka."
                            + " Run anything else from an application without Tollgate's extension.");
        }
    }

    /** A leaf without statistics is a name in a command, and has no rows. */
    private static boolean isKnownSource(LogicalPlan leaf) {
        if (leaf instanceof LogicalRelation source) {
            return source.relation() instanceof HadoopFsRelation files
                    && (FILE_INDEXES.contains(files.location().getClass()) || isDeltas(files.location()));
        }
        if (leaf instanceof DataSourceV2ScanRelation ofSubquery) {
            return isKnownSource(ofSubquery.relation());
        }
        if (leaf instanceof DataSourceV2Relation source) {
            return isIcebergs(source.table());
        }
        return SOURCES_WITHOUT_FILES.contains(leaf.getClass())
                || leaf.getClass().getName().equals(ICEBERG_COLUMNS)
                || leaf instanceof LeafNodeWithoutStats
                || isDeltas(leaf);
    }

    private static Stream<String> named(String inPackage, String classes) {
        return Stream.of(classes.strip().split("\\s+"))
                .map(name -> "org.apache.spark.sql.execution." + inPackage + "." + name);
    }
}
