package dev.tollgate.trino;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;

/** The older versions of tables that a statement reads. Trino picks masks by the columns of the version that is read. */
final class Versions {
    private static final Set<String> KINDS = Set.of("version", "timestamp");
    private static final Set<String> TYPES = Set.of("timestamp", "date", "bigint", "varchar");

    /** After a literal, these make it part of a longer expression. */
    private static final Set<String> OPERATORS = Set.of("+", "-", "*", "/", "%", "|", "[", ".", ":", "at");

    /** With their case, since the name of a tag has one. */
    private final List<String> tokens;

    Versions(String sql) {
        tokens = OmittedTables.TOKEN
                .matcher(sql)
                .results()
                .map(MatchResult::group)
                .filter(token -> !token.startsWith("--") && !token.startsWith("/*"))
                .toList();
    }

    /** Each clause {@code FOR ... AS OF ...} after a name that may mean this table. */
    Set<String> clausesOf(String table) {
        Set<String> clauses = new LinkedHashSet<>();
        for (int i = 1; i < tokens.size(); i++) {
            if (at(i).equals("for")
                    && KINDS.contains(at(i + 1))
                    && at(i + 2).equals("as")
                    && at(i + 3).equals("of")
                    && ("." + table.toLowerCase(Locale.ROOT)).endsWith(nameEndingAt(i - 1))) {
                clauses.add("FOR " + tokens.get(i + 1) + " AS OF " + literalAt(i + 4));
            }
        }
        return clauses;
    }

    private String nameEndingAt(int last) {
        String name = "." + unquoted(at(last));
        for (int dot = last - 1; at(dot).equals("."); dot -= 2) {
            name = "." + unquoted(at(dot - 1)) + name;
        }
        return name;
    }

    private static String unquoted(String token) {
        return token.length() > 1 && token.startsWith("\"")
                ? token.substring(1, token.length() - 1).replace("\"\"", "\"")
                : token;
    }

    private String literalAt(int first) {
        int last = TYPES.contains(at(first)) || at(first).equals("-") ? first + 1 : first;
        if (!at(last).matches("(?s)'.*'|\\d+")
                || OPERATORS.contains(at(last + 1))
                || at(last + 1).startsWith("'")) {
            throw new RoutingRefusal("the router can check an older version's column masks only if a literal follows"
                    + " AS OF, such as 123, 'tag' or TIMESTAMP '2026-03-17 09:00:00 UTC'");
        }
        return String.join(" ", tokens.subList(first, last + 1));
    }

    private String at(int position) {
        return position >= 0 && position < tokens.size() ? tokens.get(position).toLowerCase(Locale.ROOT) : "";
    }
}
