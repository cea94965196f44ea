package dev.tollgate.spark.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.run.HomeLease;
import dev.tollgate.testing.KnownBug;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.v2.jdbc.JDBCTableCatalog;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An append of three partitions to SQLite. Spark has one core, so the first two end before the last begins. */
class JdbcAppendTest {
    private static final int ROWS = 30;
    private static final long IN_LAST_PARTITION = 25;

    private static SparkSession server;
    private SparkSession spark;
    private String url;

    @BeforeAll
    static void start(@TempDir Path warehouse) {
        server = LocalSpark.builder(
                        warehouse,
                        extensions -> extensions.injectColumnar(session -> new ColumnarRule() {
                            @Override
                            public Rule<SparkPlan> preColumnarTransitions() {
                                return new Rule<>() {
                                    @Override
                                    public SparkPlan apply(SparkPlan plan) {
                                        return JdbcAppend.putIn(session, plan);
                                    }
                                };
                            }
                        }))
                .master("local[1]")
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        server.stop();
    }

    @BeforeEach
    void createTable(@TempDir Path folder) throws SQLException {
        url = "jdbc:sqlite:" + folder.resolve("orders.db") + "?busy_timeout=60000";
        try (Connection database = DriverManager.getConnection(url);
                Statement statement = database.createStatement()) {
            statement.execute("CREATE TABLE orders (id BIGINT)");
        }
        spark = server.newSession();
        spark.udf().register("stop_in_last", (UDF1<Long, Long>) JdbcAppendTest::stopInLast, DataTypes.LongType);
        spark.conf().set("spark.sql.catalog.shop", JDBCTableCatalog.class.getName());
        spark.conf().set("spark.sql.catalog.shop.url", url);
    }

    @ParameterizedTest
    @ValueSource(strings = {"writer", "view", "catalog"})
    void anAppendThatIsStoppedLeavesNoRowsSoARepeatAddsEachOnce(String way) throws SQLException {
        assertThatThrownBy(() -> append(way, "stop_in_last(id) AS id")).hasMessageContaining("Look at the table");
        spark.range(1).collectAsList(); // It waits for the core, and so for the stopped task.
        assertThat(rows()).isZero();

        append(way, "id");
        assertThat(rows()).isEqualTo(ROWS);
    }

    /** Kafka's sink has no transactions either. */
    @Test
    @KnownBug("NEW5201")
    void anAppendWithoutATransactionThatIsStoppedLeavesNoRows() throws SQLException {
        var append = spark.range(0, ROWS, 1, 3)
                .selectExpr("stop_in_last(id) AS id")
                .write()
                .mode("append")
                .option("isolationLevel", "NONE")
                .option("batchsize", 1);
        assertThatThrownBy(() -> append.jdbc(url, "orders", new Properties())).isNotNull();
        spark.range(1).collectAsList();

        assertThat(rows()).isZero();
    }

    private void append(String way, String column) {
        Dataset<Row> rows = spark.range(0, ROWS, 1, 3).selectExpr(column);
        switch (way) {
            case "writer" -> rows.write().mode("append").jdbc(url, "orders", new Properties());
            case "view" -> {
                spark.sql(
                        "CREATE OR REPLACE TEMPORARY VIEW v USING jdbc OPTIONS (url '" + url + "', dbtable 'orders')");
                rows.write().insertInto("v");
            }
            default -> rows.write().insertInto("shop.orders");
        }
    }

    /** As a lost lease does. */
    private static long stopInLast(long id) {
        if (id == IN_LAST_PARTITION) {
            server.sparkContext().cancelStage(TaskContext.get().stageId(), HomeLease.CANCELLED_BY);
            while (!TaskContext.get().isInterrupted()) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            }
        }
        return id;
    }

    private int rows() throws SQLException {
        try (Connection database = DriverManager.getConnection(url);
                Statement statement = database.createStatement();
                ResultSet count = statement.executeQuery("SELECT count(*) FROM orders")) {
            return count.getInt(1);
        }
    }
}
