package dev.tollgate.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.spark.files.JobGate;
import dev.tollgate.spark.settings.Settings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.spark.ml.Pipeline;
import org.apache.spark.ml.PipelineStage;
import org.apache.spark.ml.feature.Tokenizer;
import org.apache.spark.ml.util.FileSystemOverwrite;
import org.apache.spark.sql.SparkSession;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every write is refused, as it asks for admission, for the session's bad value. */
class ModelSaveTest {
    @TempDir
    static Path lake;

    private static SparkSession spark;
    private Path model;

    public static final class FinalFiles extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("final:///");
        }
    }

    public static class LateFiles extends RawLocalFileSystem {
        @Override
        public URI getUri() {
            return URI.create("late:///");
        }
    }

    @BeforeAll
    static void start() {
        spark = LocalSpark.withRules(lake, Map.of("spark.hadoop.fs.final.impl", FinalFiles.class.getName()));
        spark.conf().set("spark.tollgate.value", "none");
        JobGate.addTo(spark.sparkContext(), Settings.of(spark.sparkContext().conf()));
        spark.conf().set("fs.late.impl", LateFiles.class.getName());
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @BeforeEach
    void saveTheOldModel() throws IOException {
        model = Files.createTempDirectory(Files.createDirectories(lake.resolve("own")), "models")
                .resolve("model");
        writeMetadata("old");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "final://", "late://"})
    void anOverwriteIsRefusedOnAnyFileSystem(String scheme) {
        Pipeline pipeline = new Pipeline().setStages(new PipelineStage[] {new Tokenizer()});

        assertRefused(() -> new Tokenizer().write().overwrite().save(scheme + model));
        assertRefused(() -> pipeline.write().overwrite().save(scheme + model));
    }

    /** It is the first call that each of PySpark's writers makes. */
    @Test
    void anOverwriteFromPythonIsRefusedBeforeItDeletes() {
        assertRefused(() -> new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark));
    }

    @Test
    void aModelOutsideTheKnownFoldersIsNotDeleted() throws IOException {
        model = lake.resolve("unknown/model");
        writeMetadata("old");

        assertRefused(() -> new Tokenizer().write().overwrite().save(model.toString()));
    }

    @Test
    void aModelOfOneFileIsNotDeleted() {
        assertRefused(() -> new FileSystemOverwrite().handleOverwrite(model + "/metadata/part-0", true, spark));
    }

    @Test
    void anOverwriteOfNothingOrOfAnEmptyFolderAsksForAdmission() throws IOException {
        for (Path path : new Path[] {model.resolve("new"), Files.createDirectory(model.resolve("empty"))}) {
            assertThatThrownBy(() -> new Tokenizer().write().overwrite().save(path.toString()))
                    .hasMessageContaining("spark.tollgate.value");
        }
    }

    @Test
    void aLaterRefusalLeavesAModelThatWasSavedWithoutSpark() throws IOException {
        model = model.resolveSibling("new");
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        writeMetadata("new");

        assertThatThrownBy(() -> spark.range(1).write().json(model + "/scores"))
                .hasMessageContaining("spark.tollgate.value");

        assertThat(model.resolve("metadata/part-0")).hasContent("new");
    }

    private void writeMetadata(String text) throws IOException {
        Files.writeString(Files.createDirectories(model.resolve("metadata")).resolve("part-0"), text);
    }

    private void assertRefused(ThrowingCallable save) {
        var refusal = assertThatThrownBy(save);
        assertThat(model.resolve("metadata/part-0")).hasContent("old");
        assertThat(model.toFile().list()).containsExactly("metadata");
        assertThat(model.resolve("..").toFile().list()).containsExactly("model");
        refusal.isInstanceOf(PlacementException.class).hasMessageContaining("Save to a new path");
    }
}
