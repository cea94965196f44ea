package dev.tollgate.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.dataformat.yaml.YAMLAnchorReplayingFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Files that people write, such as topologies and queries: JSON if the name ends in .json, and otherwise YAML. */
public final class Documents {
    private static final ObjectReader TYPED_JSON = Json.STRICT
            .reader()
            .withFeatures(JsonReadFeature.ALLOW_JAVA_COMMENTS, JsonReadFeature.ALLOW_TRAILING_COMMA);
    private static final Pattern JSON_START = Pattern.compile("[\\s\\h\\uFEFF]*+[{/]");

    private Documents() {}

    /** Throws an {@link InvalidInputException} that names the file and the field. */
    public static <T> T read(Path file, Class<T> type) throws IOException {
        ObjectReader reader = file.toString().endsWith(".json") ? TYPED_JSON : Yaml.READER;
        try {
            return readAsTyped(reader, Files.readAllBytes(file), type);
        } catch (InvalidInputException fault) {
            throw new InvalidInputException(fault.field(), fault.problem() + " (in " + file + ")");
        }
    }

    /** For a document that comes with no name: JSON if it begins with a brace or its comment, and otherwise YAML. */
    public static <T> T parse(byte[] document, Class<T> type) {
        boolean json = JSON_START.matcher(new String(document, UTF_8)).lookingAt();
        return readAsTyped(json ? TYPED_JSON : Yaml.READER, document, type);
    }

    /** Writes indented JSON. */
    public static void write(Path file, Object value) throws IOException {
        Files.writeString(file, Json.STRICT.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
    }

    /** A sound document is never cleaned, since its texts may hold such characters on purpose. */
    private static <T> T readAsTyped(ObjectReader reader, byte[] document, Class<T> type) {
        try {
            return Json.read(reader, document, type);
        } catch (InvalidInputException fault) {
            byte[] cleaned = Pasted.cleaned(document);
            if (cleaned == null) {
                throw fault;
            }
            return Json.read(reader, cleaned, type);
        }
    }

    /** Loaded only by processes that read YAML. */
    private static final class Yaml {
        // The plain parser would read an alias as the text of its own name.
        static final ObjectReader READER = Mappers.strict(YAMLMapper.builder(new YAMLAnchorReplayingFactory()))
                .build()
                .reader();
    }
}
