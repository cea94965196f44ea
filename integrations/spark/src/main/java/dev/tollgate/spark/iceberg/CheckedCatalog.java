package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.settings.Settings;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.commons.lang3.function.Failable;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.IcebergBuild;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.hadoop.HadoopFileIO;
import org.apache.iceberg.spark.SparkCatalog;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.catalyst.analysis.TableAlreadyExistsException;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.StagedTable;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.procedures.UnboundProcedure;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** Takes the place of Iceberg's catalog. Spark calls a catalog while it analyzes a statement, so only here does a refusal come in time. */
@SuppressWarnings("deprecation") // Iceberg implements the older methods, which Spark's newer ones call.
public final class CheckedCatalog extends SparkCatalog {
    /** Scans are taken apart through classes that Iceberg keeps to itself. */
    private static final String TESTED_VERSION = "1.10.1";

    /** Others keep their tables' names among the files, or delete the files of a table that is dropped. */
    private static final Map<String, Class<? extends Catalog>> TYPES =
            Map.of("jdbc", CheckedJdbcCatalog.class, "rest", CheckedRestCatalog.class);

    private static final Set<String> METADATA_PATHS =
            Set.of(TableCatalog.PROP_LOCATION, TableProperties.WRITE_METADATA_LOCATION);

    /** Iceberg takes these for a cherry-pick and a rollback. */
    private static final Set<String> SNAPSHOT_CHOICES = Set.of("cherry-pick-snapshot-id", "current-snapshot-id");

    static final String RUN_IT_PLAIN = "Run it from an application without Tollgate's extension, at the table's site.";

    final Folders folders = Settings.of(SparkEnv.get().conf()).folders();

    @Override
    protected Catalog buildIcebergCatalog(String name, CaseInsensitiveStringMap options) {
        if (!IcebergBuild.version().equals(TESTED_VERSION)) {
            throw new PlacementException("Tollgate's extension is not tested with Iceberg " + IcebergBuild.version()
                    + ", and could give wrong results. Use Iceberg " + TESTED_VERSION + ".");
        }
        Class<?> type = TYPES.get(
                options.getOrDefault(CatalogUtil.ICEBERG_CATALOG_TYPE, "").toLowerCase(Locale.ROOT));
        if (type == null || options.containsKey(CatalogProperties.CATALOG_IMPL)) {
            throw new PlacementException("Tollgate cannot tell what the catalog " + name
                    + " reads or changes. Of Iceberg's, it supports those whose type is jdbc or rest.");
        }
        // A JDBC catalog reads a table's metadata through its FileIO before the table can be checked.
        String io = options.getOrDefault(CatalogProperties.FILE_IO_IMPL, HadoopFileIO.class.getName());
        if (!io.equals(HadoopFileIO.class.getName())) {
            throw IcebergTable.unknownIo("The catalog " + name, io);
        }
        Map<String, String> checked = new HashMap<>(options.asCaseSensitiveMap());
        checked.keySet().removeIf(CatalogUtil.ICEBERG_CATALOG_TYPE::equalsIgnoreCase);
        checked.put(CatalogProperties.CATALOG_IMPL, type.getName());
        return super.buildIcebergCatalog(name, new CaseInsensitiveStringMap(checked));
    }

    @Override
    public UnboundProcedure loadProcedure(Identifier name) {
        return Procedures.inPlaceOf(super.loadProcedure(name), name.name(), this);
    }

    @Override
    public boolean purgeTable(Identifier name) {
        throw new PlacementException(
                "DROP TABLE with PURGE drops its table before it starts its jobs, and a refusal of"
                        + " those could not undo that. To delete the rows, TRUNCATE the table and call expire_snapshots first.");
    }

    @Override
    public Table loadTable(Identifier name) throws NoSuchTableException {
        return opened(super.loadTable(name));
    }

    @Override
    public Table loadTable(Identifier name, String version) throws NoSuchTableException {
        return opened(super.loadTable(name, version));
    }

    @Override
    public Table loadTable(Identifier name, long timestamp) throws NoSuchTableException {
        return opened(super.loadTable(name, timestamp));
    }

    /** In two steps, since the catalog may choose the table's location. */
    @Override
    public Table createTable(Identifier name, StructType schema, Transform[] partitions, Map<String, String> properties)
            throws TableAlreadyExistsException {
        StagedTable table = stageCreate(name, schema, partitions, properties);
        table.commitStagedChanges();
        return Failable.get(() -> loadTable(name));
    }

    @Override
    public StagedTable stageCreate(
            Identifier name, StructType schema, Transform[] partitions, Map<String, String> properties)
            throws TableAlreadyExistsException {
        return changeable(super.stageCreate(name, schema, partitions, properties));
    }

    @Override
    public StagedTable stageReplace(
            Identifier name, StructType schema, Transform[] partitions, Map<String, String> properties)
            throws NoSuchTableException {
        return replacing(name, super.stageReplace(name, schema, partitions, properties));
    }

    @Override
    public StagedTable stageCreateOrReplace(
            Identifier name, StructType schema, Transform[] partitions, Map<String, String> properties) {
        return replacing(name, super.stageCreateOrReplace(name, schema, partitions, properties));
    }

    @Override
    public Table alterTable(Identifier name, TableChange... changes) throws NoSuchTableException {
        Table table = changeable(loadTable(name));
        for (TableChange change : changes) {
            String property = change instanceof TableChange.SetProperty set
                    ? set.property()
                    : change instanceof TableChange.RemoveProperty unset ? unset.property() : "";
            if (METADATA_PATHS.contains(property.toLowerCase(Locale.ROOT))) {
                throw new PlacementException("Tollgate cannot follow the metadata of " + name
                        + " to another folder. To have new rows kept at another site, set "
                        + TableProperties.WRITE_DATA_LOCATION + ".");
            }
            if (SNAPSHOT_CHOICES.contains(property.toLowerCase(Locale.ROOT))) {
                IcebergTable.of(table, folders).checkCommitOfAnySnapshot();
            }
        }
        return super.alterTable(name, changes);
    }

    /** For one of Iceberg's own commands, which commits to the table's metadata past this class. */
    public static void checkCommand(SparkPlan command) {
        if (!(command.productElement(0) instanceof CheckedCatalog catalog)) {
            throw new PlacementException(command.nodeName() + " works only on an Iceberg table. Name one.");
        }
        catalog.changeable(
                ProcedureCall.passingFaults(() -> catalog.loadTable((Identifier) command.productElement(1))));
    }

    private Table opened(Table table) {
        IcebergTable.of(table, folders).checkOpening();
        return table;
    }

    /** A replaced table keeps its old snapshots, whose summaries go wherever its metadata does. */
    private StagedTable replacing(Identifier name, StagedTable table) {
        IcebergTable next = IcebergTable.of(changeable(table), folders);
        if (!next.metadata.snapshots().isEmpty()) {
            IcebergTable last = IcebergTable.of(ProcedureCall.passingFaults(() -> loadTable(name)), folders);
            if (!last.metadataPath().equals(next.metadataPath())) {
                next.checkCommitOfAnySnapshot();
            }
        }
        return table;
    }

    private <T extends Table> T changeable(T table) {
        IcebergTable.of(table, folders).checkCommit(Residency.ANYWHERE);
        CheckedCommits.putIn(table);
        return table;
    }
}
