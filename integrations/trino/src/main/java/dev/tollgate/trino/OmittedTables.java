package dev.tollgate.trino;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables that the gateway leaves out of its list: the target of UPDATE and of ALTER TABLE EXECUTE, and a table
 * that shares its name with a WITH query. The gateway has parsed the SQL, so a pass over its words is enough.
 */
final class OmittedTables {
    static final Pattern TOKEN =
            Pattern.compile("--[^\\r\\n]*+|/\\*.*?\\*/|'[^']*+'|(?:\"[^\"]*+\")++|\\w++|\\S", Pattern.DOTALL);
    private static final Set<String> BEFORE_TABLE = Set.of("from", "join", "table", "using");
    private static final Set<String> BEFORE_DEFINITION = Set.of("with", "recursive", ",");
    private static final Set<String> BEFORE_TABLE_OR_COLUMN = Set.of(",", "(");

    private record Scope(int from, int to) {}

    /** Named where only a table can stand. */
    final Set<String> certain = new HashSet<>();

    /** Named where a column could stand too. */
    final Set<String> possible = new HashSet<>();

    private final Statement statement;
    private final List<String> tokens;

    /** For an opening bracket, its closing one. */
    private final int[] closers;

    /** For each token, the innermost bracket that is open there. */
    private final int[] openers;

    OmittedTables(Statement statement) {
        this.statement = statement;
        tokens = TOKEN.matcher(statement.sql().toLowerCase(Locale.ROOT))
                .results()
                .map(MatchResult::group)
                .filter(token -> !token.startsWith("--") && !token.startsWith("/*"))
                .toList();
        closers = new int[tokens.size() + 1];
        openers = new int[tokens.size()];
        matchBrackets();
        findTargets();
        if (!statement.catalog().isEmpty() && !statement.schema().isEmpty()) {
            findShadowed();
        }
    }

    private void matchBrackets() {
        int outside = tokens.size();
        Arrays.fill(closers, outside);
        Deque<Integer> open = new ArrayDeque<>();
        for (int i = 0; i < tokens.size(); i++) {
            openers[i] = open.isEmpty() ? outside : open.element();
            if (at(i).equals("(")) {
                open.push(i);
            } else if (at(i).equals(")") && !open.isEmpty()) {
                closers[open.pop()] = i;
            }
        }
    }

    private void findTargets() {
        for (int i = 1; i < tokens.size(); i++) {
            String verb = at(i - 1);
            if (verb.equals("update") || verb.equals("table")) {
                List<String> parts = new ArrayList<>(List.of(name(i)));
                int end = i + 1;
                for (; at(end).equals("."); end += 2) {
                    parts.add(name(end + 1));
                }
                boolean target = verb.equals("update")
                        ? at(end).equals("set") || at(end).equals("@")
                        : at(end).equals("execute") && at(i - 2).equals("alter");
                if (target) {
                    certain.add(qualified(parts));
                }
            }
        }
    }

    /** A WITH query's name is visible from the end of its definition to the end of the brackets around that. */
    private void findShadowed() {
        Map<String, List<Scope>> scopes = new HashMap<>();
        Set<Integer> definitions = new HashSet<>();
        Set<Integer> recursive = new HashSet<>();
        for (int i = 0; i < tokens.size(); i++) {
            int as = at(i + 1).equals("(") ? closers[i + 1] + 1 : i + 1;
            if (BEFORE_DEFINITION.contains(at(i - 1))
                    && at(as).equals("as")
                    && at(as + 1).equals("(")) {
                if (at(i - 1).equals("recursive")) {
                    recursive.add(openers[i]);
                }
                int from = recursive.contains(openers[i]) ? i : closers[as + 1];
                scopes.computeIfAbsent(name(i), name -> new ArrayList<>()).add(new Scope(from, closers[openers[i]]));
                definitions.add(i);
            }
        }
        for (int i = 0; i < tokens.size(); i++) {
            if (!definitions.contains(i) && !at(i + 1).equals(".") && isOutside(i, scopes.get(name(i)))) {
                if (BEFORE_TABLE.contains(at(i - 1))) {
                    certain.add(qualified(List.of(name(i))));
                } else if (BEFORE_TABLE_OR_COLUMN.contains(at(i - 1))) {
                    possible.add(qualified(List.of(name(i))));
                }
            }
        }
    }

    private static boolean isOutside(int position, @Nullable List<Scope> scopes) {
        return scopes != null && scopes.stream().noneMatch(scope -> scope.from() <= position && position <= scope.to());
    }

    private String qualified(List<String> parts) {
        List<String> session = List.of(statement.catalog(), statement.schema());
        List<String> all = new ArrayList<>(session.subList(0, Math.max(0, 3 - parts.size())));
        all.addAll(parts);
        return String.join(".", all);
    }

    private String name(int position) {
        String token = at(position);
        return token.length() > 1 && token.startsWith("\"")
                ? token.substring(1, token.length() - 1).replace("\"\"", "\"")
                : token;
    }

    private String at(int position) {
        return position >= 0 && position < tokens.size() ? tokens.get(position) : "";
    }
}
