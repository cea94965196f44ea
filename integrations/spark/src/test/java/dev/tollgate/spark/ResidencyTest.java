package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.files.JobGate;
import dev.tollgate.spark.settings.Settings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ways around a plan's own scans. The table {@code hr} may reach only fra, where the driver is. */
class ResidencyTest {
    private static final String REFUSAL = "hr may reach only [fra]";

    @TempDir
    static Path lake;

    private static SparkSession spark;
    private static Path file;

    @BeforeAll
    static void start() throws IOException {
        file = Files.writeString(
                Files.createDirectories(lake.resolve("hr/2026")).resolve("pay.csv"), "Ada,55555\n");
        Files.createDirectories(lake.resolve("own"));
        spark = LocalSpark.withRules(
                lake,
                Map.of(
                        "spark.tollgate.folder.hr.path",
                        lake + "/hr",
                        "spark.tollgate.folder.hr.sites",
                        "fra",
                        "spark.tollgate.folder.hr.allowedSites",
                        "fra",
                        "spark.sql.scripting.enabled",
                        "true"));
        JobGate.addTo(spark.sparkContext(), Settings.of(spark.sparkContext().conf()));
        spark.sql("CREATE TABLE hr (name STRING, salary INT) USING csv LOCATION '" + file.getParent() + "'");
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void sparkDoesNotTurnRestrictedRowsIntoConstants() {
        assertThatThrownBy(() -> spark.table("hr").groupBy().pivot("name")).hasMessageContaining(REFUSAL);
        assertThatThrownBy(() -> spark.table("hr").transpose()).hasMessageContaining(REFUSAL);
        assertThatThrownBy(() -> spark.sql("BEGIN FOR r AS SELECT * FROM hr DO SELECT r.salary; END FOR; END"))
                .hasMessageContaining(REFUSAL);
    }

    @Test
    void aSymbolicLinkInAnOpenFolderFreesNoRows() throws IOException {
        Path link = Files.createSymbolicLink(lake.resolve("own/latest"), file.getParent());
        assertThatThrownBy(() -> spark.read().text(link.toString()).collectAsList())
                .hasMessageContaining(REFUSAL);
        assertThatThrownBy(
                        () -> spark.sparkContext().textFile(link.toString(), 1).count())
                .hasMessageContaining(REFUSAL);
    }

    @Test
    void aHardLinkInAnOpenFolderFreesNoRows() throws IOException {
        Path link = Files.createLink(lake.resolve("own/pay.csv"), file);
        assertThatThrownBy(() -> spark.sparkContext().addFile(link.toString())).hasMessageContaining(REFUSAL);
        assertThatThrownBy(
                        () -> spark.sparkContext().textFile(link.toString(), 1).count())
                .hasMessageContaining(REFUSAL);
        assertThatThrownBy(() -> spark.read().text(link.toString()).collectAsList())
                .hasMessageContaining(REFUSAL);
    }

    @Test
    void oneOfSeveralCopiesIsNotWrittenThroughASymbolicLink() throws IOException {
        Path link =
                Files.createSymbolicLink(lake.resolve("own/shared"), Files.createDirectories(lake.resolve("copied")));
        assertThatThrownBy(() -> spark.range(3).write().csv(link + "/t")).hasMessageContaining("is kept at [fra, sin]");
    }

    @Test
    void aRestrictedFileIsNotSentToEveryExecutor() throws IOException {
        var context = spark.sparkContext();
        String served = context.env().rpcEnv().fileServer().addFile(file.toFile());
        assertThatThrownBy(() -> context.addFile(file.toString())).hasMessageContaining(REFUSAL);
        assertThatThrownBy(() -> context.addFile(served)).hasMessageContaining(REFUSAL);
        assertThatThrownBy(() -> context.addArchive(file.toString())).hasMessageContaining(REFUSAL);
        assertThatThrownBy(() -> context.addJar(file.toString())).hasMessageContaining(REFUSAL);
        context.addFile(Files.writeString(lake.resolve("own/open.txt"), "a").toString());
        assertThat(context.listFiles().size()).isEqualTo(1);
    }

    @Test
    void aTableWhoseLocationIsAPatternIsNotAnalyzed() {
        spark.sql("CREATE TABLE years (name STRING, salary INT) USING csv LOCATION '" + lake + "/h*/2026'");
        assertThatThrownBy(() -> spark.sql("ANALYZE TABLE years COMPUTE STATISTICS FOR COLUMNS salary"))
                .hasMessageContaining(REFUSAL);
    }

    @Test
    void aPartitionThatIsASymbolicLinkHasTheRulesOfWhereItLeads() throws IOException {
        Path table = lake.resolve("hr/linked");
        Files.createDirectories(table.resolve("y=0"));
        Path link = Files.createDirectories(table.resolve("y=1")).resolve("m=2");
        var append = spark.sql("SELECT name, 1 AS y, 2 AS m FROM hr")
                .write()
                .mode("append")
                .partitionBy("y", "m");

        Files.createSymbolicLink(link, Files.createDirectories(lake.resolve("own/moved")));
        assertThatThrownBy(() -> append.json(table.toString())).hasMessageContaining(REFUSAL);

        Files.delete(link);
        Files.createSymbolicLink(link, Files.createDirectories(lake.resolve("copied/moved")));
        assertThatThrownBy(() -> append.json(table.toString())).hasMessageContaining("is kept at [fra, sin]");
    }

    @Test
    void noSchemaIsInferredThroughALinkedPartition() throws IOException {
        Path table = Files.createDirectories(lake.resolve("own/inferred"));
        Files.createSymbolicLink(table.resolve("y=1"), file.getParent());

        assertThatThrownBy(() -> spark.read().csv(table.toString())).hasMessageContaining("to infer the schema");
    }

    @Test
    void aRestrictedFileIsNotAddedAsAnArtifact() throws IOException {
        for (SparkSession session : List.of(spark, spark, spark.newSession())) {
            assertThatThrownBy(() -> session.addArtifact(file.toString(), "a.jar"))
                    .hasMessageContaining(REFUSAL);
        }
        Path asLong = Files.writeString(lake.resolve("own/open.jar"), "Bob,11111\n");
        spark.newSession().addArtifact(asLong.toString());
    }

    @Test
    void aStrayFileHidesNoLinkedPartition() throws IOException {
        Path table = lake.resolve("own/strays");
        Files.createDirectories(table.resolve("y=0"));
        Files.createDirectories(table.resolve("y=1"));
        File[] years = table.toFile().listFiles();
        Files.writeString(years[0].toPath().resolve("notes.txt"), "");
        Files.createSymbolicLink(years[1].toPath().resolve("m=2"), Files.createDirectories(lake.resolve("copied/m")));

        assertThatThrownBy(() -> spark.sql("SELECT 0 AS id, 1 AS y, 2 AS m")
                        .write()
                        .mode("append")
                        .partitionBy("y", "m")
                        .json(table.toString()))
                .hasMessageContaining("is kept at [fra, sin]");
    }

    @Test
    void noSchemaIsInferredThroughALinkedFile() throws IOException {
        Path table = Files.createDirectories(lake.resolve("own/links"));
        Files.createSymbolicLink(table.resolve("pay.csv"), file);

        assertThatThrownBy(() -> spark.read().csv(table.toString())).hasMessageContaining("to infer the schema");
    }
}
