package dev.tollgate.spark.iceberg;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.settings.Settings;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.BaseMetastoreTableOperations;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.jdbc.JdbcClientPool;
import org.apache.spark.SparkEnv;

/** Iceberg's JDBC catalog, with {@link CheckedCommits}. Iceberg loads it by its name. */
public final class CheckedJdbcCatalog extends JdbcCatalog {
    /** Iceberg's pool repeats a statement whose connection broke. If the first try changed the row, the second matches none. */
    private static final class Pool extends JdbcClientPool {
        private final Folders folders = Settings.of(SparkEnv.get().conf()).folders();

        Pool(Map<String, String> properties) {
            super(properties.get(CatalogProperties.URI), properties);
        }

        @Override
        public <R> R run(Action<R, Connection, SQLException> statement, boolean retry)
                throws SQLException, InterruptedException {
            AtomicInteger tries = new AtomicInteger();
            R result = super.run(
                    connection -> {
                        tries.incrementAndGet();
                        return statement.run(connection);
                    },
                    retry);
            if (tries.get() > 1 && result instanceof Integer changedRows && changedRows == 0) {
                throw new PlacementException(
                        "The connection to the catalog broke during a change, which may have been made.");
            }
            // The catalog opens a table's metadata.json as soon as it has its row, before the table can be checked.
            if (result instanceof Map<?, ?> row
                    && row.get(BaseMetastoreTableOperations.METADATA_LOCATION_PROP) instanceof String location) {
                IcebergTable.checkReachesDriver(folders.residencyUnder(new Path(location)), "that table", folders);
            }
            return result;
        }
    }

    public CheckedJdbcCatalog() {
        super(null, Pool::new, true);
    }

    @Override
    public Table loadTable(TableIdentifier name) {
        return CheckedCommits.putIn(super.loadTable(name));
    }
}
