package dev.tollgate.spark.write;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Residency;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.DataWritingCommandExec;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The database {@code copied} is kept at fra and sin, and {@code own} at fra alone. The driver is at fra. */
class DestinationsTest {
    @TempDir
    static Path lake;

    private static SparkSession spark;
    private static Destinations destinations;

    @BeforeAll
    static void createTables() {
        spark = LocalSpark.start(lake.resolve("warehouse"));
        for (String database : List.of("copied", "own")) {
            spark.sql("CREATE DATABASE " + database + " LOCATION '" + lake.resolve(database) + "'");
            spark.sql("CREATE TABLE " + database + ".t (id INT, day INT) USING csv PARTITIONED BY (day)");
            spark.sql("ALTER TABLE " + database + ".t ADD PARTITION (day = 1)");
        }
        spark.sql("CREATE TABLE own.spread (id INT, day INT) USING csv PARTITIONED BY (day)");
        spark.sql("ALTER TABLE own.spread ADD PARTITION (day = 1) PARTITION (day = 2) LOCATION '"
                + lake.resolve("copied/apart") + "'");
        spark.sql("CREATE TABLE own.outside (id INT) USING csv LOCATION '" + lake.resolve("copied/outside") + "'");
        spark.sql("CREATE TABLE undeclared (id INT) USING csv");
        spark.sql("CREATE TEMPORARY VIEW fleeting AS SELECT 1");
        spark.sql("CREATE TABLE own.secret (id INT) USING csv");
        spark.sql("CREATE TABLE own.mixed (id INT, day INT) USING csv PARTITIONED BY (day)");
        spark.sql("ALTER TABLE own.mixed ADD PARTITION (day = 1) LOCATION '" + lake.resolve("own/secret/day") + "'");
        Folder open = folder("own/secret", "fra");
        Folder secret = new Folder("secret", open.path(), open.sites(), open.sites(), false);
        destinations = new Destinations(
                spark, new Folders(List.of(folder("copied", "fra", "sin"), folder("own", "fra"), secret), "fra"));
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE copied.t",
                "DROP DATABASE copied CASCADE",
                "TRUNCATE TABLE copied.t",
                "TRUNCATE TABLE copied.t PARTITION (DAY = 1)",
                "ALTER TABLE copied.t RENAME TO copied.u",
                "ALTER TABLE copied.t DROP PARTITION (day = 1)",
                "ALTER TABLE copied.t PARTITION (day = 1) RENAME TO PARTITION (day = 2)",
                "DROP TABLE own.spread",
                "DROP DATABASE own CASCADE",
                "TRUNCATE TABLE own.spread",
                "ALTER TABLE own.spread DROP PARTITION (day = 1), PARTITION (day = 2)",
                "INSERT INTO own.spread VALUES (1, 2)",
                "INSERT INTO own.outside VALUES (1)"
            })
    void aChangeToOneOfSeveralCopiesIsRefused(String sql) {
        for (boolean oldCommands : List.of(false, true)) {
            spark.conf().set("spark.sql.legacy.useV1Command", oldCommands);
            assertThatThrownBy(() -> check(sql))
                    .isInstanceOf(PlacementException.class)
                    .hasMessageContaining("is kept at [fra, sin]");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE own.t",
                "DROP TABLE own.outside",
                "DROP TABLE undeclared",
                "DROP TABLE IF EXISTS copied.none",
                "DROP TABLE IF EXISTS none.none",
                "DROP DATABASE IF EXISTS none",
                "TRUNCATE TABLE own.t",
                "ALTER TABLE own.outside RENAME TO own.other",
                "ALTER VIEW fleeting RENAME TO passing",
                "ALTER TABLE own.spread DROP PARTITION (day = 1)",
                "ALTER TABLE copied.t ADD PARTITION (day = 3)",
                "ALTER TABLE copied.t ADD COLUMN more INT",
                "INSERT INTO own.spread PARTITION (day = 1) VALUES (1)"
            })
    void anyOtherIsLetThrough(String sql) {
        for (boolean oldCommands : List.of(false, true)) {
            spark.conf().set("spark.sql.legacy.useV1Command", oldCommands);
            assertThatCode(() -> check(sql)).doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE own.secret RENAME TO own.plain",
                "ALTER TABLE own.mixed PARTITION (day = 1) RENAME TO PARTITION (day = 2)",
                "LOAD DATA INPATH 'LAKE/own/secret/rows' INTO TABLE own.t",
                "LOAD DATA LOCAL INPATH 'LAKE/own/secret/rows' INTO TABLE own.t"
            })
    void filesAreNotMovedToLooserRules(String sql) {
        for (boolean oldCommands : List.of(false, true)) {
            spark.conf().set("spark.sql.legacy.useV1Command", oldCommands);
            assertThatThrownBy(() -> check(sql.replace("LAKE", lake.toString())))
                    .isInstanceOf(PlacementException.class)
                    .hasMessageContaining("rules are looser");
        }
    }

    @ParameterizedTest
    @CsvSource({"secret, rules are looser", "mixed, lies outside its folder"})
    void aTableIsSetAsideOnlyWholeAndUnderItsOwnRules(String table, String why) throws Exception {
        destinations.checkDrop(spark.sharedState().externalCatalog().getTable("own", "t"));
        assertThatThrownBy(() -> destinations.checkDrop(
                        spark.sharedState().externalCatalog().getTable("own", table)))
                .hasMessageContaining(why)
                .hasMessageContaining("INSERT OVERWRITE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"MSCK REPAIR TABLE own.t SYNC PARTITIONS", "ALTER TABLE own.t RECOVER PARTITIONS"})
    void partitionsAreNotLookedForWhileAShardIsUnseen(String sql) throws Exception {
        Destinations unseen = new Destinations(spark, new Folders(List.of(folder("own/t/day=9", "sin")), "fra"));
        assertThatThrownBy(() -> unseen.check(plan(sql))).hasMessageContaining("sees nothing in");
        check(sql);
    }

    private static SparkPlan plan(String sql) throws Exception {
        return spark.sessionState()
                .executePlan(spark.sessionState().sqlParser().parsePlan(sql), CommandExecutionMode.SKIP())
                .executedPlan();
    }

    private static void check(String sql) throws Exception {
        SparkPlan command = plan(sql);
        destinations.check(command);
        if (command instanceof DataWritingCommandExec write) {
            destinations.check((InsertIntoHadoopFsRelationCommand) write.cmd(), Residency.ANYWHERE);
        }
    }

    private static Folder folder(String name, String... sites) {
        return new Folder(
                name,
                Folder.normal(new org.apache.hadoop.fs.Path(lake.resolve(name).toUri())),
                List.of(sites),
                null,
                false);
    }
}
