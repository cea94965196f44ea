package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.settings.Settings;
import dev.tollgate.spark.write.Destinations;
import io.delta.sql.DeltaSparkSessionExtension;
import io.delta.tables.DeltaTable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.delta.catalog.DeltaCatalog;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With Delta itself, as the default source. The folder {@code copied} is kept at fra and sin, and {@code own} at fra alone. */
class DeltaTest {
    @TempDir
    static Path lake;

    private static SparkSession spark;
    private static SparkSession plain;

    @BeforeAll
    static void start() {
        spark = LocalSpark.withRules(
                lake,
                Map.of(
                        "spark.sql.extensions",
                        DeltaSparkSessionExtension.class.getName(),
                        "spark.sql.catalog.spark_catalog",
                        DeltaCatalog.class.getName(),
                        "spark.sql.sources.default",
                        "delta",
                        "spark.databricks.delta.snapshotPartitions",
                        "1"));
        plain = SparkSession.builder().create();
        plain.range(0, 3, 1, 1).write().parquet(lake + "/copied/files");
        spark.sql("CREATE DATABASE copied LOCATION '" + lake + "/copied'");
        spark.sql("CREATE TABLE named (id BIGINT) USING parquet LOCATION '" + lake + "/copied/files'");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"CREATE TABLE copied.fresh (id INT)", "CREATE TABLE fresh (id INT) LOCATION 'LAKE/copied/fresh'"
            })
    void aTableOfTheDefaultSourceIsNotMadeInOneOfSeveralCopies(String sql) {
        assertThatThrownBy(() -> spark.sql(sql.replace("LAKE", lake.toString())))
                .hasMessageContaining("is kept at [fra, sin]");
        assertThat(lake.resolve("copied/fresh")).doesNotExist();
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet.`LAKE/copied/files`", "named", "default.named"})
    void oneOfSeveralCopiesIsNotConverted(String name) {
        String table = name.replace("LAKE", lake.toString());
        assertThatThrownBy(() -> DeltaTable.convertToDelta(spark, table)).hasMessageContaining("is kept at [fra, sin]");
        assertThatThrownBy(() -> spark.sql("CONVERT TO DELTA " + table)).hasMessageContaining("is kept at [fra, sin]");
        assertThat(lake.resolve("copied/files/_delta_log")).doesNotExist();
    }

    @Test
    void aDynamicOverwriteIsCheckedForItsTargetAndNotForWhatItReads() throws Exception {
        SparkSession session = plain.newSession();
        session.conf().set("spark.sql.sources.partitionOverwriteMode", "dynamic");
        session.sql("CREATE TABLE source (id BIGINT) USING parquet LOCATION '" + lake + "/copied/files'");
        Destinations destinations =
                new Destinations(session, Settings.of(LocalSpark.settings(lake)).folders());
        destinations.check(overwrite(session, "own"));
        assertThatThrownBy(() -> destinations.check(overwrite(session, "copied")))
                .hasMessageContaining("is kept at [fra, sin]");
    }

    private static SparkPlan overwrite(SparkSession session, String folder) throws Exception {
        String table = "delta.`" + lake + "/" + folder + "/daily`";
        session.sql("CREATE TABLE " + table + " (n BIGINT, day BIGINT) USING delta PARTITIONED BY (day)");
        var command = session.sessionState()
                .sqlParser()
                .parsePlan("INSERT OVERWRITE " + table + " SELECT id, id FROM source");
        return session.sessionState()
                .executePlan(command, CommandExecutionMode.SKIP())
                .executedPlan();
    }

    /** Only a scan has its rows' residency checked. The plan is made in plain Spark, which can read the log with no admission. */
    @Test
    void anAggregateIsNotAnsweredFromTheLogsStatistics() {
        SparkSession session = plain.newSession();
        session.range(0, 3, 1, 1).write().format("delta").save(lake + "/own/people");
        String sql = "SELECT max(id) FROM delta.`" + lake + "/own/people`";
        assertThat(scans(session, sql)).isFalse();
        Rules.switchOff(session);
        assertThat(scans(session, sql)).isTrue();
    }

    private static boolean scans(SparkSession session, String sql) {
        return session.sql(sql).queryExecution().optimizedPlan().exists(LogicalRelation.class::isInstance);
    }

    @Test
    void aParquetTableWithAnotherCopyCanBeCloned() throws Exception {
        SparkPlan clone = cloneOf("copied/files");

        assertThatCode(() -> destinations().check(clone)).doesNotThrowAnyException();
    }

    @Test
    void aCloneIsRefusedIfDeltasTasksDidNotSeeAPartition() throws Exception {
        plain.sql("SELECT id, id AS p FROM range(0, 2, 1, 1)")
                .write()
                .partitionBy("p")
                .parquet(lake + "/copied/parts");
        Path unmounted = Files.move(lake.resolve("copied/parts/p=1"), lake.resolve("unmounted"));
        SparkPlan clone = cloneOf("copied/parts");
        Files.move(unmounted, lake.resolve("copied/parts/p=1"));

        assertThatThrownBy(() -> destinations().check(clone)).hasMessageContaining("The clone would lack");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE TABLE backup SHALLOW CLONE", "DESCRIBE HISTORY", "DESCRIBE DETAIL"})
    void aCommandThatReadsOnlyTheLogIsRefusedOnceTheCopyLags(String command, @TempDir Path copies) throws Exception {
        Path primary = copies.resolve("primary");
        Path copy = copies.resolve("copy");
        plain.range(0, 1, 1, 1).write().format("delta").save(primary + "/t");
        FileUtils.copyDirectory(primary.toFile(), copy.toFile());
        var settings = LocalSpark.settings(lake)
                .set("spark.tollgate.folder.copied.path", copy.toString())
                .set("spark.tollgate.folder.copied.primary", primary.toString());
        Destinations destinations =
                new Destinations(plain, Settings.of(settings).folders());
        String sql = command + " delta.`" + copy + "/t`";
        destinations.check(planned(sql));

        plain.range(0, 1, 1, 1).write().format("delta").mode("append").save(primary + "/t");

        assertThatThrownBy(() -> destinations.check(planned(sql))).hasMessageContaining("differs from its primary");
    }

    private static SparkPlan cloneOf(String folder) throws Exception {
        return planned(
                "CREATE TABLE delta.`" + lake + "/own/clone` SHALLOW CLONE parquet.`" + lake.resolve(folder) + "`");
    }

    private static SparkPlan planned(String sql) throws Exception {
        var state = plain.sessionState();
        return state.executePlan(state.sqlParser().parsePlan(sql), CommandExecutionMode.SKIP())
                .executedPlan();
    }

    private static Destinations destinations() {
        return new Destinations(plain, Settings.of(LocalSpark.settings(lake)).folders());
    }
}
