package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.plan.Cutter;
import dev.tollgate.spark.plan.Plans;
import dev.tollgate.spark.plan.Residency;
import dev.tollgate.spark.run.PlacedExec;
import dev.tollgate.spark.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A DataFrame keeps the files that plain Spark would have listed for it. The table has one for each of two days. */
class VersionsTest {
    @TempDir
    static Path lake;

    private static SparkSession spark;

    private Path table;

    @BeforeAll
    static void start() {
        spark = LocalSpark.withRules(lake, Map.of());
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @BeforeEach
    void createTable() throws IOException {
        table = Files.createTempDirectory(Files.createDirectories(lake.resolve("own")), "t");
        write("day=1/first.csv");
        write("day=2/second.csv");
        spark.read().schema("id INT").csv(table.toString()).createOrReplaceTempView("t");
    }

    @Test
    void aScanThatIsGivenASubquerysValueKeepsItsFirstRunsFiles() throws IOException {
        Dataset<Row> rows = spark.sql("SELECT id FROM t WHERE id > (SELECT max(id) FROM t)");
        assertThat(filesOf(rows)).hasSize(2);
        insertUnder(rows);
        assertThat(filesOf(rows)).containsExactlyInAnyOrder("first.csv", "second.csv");
    }

    @Test
    void aSubquerysValueStillLeavesOutPartitions() throws IOException {
        Dataset<Row> rows = spark.sql("SELECT id FROM t WHERE DAY = (SELECT max(id) FROM t)");
        assertThat(filesOf(rows)).containsExactly("second.csv");
        insertUnder(rows);
        assertThat(filesOf(rows)).containsExactly("second.csv");
    }

    @Test
    void anRddHasTheFilesOfTheMomentWhenItWasTaken() throws IOException {
        Dataset<Row> rows = spark.table("t");
        rows.queryExecution().toRdd();
        insertUnder(rows);
        assertThat(filesOf(rows)).containsExactlyInAnyOrder("first.csv", "second.csv");
    }

    @Test
    void aStatementThatIsRefusedInASubqueryHasListedAllItsScans(@TempDir Path unknown) throws IOException {
        Files.writeString(unknown.resolve("rows.csv"), "1\n");
        spark.read().schema("id INT").csv(unknown.toString()).createOrReplaceTempView("stray");
        Dataset<Row> rows = spark.sql("SELECT id FROM t WHERE id > (SELECT max(id) FROM stray)");
        assertThatThrownBy(rows::collectAsList).hasMessageContaining("does not know at which site");
        insertUnder(rows);
        assertThat(filesOf(rows)).containsExactlyInAnyOrder("first.csv", "second.csv");
    }

    /** As an INSERT does, it refreshes the index that the DataFrame shares with its table. */
    private void insertUnder(Dataset<Row> rows) throws IOException {
        write("day=2/later.csv");
        Plans.nodes(planOf(rows))
                .filter(FileSourceScanExec.class::isInstance)
                .forEach(scan ->
                        ((FileSourceScanExec) scan).relation().location().refresh());
    }

    private void write(String file) throws IOException {
        Files.createDirectories(table.resolve(file).getParent());
        Files.writeString(table.resolve(file), "1\n");
    }

    /** Those that a run would read, if each subquery gave 2. */
    private static List<String> filesOf(Dataset<Row> rows) {
        return new Cutter(
                        Settings.of(LocalSpark.settings(lake)).folders(),
                        Residency.ANYWHERE,
                        cache -> Residency.ANYWHERE,
                        null)
                .cut(Plans.replaceSubqueries(planOf(rows), subquery -> new Literal(2, DataTypes.IntegerType))).stream()
                        .flatMap(fragment -> fragment.parts().stream())
                        .flatMap(part -> part.shards().stream())
                        .flatMap(shard -> shard.paths().stream())
                        .map(file -> file.getName())
                        .toList();
    }

    private static SparkPlan planOf(Dataset<Row> rows) {
        return ((PlacedExec) rows.queryExecution().executedPlan()).plan();
    }
}
