package dev.tollgate.analysis.querylog;

import dev.tollgate.model.InvalidInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Tells a file's form by its name. */
final class TextFiles {
    private static final int BUFFER = 1 << 16;

    private TextFiles() {}

    /** With no encoding, it is UTF-8 or UTF-16. */
    static BufferedReader open(Path file, @Nullable Charset encoding) throws IOException {
        InputStream raw = Files.newInputStream(file);
        InputStream bytes = name(file).endsWith(".gz") ? new GZIPInputStream(raw, BUFFER) : raw;
        return new BufferedReader(
                encoding == null ? new UnicodeReader(bytes) : new InputStreamReader(bytes, encoding.newDecoder()),
                BUFFER);
    }

    /** Refuses a workbook, which would otherwise be taken for broken JSON or YAML. */
    static boolean isSheet(Path file) {
        if (name(file).matches("(?s).*\\.(xlsx?|ods|numbers)")) {
            throw new InvalidInputException("", file + " is a workbook. Save its sheet as CSV.");
        }
        return name(file).matches("(?s).*\\.(csv|tsv|txt)(\\.gz)?");
    }

    private static String name(Path file) {
        return file.toString().toLowerCase(Locale.ROOT);
    }
}
