package dev.tollgate.spark.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tollgate.spark.plan.Folder;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** The inner models that one of PySpark's own writers lists in its metadata. The model cannot be loaded without each. */
record PythonParts(FileSystem files, Path model, JsonNode metadata) {
    private static final String OF_GRID = "epm_";

    /** Python writes a metric that is no number as NaN. */
    private static final JsonMapper JSON = JsonMapper.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    static PythonParts of(FileSystem files, Path model) {
        return new PythonParts(files, model, Failable.get(() -> read(files, new Path(model, "metadata"))));
    }

    /** False for a user's own writer, which may have any. */
    boolean areKnown() {
        return metadata.path("class").asText().startsWith("pyspark.ml.");
    }

    /** The part in which that folder lies. */
    Optional<Path> around(Path folder) {
        return names().stream()
                .filter(name -> Folder.normal(folder).startsWith(Folder.normal(model) + name + "/"))
                .map(name -> new Path(model, name))
                .findAny();
    }

    /** Whether the folder lies in a part, or a part's part, of which nothing exists yet. That proves the save to be unfinished. */
    boolean lackThatOf(Path folder) {
        if (metadata.isMissingNode()) {
            return Failable.getAsBoolean(() -> followsGrid(folder));
        }
        return around(folder)
                .filter(part -> !Failable.getAsBoolean(() -> files.exists(part))
                        || of(files, part).lackThatOf(folder))
                .isPresent();
    }

    /** A validator saves the models in its grid of parameters before its metadata. */
    private boolean followsGrid(Path folder) throws IOException {
        String name = StringUtils.substringBefore(
                Folder.normal(folder).substring(Folder.normal(model).length()), "/");
        if (!(name.equals("metadata") || name.startsWith(OF_GRID))
                || !files.exists(model)
                || files.exists(new Path(model, name))) {
            return false;
        }
        FileStatus[] saved = files.listStatus(model);
        return saved.length > 0
                && Stream.of(saved).allMatch(part -> part.getPath().getName().startsWith(OF_GRID));
    }

    private List<String> names() {
        String kind = metadata.path("class").asText();
        if (kind.startsWith("pyspark.ml.pipeline.")) {
            JsonNode stages = parameter("stageUids");
            int digits = String.valueOf(stages.size()).length();
            return IntStream.range(0, stages.size())
                    .mapToObj(i -> "stages/" + StringUtils.leftPad(String.valueOf(i), digits, '0') + "_"
                            + stages.get(i).asText())
                    .toList();
        }
        if (kind.startsWith("pyspark.ml.classification.OneVsRest")) {
            List<String> names = new ArrayList<>(List.of("classifier"));
            names.addAll(numbered("model_", metadata.path("numClasses").asInt()));
            return names;
        }
        return kind.startsWith("pyspark.ml.tuning.") ? namesOfValidator(kind) : List.of();
    }

    private List<String> namesOfValidator(String kind) {
        List<String> names = new ArrayList<>(List.of("estimator", "evaluator"));
        JsonNode grid = parameter("estimatorParamMaps");
        grid.findParents("isJson").stream()
                .filter(value -> !value.path("isJson").asBoolean())
                .forEach(value -> names.add(value.path("value").asText()));
        if (kind.endsWith("Model")) {
            names.add("bestModel");
        }
        if (metadata.path("persistSubModels").asBoolean()) {
            List<String> folders = kind.endsWith("CrossValidatorModel")
                    ? numbered("subModels/fold", parameter("numFolds").asInt())
                    : List.of("subModels");
            folders.forEach(folder -> names.addAll(numbered(folder + "/", grid.size())));
        }
        return names;
    }

    private JsonNode parameter(String name) {
        JsonNode given = metadata.path("paramMap").path(name);
        return given.isMissingNode() ? metadata.path("defaultParamMap").path(name) : given;
    }

    private static List<String> numbered(String start, int count) {
        return IntStream.range(0, count).mapToObj(i -> start + i).toList();
    }

    private static JsonNode read(FileSystem files, Path folder) throws IOException {
        if (!files.exists(folder)) {
            return JSON.missingNode();
        }
        StringBuilder text = new StringBuilder();
        for (FileStatus part : files.listStatus(folder, file -> file.getName().startsWith("part-"))) {
            try (InputStream bytes = files.open(part.getPath())) {
                text.append(new String(bytes.readAllBytes(), UTF_8));
            }
        }
        try {
            return JSON.readTree(text.toString());
        } catch (JsonProcessingException ownFormat) {
            return JSON.missingNode();
        }
    }
}
