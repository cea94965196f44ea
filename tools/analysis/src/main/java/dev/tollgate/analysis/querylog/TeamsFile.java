package dev.tollgate.analysis.querylog;

import dev.tollgate.analysis.querylog.Sheet.Column;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Require;
import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The team of each user, which becomes the tenant of their queries. */
public final class TeamsFile {
    public static final TeamsFile NONE = new TeamsFile();

    private static final String OTHERS = "*";
    private static final Column USER = Column.of("user", "user_name", "user_email", "users");
    private static final Column TEAM = Column.of("team", "tenant");

    record Listing(Map<String, List<String>> teams) {}

    private final Map<String, String> byUser = new HashMap<>();

    private TeamsFile() {}

    /** From {@code teams: {TEAM: [USER, ...]}}, or from CSV with a user and a team in each row. */
    public static TeamsFile read(Path file, Spelling spelling) throws IOException {
        TeamsFile all = new TeamsFile();
        if (!TextFiles.isSheet(file)) {
            Require.present("teams", Documents.read(file, Listing.class).teams())
                    .forEach((team, users) -> Require.entries("teams." + team, users, 0, Integer.MAX_VALUE)
                            .forEach(user -> all.add(user, team)));
            return all;
        }
        Sheet sheet = Sheet.open(file, spelling.encoding(), null, List.of(List.of(USER), List.of(TEAM)), List.of());
        sheet.forEachRow(row -> {
            try {
                sheet.checkWidth(row);
                all.add(sheet.required(row, USER), sheet.required(row, TEAM));
            } catch (InvalidInputException fault) {
                throw new InvalidInputException("", TraceImport.locate(file, row.line(), fault));
            }
        });
        return all;
    }

    boolean isEmpty() {
        return byUser.isEmpty();
    }

    @Nullable
    String of(String user) {
        return byUser.getOrDefault(normal(user), byUser.get(OTHERS));
    }

    private void add(String user, String team) {
        String earlier = byUser.put(normal(user), team);
        if (earlier != null && !earlier.equals(team)) {
            throw new InvalidInputException(
                    "", "The user '" + user + "' is in the teams '" + earlier + "' and '" + team + "'. Keep one.");
        }
    }

    /** Some systems store an accent apart from its letter. */
    private static String normal(String user) {
        return Normalizer.normalize(user.strip(), Normalizer.Form.NFC).toLowerCase(Locale.ROOT);
    }
}
