package dev.tollgate.spark;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tollgate.spark.files.JobGate;
import dev.tollgate.spark.run.ModelSave;
import dev.tollgate.spark.settings.Settings;
import dev.tollgate.testing.KnownBug;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.ml.Pipeline;
import org.apache.spark.ml.PipelineStage;
import org.apache.spark.ml.feature.Tokenizer;
import org.apache.spark.ml.util.FileSystemOverwrite;
import org.apache.spark.ml.util.MLWriter;
import org.apache.spark.sql.SparkSession;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every write is refused, as it asks for admission, for the session's bad value. */
class ModelSaveTest {
    private static final String PIPELINE = """
            {"class":"pyspark.ml.pipeline.Pipeline","paramMap":{"stageUids":["own"]}}""";
    private static final String VALIDATOR = """
            {"class":"pyspark.ml.tuning.CrossValidatorModel","avgMetrics":[NaN],"persistSubModels":true,
            "paramMap":{"estimatorParamMaps":[[{"value":"epm_a0","isJson":false}]]},"defaultParamMap":{"numFolds":2}}""";

    @TempDir
    static Path lake;

    private static SparkSession spark;
    private Path model;

    @BeforeAll
    static void start() {
        spark = LocalSpark.withRules(
                lake,
                Map.of(
                        "spark.tollgate.folder.secret.path", lake + "/secret",
                        "spark.tollgate.folder.secret.sites", "sin",
                        "spark.tollgate.folder.secret.allowedSites", "sin"));
        spark.conf().set("spark.tollgate.value", "none");
        JobGate.addTo(spark.sparkContext(), Settings.of(spark.sparkContext().conf()));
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

    @Test
    void aRefusedOverwriteLeavesTheOldModel() {
        Pipeline pipeline = new Pipeline().setStages(new PipelineStage[] {new Tokenizer()});

        assertRefusalLeaves("old", () -> new Tokenizer().write().overwrite().save(model.toString()));
        assertRefusalLeaves("old", () -> pipeline.write().overwrite().save(model.toString()));
    }

    @Test
    void aModelOutsideTheKnownFoldersIsNotDeleted() throws IOException {
        model = lake.resolve("unknown");
        writeMetadata("old");

        assertRefusalLeaves("old", () -> new Tokenizer().write().overwrite().save(model.toString()));
    }

    /** These are the calls that PySpark's own writers make. */
    @Test
    void aSaveFromPythonIsUndoneWhicheverPartIsRefused() throws IOException {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        assertRefusalLeaves("old", () -> spark.range(1).write().json(model + "/metadata"));

        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        writeMetadata(PIPELINE);
        assertRefusalLeaves("old", () -> new Tokenizer().save(model + "/stages/0_own"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"estimator", "evaluator", "epm_a0", "subModels/fold1/0", "bestModel/stages/0_own"})
    void aRefusalOfAPartThatTheMetadataListsUndoesTheSave(String part) throws IOException {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        writeMetadata(VALIDATOR);
        writeMetadata(model.resolve("bestModel"), PIPELINE);

        assertRefusalLeaves("old", () -> spark.range(1).write().json(model + "/" + part + "/metadata"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "bestModel/stages/0_own/importance",
                "bestModel/stages/1_other",
                "bestModel/scores",
                "subModels/scores",
                "epm_a1"
            })
    void aRefusedWriteThatTheModelDoesNotNeedLeavesIt(String folder) throws IOException {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        writeMetadata(VALIDATOR);
        writeMetadata(model.resolve("bestModel"), PIPELINE);
        writeMetadata(model.resolve("bestModel/stages/0_own"), "stage");

        assertThatThrownBy(() -> spark.range(1).write().json(model + "/" + folder))
                .isInstanceOf(PlacementException.class);

        assertThat(model.resolve("bestModel/stages/0_own/metadata/part-0")).hasContent("stage");
        assertThat(keptMetadata()).containsExactly("old");
    }

    @ParameterizedTest
    @ValueSource(strings = {"metadata", "epm_a1/metadata"})
    void aValidatorSavesItsGridBeforeItsMetadata(String part) throws IOException {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        writeMetadata(model.resolve("epm_a0"), "stage");

        assertRefusalLeaves("old", () -> spark.range(1).write().json(model + "/" + part));
    }

    @Test
    void refusedMetadataLeavesAModelThatWasSavedWithoutAny() throws IOException {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        Path weights = Files.writeString(Files.createDirectory(model).resolve("weights"), "new");

        assertThatThrownBy(() -> spark.range(1).write().json(model + "/metadata"))
                .isInstanceOf(PlacementException.class);

        assertThat(weights).hasContent("new");
    }

    @Test
    void aRefusalBringsBackNoModelWhoseSuccessorWasMovedAway() throws IOException {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        ModelSave.undoneOnRefusal(new org.apache.hadoop.fs.Path("file:" + model + "/metadata"), () -> true);
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);

        assertThatThrownBy(() -> spark.range(1).write().json(model + "/metadata"))
                .isInstanceOf(PlacementException.class);

        assertThat(model).doesNotExist();
    }

    @Test
    void copiesOfAModelKeepItsLinksModesAndNames() throws IOException {
        Files.createSymbolicLink(model.resolve("training"), secret().getParent());
        Files.writeString(model.resolve("report-10:00"), "report");
        Files.setPosixFilePermissions(model, PosixFilePermissions.fromString("rwx------"));
        ThrowingConsumer<Path> isTheSame = copy -> {
            assertThat(copy.resolve("training")).isSymbolicLink();
            assertThat(copy.toFile().list()).containsExactlyInAnyOrder("metadata", "training", "report-10:00");
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(copy)))
                    .isEqualTo("rwx------");
        };

        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        assertThat(lastingCopies()[0].toPath().resolve("model")).satisfies(isTheSame);

        assertThatThrownBy(() -> spark.range(1).count()).isInstanceOf(PlacementException.class);
        assertThat(model).satisfies(isTheSame);
    }

    @Test
    void aModelWithAHardLinkToStricterRowsIsNotCopied() throws IOException {
        Path link = Files.createLink(model.resolve("metadata/_training"), secret());

        assertRefusalLeaves("old", () -> new Tokenizer().write().overwrite().save(model.toString()));
        assertThatThrownBy(() -> new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark))
                .hasMessageContaining("secret may reach only [sin]");

        assertThat(Files.isSameFile(link, secret())).isTrue();
        assertThat(lastingCopies()).isEmpty();
        Files.delete(link);
    }

    @Test
    void aLaterRefusalDoesNotUndoASaveThatSucceeded() throws IOException {
        new MLWriter() {
            @Override
            public void saveImpl(String path) {
                Failable.run(() -> writeMetadata("new"));
            }
        }.overwrite().save(model.toString());

        assertRefusalLeaves("new", () -> new Tokenizer().save(model + "/stages/0"));
        assertRefusalLeaves("new", () -> spark.range(1).write().json(model + "/scores"));
    }

    @Test
    void aLaterRefusalDoesNotUndoASaveFromPython() throws IOException {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        writeMetadata(PIPELINE);

        assertRefusalLeaves(PIPELINE, () -> new Tokenizer().save(model + "/evaluator"));
    }

    @Test
    void theFirstWriteOfAnyPythonWriterIsPartOfItsSave() {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);

        assertRefusalLeaves("old", () -> spark.range(1).write().json(model + "/data"));
    }

    @Test
    void aRefusalOfAnyLaterCallOfAPythonWriterLosesNeitherModel() throws IOException {
        for (ThrowingCallable call : List.<ThrowingCallable>of(
                () -> spark.range(1).write().json(model + "/data"),
                () -> new Tokenizer().save(model + "/inner"),
                () -> JavaSparkContext.fromSparkContext(spark.sparkContext())
                        .parallelize(List.of(1))
                        .saveAsTextFile(model + "/lines"),
                () -> spark.range(1).write().json(model + "-beside"),
                () -> spark.range(1).write().json(lake + "/copied/scores"),
                () -> spark.range(1).count())) {
            saveTheOldModel();
            new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
            writeMetadata("new");

            Throwable refusal = catchThrowable(call);

            File[] kept = lastingCopies();
            assertThat(kept).hasSize(1);
            assertThat(ExceptionUtils.getThrowableList(refusal)).hasAtLeastOneElementOfType(PlacementException.class);
            assertThat(refusal).hasStackTraceContaining("is kept in file:" + kept[0]);
            assertThat(new File(kept[0], "model/metadata/part-0")).hasContent("old");
            assertThat(model.resolve("metadata/part-0")).hasContent("new");
        }
    }

    @Test
    void aQueryBeforeAPythonWritersFirstWriteIsPartOfItsSave() {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);

        assertRefusalLeaves("old", () -> spark.range(1).count());
    }

    @Test
    @KnownBug("NEW2372")
    void aLaterWriteOfAnyPythonWriterIsPartOfItsSave() throws IOException {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        writeMetadata("new");

        assertRefusalLeaves("old", () -> spark.range(1).write().json(model + "/data"));
    }

    @Test
    void aPythonWriterMayBeginWithAWriteElsewhere() {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        ModelSave.undoneOnRefusal(new org.apache.hadoop.fs.Path(model + ".tmp"), () -> true);

        assertRefusalLeaves("old", () -> spark.range(1).write().json(model + "/data"));
    }

    @Test
    void aRefusedQueryOfAPipelinesOwnStageLosesNoModel() throws IOException {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        writeMetadata(PIPELINE);

        assertThatThrownBy(() -> spark.range(1).count()).isInstanceOf(PlacementException.class);

        assertThat(keptMetadata()).containsExactly("old");
    }

    @Test
    @KnownBug("NEW2372")
    void aRefusedQueryOfAPipelinesOwnStageLeavesTheOldModelAtItsPath() throws IOException {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        writeMetadata(PIPELINE);

        assertRefusalLeaves("old", () -> spark.range(1).count());
    }

    @Test
    void theOldModelOutlastsAnUnseenRefusalAndAFailedRetry() throws IOException {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        writeMetadata("half");
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);

        assertRefusalLeaves("half", () -> spark.range(1).count());
        assertThat(keptMetadata()).containsExactly("old");
    }

    @Test
    void anOverwriteFromPythonIsRefusedIfNoCopyMayLieBesideTheModel() {
        assertRefusalLeaves("old", () -> new FileSystemOverwrite().handleOverwrite(lake + "/own", true, spark));
    }

    private File[] lastingCopies() {
        return requireNonNull(model.resolve("..")
                .normalize()
                .toFile()
                .listFiles(entry -> entry.getName().startsWith("_replaced")));
    }

    private Stream<String> keptMetadata() {
        return Stream.of(lastingCopies())
                .map(copy -> Failable.get(() -> Files.readString(copy.toPath().resolve("model/metadata/part-0"))));
    }

    private void writeMetadata(String text) throws IOException {
        writeMetadata(model, text);
    }

    private static void writeMetadata(Path folder, String text) throws IOException {
        Files.writeString(Files.createDirectories(folder.resolve("metadata")).resolve("part-0"), text);
    }

    private static Path secret() throws IOException {
        return Files.writeString(Files.createDirectories(lake.resolve("secret")).resolve("rows"), "row");
    }

    @Test
    @KnownBug("NEW2504")
    void anUnrelatedRefusalBringsBackNoModelWhoseSuccessorWasSavedWithoutSpark() throws IOException {
        new FileSystemOverwrite().handleOverwrite(model.toString(), true, spark);
        writeMetadata("new");
        Files.move(model, model.resolveSibling("moved"));

        assertThatThrownBy(() ->
                        spark.range(3).write().json(model.resolveSibling("rows").toString()))
                .isInstanceOf(PlacementException.class);

        assertThat(model).doesNotExist();
    }

    private void assertRefusalLeaves(String metadata, ThrowingCallable write) {
        assertThatThrownBy(write).isInstanceOf(PlacementException.class);
        assertThat(model.resolve("metadata/part-0")).hasContent(metadata);
        assertThat(model.toFile().list()).containsExactly("metadata");
    }
}
