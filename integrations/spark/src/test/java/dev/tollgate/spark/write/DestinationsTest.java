package dev.tollgate.spark.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.plan.Folder;
import dev.tollgate.spark.plan.Folders;
import dev.tollgate.spark.plan.Residency;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.sql.SaveMode;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.apache.spark.sql.catalyst.plans.logical.TableSpec;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.command.DataWritingCommandExec;
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.execution.datasources.SaveIntoDataSourceCommand;
import org.apache.spark.sql.execution.datasources.jdbc.JDBCOptions;
import org.apache.spark.sql.execution.datasources.jdbc.JdbcRelationProvider;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.jdbc.JDBCTable;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;
import scala.collection.immutable.Map;
import scala.collection.immutable.Map$;
import scala.jdk.javaapi.CollectionConverters;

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

    @ParameterizedTest
    @ValueSource(strings = {"secret", "mixed"})
    void aRestrictedColumnsRangeStaysOutOfTheCatalog(String table) throws Exception {
        assertThatThrownBy(() -> check("ANALYZE TABLE own." + table + " COMPUTE STATISTICS FOR ALL COLUMNS"))
                .hasMessageContaining("into the catalog");
        check("ANALYZE TABLE own." + table + " COMPUTE STATISTICS");
        check("ANALYZE TABLE own.t COMPUTE STATISTICS FOR ALL COLUMNS");
    }

    @Test
    void aRangeThatIsInTheCatalogAlreadyIsShownOnlyAtItsSites() throws Exception {
        spark.sql("ANALYZE TABLE own.mixed COMPUTE STATISTICS FOR COLUMNS id");
        Destinations abroad =
                new Destinations(spark, new Folders(destinations.folders().all(), "sin"));
        assertThatThrownBy(() -> abroad.check(plan("DESCRIBE EXTENDED own.mixed id")))
                .hasMessageContaining("secret may reach only [fra]");
        abroad.check(plan("DESCRIBE own.mixed id"));
        check("DESCRIBE EXTENDED own.mixed id");
    }

    /** No folder can have the longer name that this one would get. */
    @Test
    void aTableThatCannotBeSetAsideIsNotDropped() throws Exception {
        String name = "t".repeat(240);
        spark.sql("CREATE TABLE own." + name + " (id INT) USING csv");
        var catalog = spark.sharedState().externalCatalog();
        var conf = spark.sparkContext().hadoopConfiguration();
        DroppedTable.checkRoomBeside(catalog.getTable("own", "t"), conf);
        assertThatThrownBy(() -> DroppedTable.checkRoomBeside(catalog.getTable("own", name), conf))
                .hasMessageContaining("cannot be set aside");
        assertThat(lake.resolve("own")).isDirectoryNotContaining("glob:**-dropped-*");
    }

    @Test
    void aDatabasesTableIsOnlyAppendedTo() throws Exception {
        // Spark wants a driver's class, and loads none while it plans.
        var connection = new JDBCOptions(
                "jdbc:none:", "t", Map$.MODULE$.<String, String>empty().updated("driver", Object.class.getName()));
        var database = new JDBCTable(Identifier.of(new String[0], "t"), StructType.fromDDL("id BIGINT"), connection);
        var table = DataSourceV2Relation.create(database, Option.empty(), Option.empty());
        LogicalPlan rows = spark.range(3).queryExecution().analyzed();
        Map<String, String> options = Map$.MODULE$.empty();
        destinations.check(plan(AppendData.byPosition(table, rows, options)));
        SparkPlan overwrite = plan(OverwriteByExpression.byPosition(table, rows, Literal.TrueLiteral(), options));
        assertThatThrownBy(() -> destinations.check(overwrite)).hasMessageContaining("before Tollgate has admitted");

        assertThatThrownBy(() -> check("CREATE TABLE own.remote USING jdbc AS SELECT 1 AS id"))
                .hasMessageContaining("before Tollgate has admitted");
        check("CREATE TABLE IF NOT EXISTS own.t USING jdbc AS SELECT 1 AS id");
        check("CREATE TABLE own.files USING parquet AS SELECT 1 AS id");
    }

    /** The database is asked as the command runs, so a table that is dropped after it was planned is not made again. */
    @Test
    void anAppendDoesNotCreateADatabasesTable() {
        destinations.check(appendByJdbc("present"));
        assertThatThrownBy(JdbcAppend.putIn(spark, appendByJdbc("absent"))::executeCollect)
                .isInstanceOf(PlacementException.class)
                .hasMessageContaining("Create the table first");
    }

    private static SparkPlan appendByJdbc(String table) {
        Map<String, String> options = Map$.MODULE$.from(CollectionConverters.asScala(
                java.util.Map.of("url", "jdbc:fake:", "driver", FakeDatabase.class.getName(), "dbtable", table)));
        LogicalPlan rows = spark.range(3).queryExecution().analyzed();
        return plan(new SaveIntoDataSourceCommand(rows, new JdbcRelationProvider(), options, SaveMode.Append));
    }

    @Test
    void anUnknownSourceIsNotAppendedTo() {
        var table = DataSourceV2Relation.create(new DatabaseTable(), Option.empty(), Option.empty());
        LogicalPlan rows = spark.range(3).queryExecution().analyzed();
        SparkPlan append = plan(AppendData.byPosition(table, rows, Map$.MODULE$.empty()));
        assertThatThrownBy(() -> destinations.check(append)).hasMessageContaining("DatabaseTable reads or changes");
        SparkPlan save = plan(new SaveIntoDataSourceCommand(
                rows,
                (context, mode, options, data) -> {
                    throw new AssertionError("It was called.");
                },
                Map$.MODULE$.empty(),
                SaveMode.Append));
        assertThatThrownBy(() -> destinations.check(save)).hasMessageContaining("reads or changes");
    }

    @ParameterizedTest
    @CsvSource({
        "copied, fresh, , copied/fresh",
        "delta, LAKE/copied/path, , copied/path",
        "own, fresh, LAKE/copied/given, copied/given",
        "copied, t, ,",
        "none, t, ,"
    })
    void aNewTableGoesToItsLocationOrItsPathOrItsDatabase(
            String database, String name, @Nullable String location, @Nullable String wanted) {
        var spec = new TableSpec(
                Map$.MODULE$.empty(),
                Option.apply("delta"),
                Map$.MODULE$.empty(),
                Option.apply(location).map(path -> path.replace("LAKE", lake.toString())),
                Option.empty(),
                Option.empty(),
                Option.empty(),
                false);
        var state = spark.sessionState();
        assertThat(new FileChanges(state.catalog())
                        .created(
                                (TableCatalog) state.catalogManager().v2SessionCatalog(),
                                Identifier.of(new String[] {database}, name.replace("LAKE", lake.toString())),
                                spec)
                        .map(path -> path.toUri().getPath()))
                .isEqualTo(wanted == null ? List.of() : List.of(lake + "/" + wanted));
    }

    private static SparkPlan plan(String sql) throws Exception {
        return plan(spark.sessionState().sqlParser().parsePlan(sql));
    }

    private static SparkPlan plan(LogicalPlan command) {
        return spark.sessionState()
                .executePlan(command, CommandExecutionMode.SKIP())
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
