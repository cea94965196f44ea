package dev.tollgate.spark.plan;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import io.delta.sql.DeltaSparkSessionExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.delta.catalog.DeltaCatalog;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The driver is at fra, whose copy has the first of the primary's two days. */
class PrimaryCopiesTest {
    private static final String LAGS = "differs from its primary";

    private static SparkSession spark;

    @TempDir
    Path lake;

    private Path own;
    private Path primary;
    private Folders folders;

    @BeforeAll
    static void start(@TempDir Path warehouse) {
        spark = LocalSpark.start(warehouse, extensions -> {
            new DeltaSparkSessionExtension().apply(extensions);
            extensions.injectHintResolutionRule(session -> new Rule<LogicalPlan>() {
                @Override
                public LogicalPlan apply(LogicalPlan plan) {
                    return Listing.keepingPatterns(plan);
                }
            });
        });
        spark.conf().set("spark.sql.catalog.spark_catalog", DeltaCatalog.class.getName());
        spark.conf().set("spark.databricks.delta.snapshotPartitions", 1);
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @BeforeEach
    void createFiles() throws IOException {
        own = lake.resolve("own");
        primary = lake.resolve("primary");
        write("t/day=1/rows.csv");
        sync();
        write("t/day=2/rows.csv");
        folders = new Folders(List.of(copied(null)), "fra");
        spark.sql("DROP TABLE IF EXISTS t");
    }

    @ParameterizedTest
    @ValueSource(strings = {"own/t", "own/t/day=*", "own/t/*/*.csv", "o*/t/day={1,2}"})
    void aCopyThatLagsIsRefusedUntilItIsListedAgainWhole(String path) throws IOException {
        Dataset<Row> early = read(path);
        assertThatThrownBy(() -> scanned(early)).hasMessageContainingAll(LAGS, "day=2/rows.csv");

        sync();
        assertThatThrownBy(() -> scanned(early)).hasMessageContaining(LAGS);
        assertThat(scanned(read(path))).isEqualTo(2);
    }

    @Test
    void aStatementThatReadsNothingOfWhatLagsRuns() {
        createTable();

        assertThat(scanned(spark.table("t").where("day = 1"))).isEqualTo(1);
        assertThat(scanned(read("own/t/day=1"))).isEqualTo(1);
    }

    @Test
    void aCatalogsPartitionThatTheCopyLacksIsRefused() throws IOException {
        createTable();
        assertThatThrownBy(() -> scanned(spark.table("t").where("day = 2"))).hasMessageContaining(LAGS);

        sync();
        assertThat(scanned(spark.table("t"))).isEqualTo(2);
    }

    @Test
    void anRddMayNotReadACopyThatCanLag() {
        assertThatThrownBy(() -> folders.checkRddPath(path("own/t/day=1/rows.csv"), new Configuration()))
                .hasMessageContaining("only a scan compares their bytes");
    }

    @Test
    void aFileThatThePrimaryHasChangedOrDeletedIsRefused() throws IOException {
        Path file = primary.resolve("t/day=1/rows.csv");
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        assertThatThrownBy(() -> scanned(read("own/t/day=1"))).hasMessageContaining(LAGS);
        assertThatThrownBy(() -> folders.checkRddPath(path("own/t/day=1/rows.csv"), new Configuration()))
                .hasMessageContaining(LAGS);

        Files.delete(file);
        assertThatThrownBy(() -> scanned(read("own/t/day=1"))).hasMessageContaining(LAGS);
    }

    @Test
    void aTableIsNotRepairedFromACopyThatLags() {
        assertThatThrownBy(() -> folders.checkVisible(Stream.of(path("own/t")), new Configuration()))
                .hasMessageContaining(LAGS);
    }

    @Test
    void aPrimaryThatIsOutOfSightProvesNothing() throws IOException {
        createTable();
        FileUtils.cleanDirectory(primary.toFile());

        assertThatThrownBy(() -> scanned(spark.table("t").where("day = 2")))
                .hasMessageContaining("the primary copy of");
    }

    @Test
    void hiddenFilesAndInnerFoldersMayDiffer() throws IOException {
        write("t/day=1/_temporary/rows.csv");
        Folder inner = new Folder("inner", "file:" + own + "/t/day=2/", List.of("fra"), null, false);
        folders = new Folders(List.of(copied(null), inner), "fra");

        assertThat(scanned(read("own/t"))).isEqualTo(1);
    }

    @Test
    void aDeltaLogThatLagsIsRefused() throws IOException {
        spark.range(0, 1, 1, 1).write().format("delta").save(primary + "/d");
        sync();
        assertThat(scanned(spark.read().format("delta").load(own + "/d"))).isEqualTo(1);

        spark.range(0, 1, 1, 1).write().format("delta").mode("append").save(primary + "/d");
        assertThatThrownBy(() -> scanned(spark.read().format("delta").load(own + "/d")))
                .hasMessageContainingAll(LAGS, "_delta_log");
    }

    @Test
    void thePrimaryHasTheFoldersRules() {
        folders = new Folders(List.of(copied(List.of("fra", "sin"))), "fra");

        assertThat(folders.residencyOfCopy(path("primary/t/day=1/rows.csv")).allows("iad"))
                .isFalse();
    }

    private Folder copied(List<String> allowed) {
        return new Folder(
                "copied", "file:" + own + "/", List.of("fra", "sin"), allowed, false, "file:" + primary + "/", null);
    }

    private void createTable() {
        spark.sql("CREATE TABLE t (id INT, day INT) USING csv PARTITIONED BY (day) LOCATION '" + own + "/t'");
        spark.sql("ALTER TABLE t ADD PARTITION (day = 1) PARTITION (day = 2)");
    }

    private void write(String name) throws IOException {
        FileUtils.writeByteArrayToFile(primary.resolve(name).toFile(), new byte[] {'1'});
    }

    private void sync() throws IOException {
        try (Stream<Path> all = Files.walk(primary)) {
            for (Path file : all.toList()) {
                Path copy = own.resolve(primary.relativize(file));
                if (!Files.exists(copy)) {
                    Files.copy(file, copy, COPY_ATTRIBUTES);
                }
            }
        }
    }

    private org.apache.hadoop.fs.Path path(String name) {
        return new org.apache.hadoop.fs.Path("file:" + lake + "/" + name);
    }

    private Dataset<Row> read(String path) {
        return spark.read().schema("id INT").csv(lake + "/" + path);
    }

    private long scanned(Dataset<Row> rows) {
        return Plans.nodes(rows.queryExecution().executedPlan())
                .filter(FileSourceScanExec.class::isInstance)
                .flatMap(step -> new Scan((FileSourceScanExec) step, folders).shards().stream())
                .mapToLong(part -> part.files().size())
                .sum();
    }
}
