package dev.tollgate.analysis.report;

import static java.util.Objects.requireNonNull;

import dev.tollgate.analysis.bound.Bound;
import dev.tollgate.formats.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * The page's data. The first run is the one under study.
 *
 * @param title such as the trace's name
 */
public record Report(String title, Periods periods, List<Recording.Run> runs, Bound bound) {
    /** The data goes in last and without any {@code <}, and the scripts make only text of it. */
    public String html() throws IOException {
        return resource("page.html")
                .replace("/*STYLE*/", resource("page.css"))
                .replace("/*SCRIPT*/", resource("drawing.js") + resource("page.js"))
                .replace("/*DATA*/", Json.text(this).replace("<", "\\u003c"));
    }

    private static String resource(String name) throws IOException {
        try (InputStream bytes = requireNonNull(Report.class.getResourceAsStream(name))) {
            return new String(bytes.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
