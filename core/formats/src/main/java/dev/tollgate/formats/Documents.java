package dev.tollgate.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.tollgate.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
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
        return read(file, Files.readAllBytes(file), type);
    }

    /** For a file that is wanted as more than one type. A pipe can be read only once. */
    public static <T> T read(Path file, byte[] contents, Class<T> type) {
        boolean json = file.toString().toLowerCase(Locale.ROOT).endsWith(".json");
        try {
            return readAsTyped(json, contents, type);
        } catch (InvalidInputException fault) {
            throw new InvalidInputException(fault.field(), fault.problem() + " (in " + file + ")");
        }
    }

    /** For a document that comes with no name: JSON if it begins with a brace or its comment, and otherwise YAML. */
    public static <T> T parse(byte[] document, Class<T> type) {
        return readAsTyped(JSON_START.matcher(new String(document, UTF_8)).lookingAt(), document, type);
    }

    /** Writes indented JSON, whole or not at all. */
    public static void replace(Path file, Object value) throws IOException {
        DraftFile.write(file, text(value));
    }

    /** Likewise, but in place. It is for a draft that the caller publishes, or a file that replaces nothing. */
    public static void write(Path file, Object value) throws IOException {
        Files.writeString(file, text(value));
    }

    private static String text(Object value) throws IOException {
        return Json.STRICT.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
    }

    /** A sound document is never cleaned, since its texts may hold such characters on purpose. */
    private static <T> T readAsTyped(boolean json, byte[] document, Class<T> type) {
        try {
            return Json.read(TYPED_JSON, json ? document : Yaml.toJson(document), type);
        } catch (InvalidInputException fault) {
            byte[] cleaned = Pasted.cleaned(document);
            if (cleaned == null) {
                throw fault;
            }
            return Json.read(TYPED_JSON, json ? cleaned : Yaml.toJson(cleaned), type);
        }
    }
}
