package dev.tollgate.sparktrial;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.regex.Pattern;

/** One of statements.sql. */
record Statement(String name, String text, boolean inShortForm) {
    static List<Statement> all() throws IOException {
        try (InputStream file = Statement.class.getResourceAsStream("/statements.sql")) {
            return Pattern.compile("\n\n-- (\\* )?(.*)\n([^;]*);")
                    .matcher(new String(file.readAllBytes(), StandardCharsets.UTF_8))
                    .results()
                    .map(found -> new Statement(found.group(2), found.group(3), found.group(1) != null))
                    .toList();
        }
    }

    String sql(int day) {
        return text.replace("?", Integer.toString(day));
    }
}
