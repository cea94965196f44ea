package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.files.Guests;
import dev.tollgate.spark.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.CurrentUserContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A user logs in as the Thrift server has it. {@code testing/spark/run thrift} has a real one. */
class GuestsTest {
    private static final String REFUSAL = "could read this server's token";
    private static final String REFLECT = "reflect('java.lang.String', 'valueOf', 7)";

    @TempDir
    static Path lake;

    private static SparkSession server;
    private SparkSession spark;

    @BeforeAll
    static void start() throws IOException {
        Path token =
                Files.writeString(Files.createDirectories(lake.resolve("keys")).resolve("token"), "for-all");
        Files.createSymbolicLink(Files.createDirectories(lake.resolve("own")).resolve("link"), token);
        server = LocalSpark.withRules(lake, Map.of("spark.tollgate.tokenFile", token.toString()));
        server.sql("CREATE TABLE t (id INT) USING parquet");
    }

    @AfterAll
    static void stop() {
        server.stop();
    }

    @BeforeEach
    void logIn() {
        spark = server.newSession();
        CurrentUserContext.CURRENT_USER().set("mallory");
    }

    @AfterEach
    void logOut() {
        CurrentUserContext.CURRENT_USER().remove();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT TRANSFORM(1) USING 'cat TOKEN' AS (line STRING)",
                "SELECT (SELECT max(line) FROM (FROM t MAP id USING 'cat TOKEN' AS (line STRING)))",
                "CREATE TABLE u USING parquet AS SELECT TRANSFORM(1) USING 'cat TOKEN' AS (line STRING)",
                "EXECUTE IMMEDIATE 'ADD JAR TOKEN'",
                "ADD JAR 'TOKEN'",
                "ADD FILE 'TOKEN'",
                "ADD ARCHIVE 'TOKEN'",
                "CREATE FUNCTION f AS 'a.B'",
                "CREATE TEMPORARY FUNCTION f AS 'a.B' USING JAR 'TOKEN'",
                "SELECT " + REFLECT,
                "SELECT try_" + REFLECT,
                "VALUES (JAVA_METHOD('java.lang.String', 'valueOf', 7))",
                "SELECT IDENTIFIER('ref' || 'lect')('java.lang.String', 'valueOf', 7)",
                "CREATE TABLE u (id STRING DEFAULT " + REFLECT + ") USING parquet",
                "SELECT from_avro(X'00', '', map('avroSchemaUrl', 'TOKEN'))",
                "SELECT * FROM parquet.`TOKEN`",
                "SELECT * FROM csv.`LAKE/k*/t*`",
                "SELECT * FROM parquet.`LAKE/own/link`",
                "SELECT * FROM parquet.`LAKE`",
                "SELECT * FROM t WITH ('fs.file.impl' = 'a.B')",
                "CREATE TEMPORARY VIEW v USING json OPTIONS (path 'TOKEN', multiLine true)",
                "CREATE TEMPORARY VIEW v USING parquet OPTIONS (paths '[\"TOKEN\"]')",
                "CREATE TEMPORARY VIEW v USING jdbc OPTIONS (driver 'a.B')",
                "CREATE TABLE u USING parquet LOCATION 'TOKEN'",
                "CREATE TABLE u (id INT) USING parquet OPTIONS ('fs.file.impl' 'a.B')",
                "CREATE TABLE u USING parquet OPTIONS ('fs.file.impl' 'a.B') AS SELECT 1 AS id",
                "CREATE TABLE u LIKE t USING jdbc",
                "INSERT OVERWRITE DIRECTORY 'LAKE/own/out' USING csv OPTIONS ('fs.file.impl' 'a.B') SELECT 1",
                "ALTER TABLE t SET SERDEPROPERTIES ('fs.file.impl' = 'a.B')",
                "LOAD DATA LOCAL INPATH 'TOKEN' INTO TABLE t",
                "SET fs.file.impl=a.B",
                "SET spark.sql.catalog.own=a.B",
                "SET spark.sql.sources.commitProtocolClass=a.B"
            })
    void aUserNamesNoCodeAndNoFileOutsideTheFolders(String sql) {
        String statement = sql.replace("TOKEN", "LAKE/keys/token").replace("LAKE", lake.toString());

        assertThatThrownBy(() -> spark.sql(statement).collectAsList()).hasMessageContaining(REFUSAL);
    }

    @Test
    void aSettingThatCameWithTheConnectionStopsStatementsUntilItIsReset() {
        spark.conf().set("net.topology.script.file.name", "own.sh");
        assertThatThrownBy(() -> spark.sql("VALUES (1)")).hasMessageContaining(REFUSAL);

        spark.sql("RESET net.topology.script.file.name");
        assertThat(spark.sql("VALUES (1)").collectAsList()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SET spark.sql.shuffle.partitions=3",
                "SET day=3",
                "SET hive.server2.thrift.resultset.default.fetch.size=1000",
                "CREATE TEMPORARY VIEW v (id INT) USING csv OPTIONS (path 'LAKE/own/t', header true)",
                "CREATE TABLE plain (id INT) USING orc",
                "CREATE TEMPORARY FUNCTION twice(n INT) RETURNS INT RETURN 2 * n",
                "SHOW TABLES"
            })
    void plainSqlStillRuns(String sql) {
        spark.sql(sql.replace("LAKE", lake.toString()));

        assertThat(spark.sql("VALUES (1)").collectAsList()).hasSize(1);
    }

    @Test
    void theApplicationItselfMayRunCode() {
        logOut();

        assertThat(spark.sql("SELECT " + REFLECT + " FROM VALUES (1)").first().getString(0))
                .isEqualTo("7");
    }

    @Test
    void aTokenMayNotLieAmongTheTables() {
        SparkConf conf = LocalSpark.settings(lake).set("spark.tollgate.tokenFile", lake + "/own/token");

        assertThatThrownBy(() -> Guests.addTo(new SparkSessionExtensions(), Settings.of(conf)))
                .hasMessageContaining("Move it out");
    }
}
