package dev.tollgate.analysis.querylog;

import dev.tollgate.model.InvalidInputException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Tells a file's form by its name. */
final class TextFiles {
    private static final int BUFFER = 1 << 16;

    private TextFiles() {}

    /** With no encoding, it is UTF-8 or UTF-16. So is a file that is plainly Unicode, since one option serves every file. */
    static BufferedReader open(Path file, @Nullable Charset encoding) throws IOException {
        InputStream raw = Files.newInputStream(file);
        PushbackInputStream bytes =
                new PushbackInputStream(name(file).endsWith(".gz") ? new GZIPInputStream(raw, BUFFER) : raw, BUFFER);
        return new BufferedReader(
                encoding == null || looksLikeUnicode(bytes)
                        ? new UnicodeReader(bytes)
                        : new InputStreamReader(bytes, encoding.newDecoder()),
                BUFFER);
    }

    /** It begins with a byte order mark, or has letters beyond ASCII near its start that are all sound UTF-8. */
    private static boolean looksLikeUnicode(PushbackInputStream bytes) throws IOException {
        byte[] start = bytes.readNBytes(BUFFER);
        bytes.unread(start);
        String mark = HexFormat.of().formatHex(start, 0, Math.min(2, start.length));
        CharBuffer text = CharBuffer.allocate(BUFFER);
        ByteBuffer rest = ByteBuffer.wrap(start);
        boolean sound =
                !StandardCharsets.UTF_8.newDecoder().decode(rest, text, false).isError();
        return mark.equals("fffe") || mark.equals("feff") || (sound && text.position() < rest.position());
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
