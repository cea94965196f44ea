package dev.tollgate.spark.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.spark.Spark3Util;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.JDBC;

/** The catalog makes a change, and its answer is lost. */
class LostAnswerTest {
    private static final AtomicBoolean LOSES_NEXT_ANSWER = new AtomicBoolean();

    /** SQLite, behind a connection that can break as PostgreSQL's does. */
    private static final JDBC DRIVER = new JDBC() {
        @Override
        public @Nullable Connection connect(String url, Properties properties) throws SQLException {
            return url.startsWith("jdbc:lossy:")
                    ? lossy(Connection.class, super.connect(url.replace("jdbc:lossy:", "jdbc:sqlite:"), properties))
                    : null;
        }
    };

    private static SparkSession spark;

    @BeforeAll
    static void start(@TempDir Path lake) throws SQLException {
        DriverManager.registerDriver(DRIVER);
        spark = LocalSpark.builder(lake, none -> {})
                .config(LocalSpark.settings(lake))
                .config("spark.sql.catalog.ice", CheckedCatalog.class.getName())
                .config("spark.sql.catalog.ice.type", "jdbc")
                .config("spark.sql.catalog.ice.uri", "jdbc:lossy:" + lake.resolve("catalog.db"))
                .config("spark.sql.catalog.ice.warehouse", lake + "/own")
                .config("spark.sql.catalog.ice.cache-enabled", false)
                .getOrCreate();
    }

    @AfterAll
    static void stop() throws SQLException {
        spark.stop();
        DriverManager.deregisterDriver(DRIVER);
    }

    @BeforeEach
    void createTable() {
        spark.sql("CREATE TABLE ice.db.t USING iceberg AS SELECT id FROM range(0, 10, 1, 1)");
    }

    @AfterEach
    void dropTables() {
        assertThat(LOSES_NEXT_ANSWER.getAndSet(false)).as("no change was sent").isFalse();
        spark.sql("DROP TABLE IF EXISTS ice.db.t");
        spark.sql("DROP TABLE IF EXISTS ice.db.fresh");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO ice.db.t SELECT id FROM range(10, 12)",
                "INSERT OVERWRITE ice.db.t SELECT id FROM range(12)",
                "REPLACE TABLE ice.db.t USING iceberg AS SELECT id FROM range(12)"
            })
    void aWriteSucceedsOnceAndItsTableCanBeRead(String sql) {
        LOSES_NEXT_ANSWER.set(true);
        spark.sql(sql);

        assertThat(spark.table("ice.db.t").collectAsList()).hasSize(12);
    }

    @Test
    void soDoesTheCreationOfATableFromAQuery() {
        LOSES_NEXT_ANSWER.set(true);
        spark.sql("CREATE TABLE ice.db.fresh USING iceberg AS SELECT id FROM range(3)");

        assertThat(spark.table("ice.db.fresh").collectAsList()).hasSize(3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE ice.db.t ADD COLUMN more INT",
                "CREATE TABLE ice.db.fresh (id INT) USING iceberg",
                "ALTER TABLE ice.db.t RENAME TO db.fresh",
                "DROP TABLE ice.db.t"
            })
    void aChangeThatAddsNoSnapshotSaysThatItMayHaveBeenMade(String sql) {
        LOSES_NEXT_ANSWER.set(true);

        assertThatThrownBy(() -> spark.sql(sql)).hasMessageContaining("have been made");
    }

    /** As a REST catalog does that has repeated its own statement to a database. */
    @Test
    void aConflictThatIsReportedForACommitThatWasMadeDeletesNoFile() throws Exception {
        var real = ((CheckedCommits) ((BaseTable) Spark3Util.loadIcebergTable(spark, "ice.db.t")).operations()).own();
        var lying = (TableOperations) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {TableOperations.class}, (proxy, method, arguments) -> {
                    Object answer = call(real, method, arguments);
                    if (method.getName().equals("commit")) {
                        throw new CommitFailedException("Commit failed: the table has changed");
                    }
                    return answer;
                });
        Table table = CheckedCommits.putIn(new BaseTable(lying, "t"));
        var file = table.currentSnapshot().addedDataFiles(table.io()).iterator().next();

        table.newAppend().appendFile(file).commit();

        assertThat(spark.table("ice.db.t").collectAsList()).hasSize(20);
    }

    private static <T> T lossy(Class<T> type, T real) {
        return type.cast(Proxy.newProxyInstance(
                LostAnswerTest.class.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    Object answer = call(real, method, arguments);
                    if (method.getName().equals("executeUpdate") && LOSES_NEXT_ANSWER.getAndSet(false)) {
                        throw new SQLException("The connection broke.", "08006");
                    }
                    return answer instanceof PreparedStatement statement
                            ? lossy(PreparedStatement.class, statement)
                            : answer;
                }));
    }

    private static Object call(Object real, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(real, arguments);
        } catch (InvocationTargetException fault) {
            throw fault.getTargetException();
        }
    }
}
