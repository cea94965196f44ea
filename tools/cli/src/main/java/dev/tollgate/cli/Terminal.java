package dev.tollgate.cli;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import dev.tollgate.formats.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prints text that users and servers have had a hand in, so that none of it acts as a control code. */
final class Terminal {
    /** Control characters, invisible ones such as those that reverse text, and line breaks. */
    private static final Pattern UNSAFE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private final PrintWriter out;

    Terminal(PrintWriter out) {
        this.out = out;
    }

    static String safe(String text) {
        return UNSAFE.matcher(text)
                .replaceAll(unsafe -> Matcher.quoteReplacement(
                        "\\u%04x".formatted(unsafe.group().codePointAt(0))));
    }

    void line(String text) {
        out.println(safe(text));
        out.flush();
    }

    void lines(List<String> lines) {
        lines.forEach(this::line);
    }

    /** One line of ASCII. */
    void json(Object value) throws IOException {
        line(Json.STRICT.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII).writeValueAsString(value));
    }
}
