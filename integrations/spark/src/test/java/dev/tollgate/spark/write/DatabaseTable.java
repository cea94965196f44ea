package dev.tollgate.spark.write;

import java.util.Set;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.SupportsTruncate;
import org.apache.spark.sql.connector.write.V1Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.types.StructType;

/** Another library's table, which is written as one of Spark's JDBC catalog is. */
final class DatabaseTable implements SupportsWrite, SupportsTruncate {
    @Override
    public String name() {
        return "remote";
    }

    @Override
    @SuppressWarnings("deprecation")
    public StructType schema() {
        return StructType.fromDDL("id BIGINT");
    }

    @Override
    public Set<TableCapability> capabilities() {
        return Set.of(TableCapability.V1_BATCH_WRITE, TableCapability.TRUNCATE);
    }

    @Override
    public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
        return this;
    }

    @Override
    public WriteBuilder truncate() {
        return this;
    }

    @Override
    public V1Write build() {
        return () -> (rows, overwrite) -> {};
    }
}
