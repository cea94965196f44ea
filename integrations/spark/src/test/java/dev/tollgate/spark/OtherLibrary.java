package dev.tollgate.spark;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.ExternalCommandRunner;
import org.apache.spark.sql.connector.catalog.CatalogPlugin;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableProvider;
import org.apache.spark.sql.connector.catalog.TruncatableTable;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.connector.read.LocalScan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** A catalog and a source that the extension does not know. Like Iceberg, it answers a scan from its own metadata. */
public final class OtherLibrary implements CatalogPlugin, TableProvider, ExternalCommandRunner {
    /** Each call that could read or change something. */
    static final List<String> CALLS = new CopyOnWriteArrayList<>();

    private static final StructType COLUMNS = StructType.fromDDL("salary INT");

    private static final class People implements SupportsRead, TruncatableTable, LocalScan {
        @Override
        public String name() {
            return "people";
        }

        @Override
        @SuppressWarnings("deprecation")
        public StructType schema() {
            return COLUMNS;
        }

        @Override
        public Set<TableCapability> capabilities() {
            return Set.of(TableCapability.BATCH_READ);
        }

        @Override
        public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
            CALLS.add("scan");
            return () -> this;
        }

        @Override
        public StructType readSchema() {
            return COLUMNS;
        }

        @Override
        public InternalRow[] rows() {
            return new InternalRow[] {new GenericInternalRow(new Object[] {55_555})};
        }

        @Override
        public boolean truncateTable() {
            return CALLS.add("truncate");
        }
    }

    @Override
    public void initialize(String name, CaseInsensitiveStringMap options) {
        CALLS.add("initialize");
    }

    @Override
    public String name() {
        return "other";
    }

    @Override
    public StructType inferSchema(CaseInsensitiveStringMap options) {
        return COLUMNS;
    }

    @Override
    public Table getTable(StructType schema, Transform[] partitions, Map<String, String> properties) {
        return new People();
    }

    @Override
    public String[] executeCommand(String command, CaseInsensitiveStringMap options) {
        CALLS.add(command);
        return new String[0];
    }
}
