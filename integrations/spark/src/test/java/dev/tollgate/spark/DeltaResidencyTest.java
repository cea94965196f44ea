package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.delta.sql.DeltaSparkSessionExtension;
import io.delta.tables.DeltaTable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.delta.DeltaLog;
import org.apache.spark.sql.delta.catalog.DeltaCatalog;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;

/**
 * The driver is at fra. The Delta table {@code vault} stays at sin, and its log is damaged, so that opening it gives another error.
 * The partition {@code r=eu} of {@code people} stays at fra.
 */
class DeltaResidencyTest {
    @TempDir
    static Path lake;

    private static SparkSession spark;

    @BeforeAll
    static void start() throws Exception {
        Map<String, String> settings = new HashMap<>(Map.of(
                "spark.sql.extensions", DeltaSparkSessionExtension.class.getName(),
                "spark.sql.catalog.spark_catalog", DeltaCatalog.class.getName(),
                "spark.databricks.delta.snapshotPartitions", "1"));
        restrict(settings, "vault", "far/vault", "sin");
        // Without this, no statement could name a table there, whatever its source.
        settings.put("spark.tollgate.folder.vault.aggregatesMayLeave", "true");
        restrict(settings, "converted", "own/converted/r=eu", "sin");
        restrict(settings, "eu", "own/people/r=eu", "fra");
        spark = LocalSpark.withRules(lake, settings);
        SparkSession plain = SparkSession.builder().create();
        plain.range(0, 3, 1, 1).write().parquet(lake + "/own/people/r=eu");
        spark.sql("CREATE TABLE people (id BIGINT, r STRING) USING parquet PARTITIONED BY (r) LOCATION '" + lake
                + "/own/people'");
        spark.sql("CREATE TABLE apart (id BIGINT, r STRING) USING parquet PARTITIONED BY (r)");
        spark.sql("ALTER TABLE apart ADD PARTITION (r = 'eu') LOCATION '" + lake + "/own/people/r=eu'");

        Path log = Files.createDirectories(lake.resolve("far/vault/_delta_log"));
        Files.writeString(log.resolve("00000000000000000000.json"), "damaged");
        spark.sql("CREATE DATABASE far LOCATION '" + lake + "/far'");
        spark.sql("CREATE TABLE disguised (id BIGINT) USING parquet LOCATION '" + log.getParent() + "'");
        register("vault");
        DeltaLog.clearCache();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DESCRIBE HISTORY vault",
                "DESCRIBE HISTORY delta.`PATH`",
                "DESCRIBE HISTORY 'PATH'",
                "DESCRIBE DETAIL spark_catalog.default.vault",
                "DESCRIBE DETAIL 'PATH'",
                "DESCRIBE DETAIL disguised",
                "DESCRIBE TABLE vault",
                "DESCRIBE TABLE spark_catalog.DELTA.`PATH`",
                "DESCRIBE TABLE IDENTIFIER('va' || 'ult')",
                "DESCRIBE vault id",
                "EXECUTE IMMEDIATE 'DESCRIBE TABLE vault'",
                "SHOW TBLPROPERTIES vault",
                "SHOW COLUMNS IN vault",
                "ALTER TABLE vault ADD COLUMN more INT",
                "VACUUM 'PATH' DRY RUN",
                "OPTIMIZE vault",
                "RESTORE TABLE vault TO VERSION AS OF 0",
                "REPLACE TABLE vault (id INT) USING delta",
                "CREATE TABLE delta.`PATH` USING delta",
                "CREATE TABLE twin LIKE vault",
                "CREATE TABLE twin SHALLOW CLONE parquet.`PATH`",
                "CREATE TABLE twin SHALLOW CLONE vault VERSION AS OF 0",
                "SELECT * FROM spark_catalog.delta.`PATH`",
                "SELECT * FROM delta.`PATH@v0`",
                "SELECT * FROM table_changes('vault', 0)",
                "SELECT * FROM table_changes_by_path('PATH', 0)"
            })
    void noNameOpensALogOutsideItsSites(String sql) {
        assertThatThrownBy(() -> spark.sql(sql.replace("PATH", lake + "/far/vault")))
                .isInstanceOf(PlacementException.class)
                .hasMessageContaining("vault may reach only [sin]")
                .hasMessageContaining("on the driver, at fra");
    }

    @Test
    void aNewTableDoesNotAdoptALogOutsideItsSites() {
        assertThatThrownBy(() -> spark.sql("CREATE TABLE far.vault USING delta"))
                .hasMessageContaining("is kept at [sin]");
    }

    @Test
    void aCommandThatOpensNoLogStillRuns() throws Exception {
        assertThat(spark.sql("DESCRIBE TABLE disguised").collectAsList()).hasSize(1);
        register("spare");
        spark.sql("DROP TABLE spare");
        assertThat(spark.sessionState().catalog().tableExists(new TableIdentifier("spare")))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet.`LAKE/own/people`", "parquet.`LAKE/own/people/r=eu`", "people", "apart"})
    void aTableWithARestrictedFolderIsNotConverted(String name) {
        String table = name.replace("LAKE", lake.toString());
        assertThatThrownBy(() -> DeltaTable.convertToDelta(spark, table)).hasMessageContaining("into Delta's log");
        assertThatThrownBy(() -> spark.sql("CONVERT TO DELTA " + table)).hasMessageContaining("into Delta's log");
        assertThat(lake.resolve("own/people/_delta_log")).doesNotExist();
        assertThat(lake.resolve("own/people/r=eu/_delta_log")).doesNotExist();
    }

    @Test
    void theLogOfATableWithARestrictedPartitionIsNotReadAsPlainFiles() throws Exception {
        Path log = Files.createDirectories(lake.resolve("own/converted/_delta_log"));
        Path commit = Files.writeString(log.resolve("00000000000000000000.json"), "maxValues");
        assertThatThrownBy(() -> spark.read().text(commit.toString()).collectAsList())
                .hasMessageContaining("may hold their least and greatest values");
    }

    @Test
    void suchALogIsNotReadThroughALinkOrSentToExecutors() throws Exception {
        Path log = Files.createDirectories(lake.resolve("own/converted/_delta_log"));
        Path commit = Files.writeString(log.resolve("00000000000000000000.json"), "maxValues");
        Path link = Files.createSymbolicLink(lake.resolve("own/history"), log);

        assertThatThrownBy(() -> spark.read().text(link.toString()).collectAsList())
                .hasMessageContaining("may hold their least and greatest values");
        assertThatThrownBy(() -> spark.sql("ADD FILE '" + commit + "'"))
                .hasMessageContaining("cannot follow them into a copy");
    }

    /** As a driver at sin would, in a catalog that both share. */
    private static void register(String name) throws Exception {
        var catalog = spark.sessionState().catalog();
        spark.sql("CREATE TABLE " + name + " (id BIGINT) USING parquet LOCATION '" + lake + "/far/vault'");
        var table = catalog.getTableRawMetadata(new TableIdentifier(name));
        FieldUtils.writeField(table, "provider", Option.apply("delta"), true);
        catalog.alterTable(table);
    }

    private static void restrict(Map<String, String> settings, String folder, String path, String site) {
        String key = "spark.tollgate.folder." + folder;
        settings.putAll(Map.of(key + ".path", lake + "/" + path, key + ".sites", site, key + ".allowedSites", site));
    }

    @Test
    void aHardLinkFreesNoLoggedValues() throws Exception {
        Path log = Files.createDirectories(lake.resolve("own/converted/_delta_log"));
        Path link = Files.createLink(
                lake.resolve("own/snapshot.json"), Files.writeString(log.resolve("linked.json"), "{}"));

        assertThatThrownBy(() -> spark.read().text(link.toString()).collectAsList())
                .hasMessageContaining("converted may reach only [sin]");
    }
}
