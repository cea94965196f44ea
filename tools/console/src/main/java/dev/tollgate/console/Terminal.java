package dev.tollgate.console;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import dev.tollgate.formats.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prints text that users and servers have had a hand in, so that none of it acts as a control code. */
public final class Terminal {
    /** Control characters, invisible ones such as those that reverse text, and line breaks. */
    private static final Pattern UNSAFE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private final PrintWriter out;

    public Terminal(PrintWriter out) {
        this.out = out;
    }

    public static String safe(String text) {
        return UNSAFE.matcher(text)
                .replaceAll(unsafe -> Matcher.quoteReplacement(
                        "\\u%04x".formatted(unsafe.group().codePointAt(0))));
    }

    public void line(String text) {
        out.println(safe(text));
        out.flush();
    }

    public void lines(List<String> lines) {
        lines.forEach(this::line);
    }

    /** One line of ASCII. */
    public void json(Object value) throws IOException {
        line(Json.STRICT.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII).writeValueAsString(value));
    }
}
