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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tables that the gateway leaves out of its list: the target of UPDATE and of ALTER TABLE EXECUTE, what a grant
 * or CREATE TABLE LIKE names, and a table that shares its name with a WITH query. The
 * gateway has parsed the SQL, so a pass over its words is enough.
 */
final class OmittedTables {
    /** As Trino's lexer has them. A keyword can follow a number such as {@code 1.0} with no space between. */
    static final Pattern TOKEN = Pattern.compile(
            "--[^\\r\\n]*+|/\\*.*?\\*/|'[^']*+'|\\$\\$.*?\\$\\$|(?:\"[^\"]*+\")++"
                    + "|(?:\\d[\\d_]*+\\.(?:\\d[\\d_]*+)?|\\.\\d[\\d_]*+)(?:e[+-]?\\d++)?|\\d++e[+-]\\d++|\\w++|\\S",
            Pattern.DOTALL);

    private static final Set<String> BEFORE_TABLE = Set.of("from", "join", "table", "using");
    private static final Set<String> BEFORE_TABLE_OR_COLUMN = Set.of(",", "(");

    private static final Set<String> BUILT_INS = Set.of("sequence", "exclude_columns");
    private static final Set<String> GRANTS = Set.of("Grant", "Deny", "Revoke", "ShowGrants");
    private static final Set<String> MADE = Set.of("table", "view");
    private static final Set<String> BEFORE_MADE = Set.of("create", "replace", "materialized");

    private static final Pattern SCHEMA_AND_TABLE = Pattern.compile("\\( '([\\w-]+)' , '([\\w-]+)' [,)]");
    private static final Pattern NAMED_SCHEMA = Pattern.compile("[(,] \"?schema_name\"? = > '([\\w-]+)' [,)]");
    private static final Pattern NAMED_TABLE = Pattern.compile("[(,] \"?table_name\"? = > '([\\w-]+)' [,)]");

    private record Scope(int from, int to) {}

    /** Named where only a table can stand. */
    final Set<String> certain = new HashSet<>();

    /** Named where a column could stand too. */
    final Set<String> possible = new HashSet<>();

    /** Named in a grant, or renamed. */
    final Set<String> schemas = new HashSet<>();

    private final Set<String> withNames = new HashSet<>();
    private final Statement statement;
    private final List<String> tokens;

    /** For an opening bracket, its closing one. */
    private final int[] closers;

    /** For each token, the innermost bracket that is open there. */
    private final int[] openers;

    /** For each token, the last FROM or SELECT before it that is not in closed brackets. Empty until it is needed. */
    private int[] keywordsBefore = {};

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
        findGranted();
        findLiked();
        findShadowed();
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

    /** Whether it is EXPLAIN, with any options, of EXECUTE. */
    boolean explainsAnExecute() {
        return statement.type().startsWith("Explain") && at(explained()).equals("execute");
    }

    /** The name after DESCRIBE INPUT or DESCRIBE OUTPUT. Null for any other statement. */
    @Nullable
    String describedStatement() {
        return statement.type().matches("Describe(In|Out)put") && !at(2).equals("(") ? name(2) : null;
    }

    /**
     * What a CALL works on: the table that its arguments name, as they do for the connectors' procedures that check
     * their table, and otherwise the procedure's whole catalog, as a prefix. Null for any other statement.
     */
    @Nullable
    String called() {
        int start = explained();
        if (!at(start).equals("call")) {
            return null;
        }
        List<String> procedure = parts(start + 1);
        boolean checksItsTable = !procedure.contains("rollback_to_snapshot");
        return inSession(procedure).get(0) + "."
                + (checksItsTable ? tableInArguments(start + 2 * procedure.size()) : "*");
    }

    /** {@code schema.table}, if the arguments that open there name or begin with those, and otherwise {@code *}. */
    private String tableInArguments(int bracket) {
        String arguments = String.join(" ", tokens.subList(Math.min(tokens.size(), bracket), tokens.size()));
        Matcher both = SCHEMA_AND_TABLE.matcher(arguments);
        if (both.lookingAt()) {
            return both.group(1) + "." + both.group(2);
        }
        Matcher schema = NAMED_SCHEMA.matcher(arguments);
        Matcher table = NAMED_TABLE.matcher(arguments);
        return schema.find() && table.find() ? schema.group(1) + "." + table.group(1) : "*";
    }

    /** The tables and functions that it reads, if it calls a built-in table function by its short name. Otherwise null. */
    @Nullable
    Set<String> besideBuiltIns() {
        Set<String> names = new HashSet<>();
        boolean callsOne = false;
        for (int position : Relations.positionsIn(tokens)) {
            List<String> parts = parts(position);
            if (parts.size() == 1 && after(position).equals("(")) {
                callsOne |= BUILT_INS.contains(parts.get(0));
            } else if (parts.size() > 1 || !withNames.contains(parts.get(0))) {
                names.add(qualified(parts));
            }
        }
        return callsOne ? names : null;
    }

    /** Every name that stands where a table could. It is for SQL that the gateway has not parsed. */
    Set<String> anyNames() {
        Set<String> names = new HashSet<>(certain);
        for (int i = 1; i < tokens.size(); i++) {
            String before = at(i - 1);
            if (BEFORE_TABLE.contains(before)
                    || BEFORE_TABLE_OR_COLUMN.contains(before)
                    || before.matches("into|update")) {
                List<String> parts = parts(i);
                if (parts.size() == 3 || BEFORE_TABLE.contains(before) || before.equals("update") || isInFrom(i)) {
                    names.add(qualified(parts));
                }
            }
        }
        return names;
    }

    /** Whether a FROM comes before it with no SELECT between, in its own brackets or those around them. */
    private boolean isInFrom(int position) {
        int[] keywords = keywordsBefore();
        return keywords[position] >= 0 && at(keywords[position]).equals("from");
    }

    private int[] keywordsBefore() {
        if (keywordsBefore.length == 0) {
            keywordsBefore = new int[tokens.size()];
            keywordsBefore[0] = -1;
            for (int i = 1; i < tokens.size(); i++) {
                int previous = at(i - 1).equals(")") && openers[i - 1] < i ? openers[i - 1] : i - 1;
                keywordsBefore[i] = at(previous).equals("from") || at(previous).equals("select")
                        ? previous
                        : keywordsBefore[previous];
            }
        }
        return keywordsBefore;
    }

    /** Where the statement proper begins, after any EXPLAIN and its options. */
    private int explained() {
        int start = 0;
        while (at(start).equals("explain")) {
            start++;
            if (at(start).equals("(")
                    && (at(start + 1).equals("type") || at(start + 1).equals("format"))) {
                start = closers[start] + 1;
            }
            while (at(start).equals("analyze") || at(start).equals("verbose")) {
                start++;
            }
        }
        return start;
    }

    /** Only a statement's first words say what it writes to. The same words later on are names. */
    private void findTargets() {
        int start = explained();
        switch (at(start)) {
            case "update" -> writes(start + 1);
            case "insert", "merge", "delete" -> writes(start + 2);
            case "create", "refresh" -> findMade(start + 1);
            case "alter" -> {
                findRenamed(at(start + 1).equals("materialized") ? start + 2 : start + 1);
                findExecuted(start + 1);
            }
            default -> {}
        }
    }

    private void findMade(int first) {
        int kind = first;
        while (at(kind).equals("or") || BEFORE_MADE.contains(at(kind))) {
            kind++;
        }
        if (MADE.contains(at(kind))) {
            writes(at(kind + 1).equals("if") && at(kind + 2).equals("not") ? kind + 4 : kind + 1);
        }
    }

    private void findExecuted(int kind) {
        if (at(kind).equals("table") && after(kind + 1).equals("execute")) {
            writes(kind + 1);
        }
    }

    private void writes(int position) {
        certain.add(qualified(parts(position)));
    }

    /** Trino reads a new name that is not qualified as one beside the old, but a view's as one in the session's schema. */
    private void findRenamed(int kind) {
        int old = at(kind + 1).equals("if") && at(kind + 2).equals("exists") ? kind + 3 : kind + 1;
        int rename = old + 2 * parts(old).size() - 1;
        if (!at(rename).equals("rename") || !at(rename + 1).equals("to")) {
            return;
        }
        boolean schema = at(kind).equals("schema");
        List<String> from = schema ? schema(parts(old)) : inSession(parts(old));
        List<String> to = at(kind).equals("view") ? inSession(parts(rename + 2)) : parts(rename + 2);
        List<String> all = new ArrayList<>(from.subList(0, Math.max(0, from.size() - to.size())));
        all.addAll(to);
        (schema ? schemas : certain).addAll(List.of(String.join(".", from), String.join(".", all)));
    }

    private void findGranted() {
        int on = GRANTS.contains(statement.type()) ? tokens.indexOf("on") : -1;
        if (on < 0) {
            return;
        }
        boolean hasKind = !at(on + 2).isEmpty() && !Set.of(".", "to", "from").contains(at(on + 2));
        if (hasKind && at(on + 1).equals("schema")) {
            schemas.add(String.join(".", schema(parts(on + 2))));
        } else if (!hasKind || at(on + 1).equals("table")) {
            certain.add(qualified(parts(hasKind ? on + 2 : on + 1)));
        }
    }

    /** An expression never begins with LIKE, so after a bracket or a comma it is a table's element. */
    private void findLiked() {
        for (int i = 2; i < tokens.size(); i++) {
            if (at(i - 1).equals("like") && BEFORE_TABLE_OR_COLUMN.contains(at(i - 2))) {
                certain.add(qualified(parts(i)));
            }
        }
    }

    private List<String> parts(int position) {
        List<String> parts = new ArrayList<>(List.of(name(position)));
        for (int dot = position + 1; at(dot).equals("."); dot += 2) {
            parts.add(name(dot + 1));
        }
        return parts;
    }

    /** The token after the name that begins there. */
    private String after(int position) {
        return at(position + 2 * parts(position).size() - 1);
    }

    private List<String> schema(List<String> parts) {
        return parts.size() == 1 ? List.of(statement.catalog().toLowerCase(Locale.ROOT), parts.get(0)) : parts;
    }

    /** A WITH query's name is visible from the end of its definition to the end of the brackets around that. */
    private void findShadowed() {
        Map<String, List<Scope>> scopes = new HashMap<>();
        Set<Integer> definitions = new HashSet<>();
        Set<Integer> definitionEnds = new HashSet<>();
        Set<Integer> recursive = new HashSet<>();
        for (int i = 0; i < tokens.size(); i++) {
            int as = at(i + 1).equals("(") ? closers[i + 1] + 1 : i + 1;
            // Windows and row patterns are also defined as name AS (...), after a comma.
            boolean first = at(i - 1).equals("with")
                    || (at(i - 1).equals("recursive") && at(i - 2).equals("with"));
            boolean inWith = first || (at(i - 1).equals(",") && definitionEnds.contains(i - 2));
            if (inWith && at(as).equals("as") && at(as + 1).equals("(")) {
                definitionEnds.add(closers[as + 1]);
                if (at(i - 1).equals("recursive")) {
                    recursive.add(openers[i]);
                }
                int from = recursive.contains(openers[i]) ? i : closers[as + 1];
                scopes.computeIfAbsent(name(i), name -> new ArrayList<>()).add(new Scope(from, closers[openers[i]]));
                definitions.add(i);
            }
        }
        withNames.addAll(scopes.keySet());
        if (statement.catalog().isEmpty() || statement.schema().isEmpty()) {
            return;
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
        return String.join(".", inSession(parts));
    }

    private List<String> inSession(List<String> parts) {
        List<String> session = List.of(
                statement.catalog().toLowerCase(Locale.ROOT), statement.schema().toLowerCase(Locale.ROOT));
        List<String> all = new ArrayList<>(session.subList(0, Math.max(0, 3 - parts.size())));
        all.addAll(parts);
        return all;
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
