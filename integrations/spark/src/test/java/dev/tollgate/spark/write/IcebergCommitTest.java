package dev.tollgate.spark.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.settings.Settings;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.PhysicalWriteInfoImpl;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.datasources.v2.AppendDataExec;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a user is told when a JDBC catalog fails a commit. A trigger in its database makes each fault. */
class IcebergCommitTest {
    @TempDir
    Path folder;

    private SparkSession spark;

    @BeforeEach
    void start() {
        spark = LocalSpark.start(folder);
        spark.conf().set("spark.sql.catalog.ice", "org.apache.iceberg.spark.SparkCatalog");
        spark.conf().set("spark.sql.catalog.ice.type", "jdbc");
        spark.conf().set("spark.sql.catalog.ice.uri", catalog());
        spark.conf().set("spark.sql.catalog.ice.warehouse", folder + "/own");
        spark.conf().set("spark.sql.catalog.ice.cache-enabled", "false");
        spark.sql("CREATE TABLE ice.db.t (id BIGINT) USING iceberg TBLPROPERTIES ('commit.retry.num-retries' = '0')");
    }

    @AfterEach
    void stop() {
        spark.stop();
    }

    @Test
    void aCommitWhoseAnswerIsLostIsCalledUnknownAndKeepsItsFiles() throws SQLException {
        trigger("AFTER", "RAISE(FAIL, 'the connection broke')");

        assertThatThrownBy(this::insert)
                .isInstanceOf(PlacementException.class)
                .hasMessageContaining("may or may not have been made");
        assertThat(rows()).containsExactly(7L);
    }

    @Test
    void aCommitThatTheCatalogTurnsDownIsCalledFailedAndLeavesNoFiles() throws SQLException {
        trigger("BEFORE", "RAISE(IGNORE)");

        assertThatThrownBy(this::insert).isInstanceOf(CommitFailedException.class);
        assertThat(rows()).isEmpty();
        assertThat(FileUtils.listFiles(folder.toFile(), new String[] {"parquet"}, true))
                .isEmpty();
    }

    private void insert() throws Exception {
        var state = spark.sessionState();
        var append = (AppendDataExec) state.executePlan(
                        state.sqlParser().parsePlan("INSERT INTO ice.db.t SELECT 7"), CommandExecutionMode.SKIP())
                .executedPlan();
        BatchWrite batch = append.write().toBatch();
        try (DataWriter<InternalRow> writer =
                batch.createBatchWriterFactory(new PhysicalWriteInfoImpl(1)).createWriter(0, 0)) {
            writer.write(new GenericInternalRow(new Object[] {7L}));
            new IcebergWrite(
                            new SparkTable(Spark3Util.loadIcebergTable(spark, "ice.db.t"), false),
                            Settings.of(LocalSpark.settings(folder)).folders())
                    .commit(batch, new WriterCommitMessage[] {writer.commit()});
        }
    }

    private void trigger(String when, String fault) throws SQLException {
        try (Connection database = DriverManager.getConnection(catalog());
                Statement statement = database.createStatement()) {
            statement.execute(
                    "CREATE TRIGGER fault %s UPDATE ON iceberg_tables BEGIN SELECT %s; END".formatted(when, fault));
        }
    }

    private List<Long> rows() {
        return spark.table("ice.db.t").as(Encoders.LONG()).collectAsList();
    }

    private String catalog() {
        return "jdbc:sqlite:" + folder.resolve("catalog.db");
    }
}
