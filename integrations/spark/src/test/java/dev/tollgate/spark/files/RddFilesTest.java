package dev.tollgate.spark.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.settings.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The driver is at fra. The folder {@code own} is kept there alone, and {@code copied} at sin too. Each has one file. */
class RddFilesTest {
    private static SparkSession spark;

    @TempDir
    Path lake;

    private RddFiles files;

    @BeforeAll
    static void start(@TempDir Path warehouse) {
        spark = LocalSpark.start(warehouse);
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @BeforeEach
    void createFiles() throws IOException {
        for (String folder : List.of("own", "copied")) {
            Files.writeString(Files.createDirectories(lake.resolve(folder)).resolve(folder + ".txt"), "row\n");
        }
        files = new RddFiles(settings(lake));
    }

    static Settings settings(Path lake) {
        return Settings.of(LocalSpark.settings(lake));
    }

    @ParameterizedTest
    @CsvSource({"copied, false, 1", "*, false, 2", "*/*.txt, false, 2", "copied, true, 1", "*, true, 2"})
    void anRddThatWasListedWithoutItsCopyIsRefused(String pattern, boolean whole, int rows) throws IOException {
        Path file = lake.resolve("copied/copied.txt");
        Files.delete(file);
        RDD<?> early = read(pattern, whole);
        assertThatThrownBy(() -> counted(early)).hasMessageContaining("sees nothing in");

        Files.writeString(file, "row\n");
        assertThatThrownBy(() -> counted(early)).hasMessageContaining("Make the RDD again");
        assertThat(counted(read(pattern, whole))).isEqualTo(rows);
    }

    @Test
    void whatAPatternLeavesOutIsNotMissed() throws IOException {
        assertThat(counted(read("*/own.*", false))).isEqualTo(1);
        Files.delete(lake.resolve("copied/copied.txt"));
        assertThat(counted(read("own", false))).isEqualTo(1);
        Files.createFile(lake.resolve("copied/_SUCCESS"));
        assertThat(counted(read("copied", false))).isZero();
    }

    private RDD<?> read(String pattern, boolean whole) {
        String path = lake + "/" + pattern;
        return whole
                ? spark.sparkContext().wholeTextFiles(path, 1)
                : spark.sparkContext().textFile(path, 1);
    }

    private long counted(RDD<?> rows) {
        files.check(rows);
        return rows.count();
    }
}
