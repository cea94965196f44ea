package dev.tollgate.trino;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** Finds where valid SQL names what it reads: tables, WITH queries and table functions. */
final class Relations {
    private static final Set<String> BEGIN_A_QUERY = Set.of("select", "values", "with");
    /** Those of the clauses after FROM that may have commas. */
    private static final Set<String> AFTER_FROM = Set.of("where", "group", "order", "window", "when");

    /** What the words within one pair of brackets have come to. */
    private enum Clause {
        SELECT,
        FROM,
        OTHER
    }

    private Relations() {}

    /** The index of each name's first token. The tokens are in lower case, and have no comments. */
    static List<Integer> positionsIn(List<String> tokens) {
        List<Integer> positions = new ArrayList<>();
        Deque<Clause> outer = new ArrayDeque<>();
        Clause clause = Clause.OTHER;
        boolean expected = false;
        for (int i = 0; i < tokens.size(); i++) {
            String token = tokens.get(i);
            boolean next = false;
            if (token.equals("(") || token.equals("[") || token.equals("case")) {
                outer.push(clause);
                clause = Clause.OTHER;
                next = expected && !tokens.get(i - 1).equals("using");
            } else if (token.equals(")") || token.equals("]") || token.equals("end")) {
                clause = outer.isEmpty() ? Clause.OTHER : outer.pop();
            } else if (token.equals("from")
                    && clause == Clause.SELECT
                    && !tokens.get(i - 1).equals("distinct")) {
                clause = Clause.FROM;
                next = true;
            } else if (token.equals("join") || token.equals("table") || token.equals("using")) {
                next = !beginsTarget(tokens, i);
            } else if (token.equals(",")) {
                next = clause == Clause.FROM;
            } else if (expected && !BEGIN_A_QUERY.contains(token)) {
                positions.add(i);
            } else if (token.equals("select")) {
                clause = Clause.SELECT;
            } else if (token.equals("values") || (clause == Clause.FROM && AFTER_FROM.contains(token))) {
                clause = Clause.OTHER;
            }
            expected = next;
        }
        return positions;
    }

    private static boolean beginsTarget(List<String> tokens, int position) {
        return position > 0 && tokens.get(position - 1).matches("create|replace");
    }
}
