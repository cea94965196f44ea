package dev.tollgate.analysis.advice;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.Set;
import java.util.regex.Pattern;

/** Which table an input reads. Most inputs bear its name, but Spark's add their position, as in {@code orders#2}. */
public final class TableNames {
    private static final Pattern POSITION = Pattern.compile("#\\d+$");

    /** Spark's inputs for rows that the statement itself has made have a space in their name, or else are these. */
    private static final Set<String> SPARK_STEPS = Set.of("broadcast", "gathering", "output");

    private TableNames() {}

    /** As a catalog would name it. Empty if the input reads no named table. */
    public static String of(Query query, Input input) {
        if (!"spark".equals(query.labels().get("engine"))) {
            return input.name();
        }
        String folder = POSITION.matcher(input.name()).replaceFirst("");
        return folder.contains(" ") || SPARK_STEPS.contains(folder) ? "" : folder;
    }
}
