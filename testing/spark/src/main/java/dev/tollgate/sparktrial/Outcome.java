package dev.tollgate.sparktrial;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * What one side of the comparison got.
 *
 * @param text what was run
 * @param rows sorted, unless the statement orders them
 * @param condition the class of Spark's error, or empty if there was none
 * @param refusal what Tollgate's extension said, or empty
 * @param hosts where its tasks ran
 */
record Outcome(
        String label,
        String text,
        boolean isQuery,
        String schema,
        List<String> rows,
        String condition,
        String error,
        String refusal,
        Set<String> hosts,
        long shuffledBytes) {
    /** From the strictest way to compare two outcomes to the loosest. */
    static final List<Function<Outcome, Object>> VIEWS = List.of(
            one -> List.of(one.condition, one.schema, one.rows),
            one -> List.of(one.condition, one.schema, one.rows.stream().sorted().toList()),
            one -> List.of(one.condition, one.schema, one.rows.size()),
            one -> List.of(one.condition, one.schema),
            Outcome::failed);

    /** On a healthy, idle cluster these are faults. */
    private static final Pattern BREAKDOWN = Pattern.compile(
            "cannot be reached|lost its lease|Tollgate answered|cannot take the query|did not run|is down|No executor"
                    + "|interrupted|no_capacity|congested|unreachable");

    static Outcome hung(String label, String text) {
        return new Outcome(label, text, false, "", List.of(), "NO_ANSWER", "no answer", "", Set.of(), 0);
    }

    boolean failed() {
        return !condition.isEmpty();
    }

    boolean isClearRefusal() {
        return !refusal.isEmpty() && !BREAKDOWN.matcher(refusal).find();
    }

    boolean isSameAs(Outcome other) {
        return VIEWS.get(0).apply(this).equals(VIEWS.get(0).apply(other));
    }

    /** With the first few rows that the other lacks. */
    String against(Outcome other) {
        return failed()
                ? error
                : schema + ", " + rows.size() + " rows, with "
                        + rows.stream()
                                .filter(row -> !other.rows.contains(row))
                                .limit(3)
                                .toList();
    }
}
