package dev.tollgate.spark.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.PlacementException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.sql.DataFrameReader;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The driver is at fra. The table t has two days there and two at sin, each in one file. */
class ListingTest {
    private static SparkSession spark;

    @TempDir
    Path lake;

    private Path shard;
    private Folders folders;

    @BeforeAll
    static void start(@TempDir Path warehouse) {
        spark = LocalSpark.start(
                warehouse,
                extensions -> extensions.injectHintResolutionRule(session -> new Rule<LogicalPlan>() {
                    @Override
                    public LogicalPlan apply(LogicalPlan plan) {
                        return Listing.keepingPatterns(plan);
                    }
                }));
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @BeforeEach
    void createFiles() throws IOException {
        for (String day : List.of("t/o=fra/day=1", "t/o=fra/day=2", "t/o=sin/day=1", "t/o=sin/day=2")) {
            Files.writeString(Files.createDirectories(lake.resolve(day)).resolve("rows.csv"), "1\n");
        }
        shard = lake.resolve("t/o=sin");
        folders = new Folders(
                List.of(
                        new Folder("fra", "file:" + lake + "/", List.of("fra"), null, false),
                        new Folder("sin", "file:" + shard + "/", List.of("sin"), null, false)),
                "fra");
        spark.sql("DROP TABLE IF EXISTS t");
    }

    @ParameterizedTest
    @CsvSource({"t, 4", "t/o=*/day=*, 4", "t/*/day=1, 2", "t/*/*/*.csv, 4", "t/*/day=1 t/*/day=2, 4"})
    void aDataFrameThatWasMadeWithoutAShardIsRefused(String paths, int files) throws IOException {
        Dataset<Row> early = whileUnmounted(() -> read(paths));
        assertThatThrownBy(() -> scanned(early)).hasMessageContaining("Make the view or DataFrame again");
        assertThatThrownBy(() -> scanned(early.where("id > 0"))).isInstanceOf(PlacementException.class);
        assertThat(scanned(read(paths))).isEqualTo(files);
    }

    @Test
    void severalPatternsAreCheckedAsOneIs() throws IOException {
        useFoldersThatAreNoPartitions();
        whileUnmounted(() ->
                assertThatThrownBy(() -> scanned(read("t/*/day=1 t/*/day=2"))).hasMessageContaining("sees nothing in"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM text.`LAKE/t/*/day=1`",
                "SELECT * FROM text.`LAKE/t/{fra,sin}/day=1` WITH (lineSep = ',')",
                "SELECT * FROM IDENTIFIER('text.`LAKE/t/*/day=1`')",
                "WITH days AS (SELECT * FROM text.`LAKE/t/*/day=1`) SELECT * FROM days",
                "SELECT * FROM range(2) WHERE string(id) IN (SELECT value FROM text.`LAKE/t/*/day=1`)"
            })
    void aPatternInSqlIsCheckedAsAReadersIs(String statement) throws IOException {
        useFoldersThatAreNoPartitions();
        String sql = statement.replace("LAKE", lake.toString());
        Dataset<Row> early = whileUnmounted(() -> {
            Dataset<Row> rows = spark.sql(sql);
            assertThatThrownBy(() -> scanned(rows)).hasMessageContaining("sees nothing in");
            return rows;
        });
        assertThatThrownBy(() -> scanned(early)).hasMessageContaining("Make the view or DataFrame again");
        assertThat(scanned(spark.sql(sql))).isEqualTo(2);
    }

    @Test
    void aRefusalWhileItIsAwayDoesNotLeaveAShortListing() throws IOException {
        Dataset<Row> early = whileUnmounted(() -> {
            Dataset<Row> rows = read("t");
            assertThatThrownBy(() -> scanned(rows)).hasMessageContaining("sees nothing in");
            return rows;
        });
        assertThatThrownBy(() -> scanned(early.select("id"))).isInstanceOf(PlacementException.class);

        early.queryExecution().analyzed().refresh();
        assertThat(scanned(early.select("id"))).isEqualTo(4);
        assertThatThrownBy(() -> scanned(early)).isInstanceOf(PlacementException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"day = 1", "day > 0"})
    void aTableThatWasListedWithoutSomePartitionsIsRefusedOnce(String listed) throws IOException {
        createTable("t");
        whileUnmounted(() ->
                spark.sql("SELECT * FROM t WHERE " + listed).queryExecution().optimizedPlan());
        assertThatThrownBy(() -> scanned(spark.table("t"))).hasMessageContaining("Run the statement again");
        assertThat(scanned(spark.table("t"))).isEqualTo(4);
    }

    @Test
    void partitionsThatWereListedEarlierDoNotVouchForTheirFolder() throws IOException {
        createTable("t");
        assertThat(scanned(spark.table("t").where("day = 1"))).isEqualTo(2);
        whileUnmounted(
                () -> assertThatThrownBy(() -> scanned(spark.table("t"))).hasMessageContaining("sees nothing in"));
    }

    @Test
    void aPartitionOutsideItsTablesFolderMustBeSeen() throws IOException {
        createTable("elsewhere");
        whileUnmounted(
                () -> assertThatThrownBy(() -> scanned(spark.table("t"))).hasMessageContaining("sees nothing in"));
    }

    @Test
    void aFolderThatTheDriversSiteAlsoKeepsMustBeSeen() throws IOException {
        Folder copied = new Folder("copied", "file:" + shard + "/", List.of("fra", "sin"), null, false);
        folders = new Folders(List.of(folders.all().get(1), copied), "fra");
        whileUnmounted(() -> assertThatThrownBy(() -> scanned(read("t"))).hasMessageContaining("sees nothing in"));
    }

    @Test
    void whatAStatementLeavesOutIsNotMissed() throws IOException {
        createTable("t");
        spark.sql("ALTER TABLE t ADD PARTITION (o = 'sin', day = 3)");
        assertThat(scanned(spark.table("t"))).isEqualTo(4);
        assertThat(scanned(spark.table("t").where("o = 'fra'"))).isEqualTo(2);
        assertThat(scanned(read("t").where("o = 'fra'"))).isEqualTo(2);
        assertThat(scanned(read("t/o=fra"))).isEqualTo(2);
        assertThat(scanned(read("t/o=f*"))).isEqualTo(2);
        assertThat(scanned(reader().option("pathGlobFilter", "*.tsv").csv(lake + "/t")))
                .isZero();

        Dataset<Row> early = read("t/*/*/*.csv");
        Files.writeString(shard.resolve("day=1/later.csv"), "1\n");
        assertThat(scanned(early)).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"t, 4", "t/o=*/day=*, 4", "t/*/day=1, 2", "t/*/*/*.csv, 4"})
    void anInnerFolderDoesNotVouchForTheOneAroundIt(String paths, int files) throws IOException {
        nestFraInSin();
        Dataset<Row> early = whileUnmounted(() -> {
            Dataset<Row> rows = read(paths);
            assertThatThrownBy(() -> scanned(rows)).hasMessageContaining("sees nothing in");
            return rows;
        });
        assertThatThrownBy(() -> scanned(early)).hasMessageContaining("Make the view or DataFrame again");
        assertThat(scanned(read(paths))).isEqualTo(files);
        assertThat(scanned(read(paths).where("id > 0"))).isEqualTo(files);
    }

    @Test
    void anOuterFolderMayBeLeftOutOrMarkedEmpty() throws IOException {
        nestFraInSin();
        assertThat(scanned(read("t").where("o = 'fra'"))).isEqualTo(2);

        Files.createFile(lake.resolve("t/_SUCCESS"));
        assertThat(whileUnmounted(() -> scanned(read("t")))).isEqualTo(2);
        assertThat(whileUnmounted(() -> scanned(read("t/*")))).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"t, 4", "t/*/day=1, 2", "t/*/*/*.csv, 4"})
    void theInputFilesOfADataFrameAreAllOrRefused(String paths, int files) throws IOException {
        Dataset<Row> early = whileUnmounted(() -> {
            Dataset<Row> rows = read(paths);
            assertThatThrownBy(() -> inputFiles(rows)).hasMessageContaining("sees nothing in");
            return rows;
        });
        assertThatThrownBy(() -> inputFiles(early)).hasMessageContaining("Make the view or DataFrame again");
        assertThat(inputFiles(read(paths)))
                .hasSize(files)
                .containsExactly(read(paths).inputFiles());
    }

    @ParameterizedTest
    @CsvSource({"true, 4", "day = 1, 2"})
    void soAreThoseOfATable(String filter, int files) throws IOException {
        createTable("t");
        whileUnmounted(
                () -> assertThatThrownBy(() -> inputFiles(spark.table("t").where(filter)))
                        .hasMessageContaining("sees nothing in"));
        assertThat(inputFiles(spark.table("t").where(filter))).hasSize(files);
        assertThat(inputFiles(spark.table("t").where("o = 'fra'"))).hasSize(2);
    }

    @Test
    void inputFilesMayHaveAnyNameAndLieInNoKnownFolder(@TempDir Path unknown) throws IOException {
        Files.writeString(Files.createDirectory(shard.resolve("day=a b%25")).resolve("c d%.csv"), "1\n");
        assertThat(inputFiles(read("t"))).hasSize(5);
        assertThat(inputFiles(read("t/*/day=a*"))).hasSize(1);
        Files.writeString(unknown.resolve("rows.csv"), "1\n");
        assertThat(inputFiles(reader().csv(unknown.toString()))).hasSize(1);
    }

    private String[] inputFiles(Dataset<Row> rows) {
        CheckedRelation.putIn(rows.queryExecution().analyzed(), folders);
        return rows.inputFiles();
    }

    private void nestFraInSin() {
        folders = new Folders(
                List.of(
                        new Folder("sin", "file:" + lake + "/t/", List.of("sin"), null, false),
                        new Folder("fra", "file:" + lake + "/t/o=fra/", List.of("fra"), null, false)),
                "fra");
    }

    private void useFoldersThatAreNoPartitions() throws IOException {
        Files.move(lake.resolve("t/o=fra"), lake.resolve("t/fra"));
        shard = Files.move(shard, lake.resolve("t/sin"));
        folders = new Folders(
                List.of(folders.all().get(1), new Folder("sin", "file:" + shard + "/", List.of("sin"), null, false)),
                "fra");
    }

    private void createTable(String folder) {
        spark.sql("CREATE TABLE t (id INT, o STRING, day INT) USING csv PARTITIONED BY (o, day) LOCATION '"
                + lake.resolve(folder) + "'");
        for (String site : List.of("fra", "sin")) {
            for (int day = 1; day <= 2; day++) {
                spark.sql("ALTER TABLE t ADD PARTITION (o = '%1$s', day = %2$d) LOCATION '%3$s/t/o=%1$s/day=%2$d'"
                        .formatted(site, day, lake));
            }
        }
    }

    private <T> T whileUnmounted(Supplier<T> action) throws IOException {
        Path away = Files.move(shard, lake.resolve("away"));
        T result = action.get();
        Files.move(away, shard);
        return result;
    }

    private Dataset<Row> read(String paths) {
        return reader().csv(Stream.of(paths.split(" "))
                .map(path -> lake + "/" + path)
                .toArray(String[]::new));
    }

    private static DataFrameReader reader() {
        return spark.read().schema("id INT");
    }

    private long scanned(Dataset<Row> rows) {
        return Plans.nodes(rows.queryExecution().executedPlan())
                .filter(FileSourceScanExec.class::isInstance)
                .flatMap(step -> new Scan((FileSourceScanExec) step, folders).shards().stream())
                .mapToLong(part -> part.files().size())
                .sum();
    }
}
