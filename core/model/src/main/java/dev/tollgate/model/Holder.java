package dev.tollgate.model;

import java.util.HashMap;
import java.util.Map;

/**
 * The label by which a submitter says that it will run the query itself. Two holders' queries differ, so only the first
 * is told that it may run, while its own retries still are.
 */
public final class Holder {
    public static final String LABEL = "tollgate.holder";

    /** What the holders of a query with no label call themselves. Nobody can resume a query under a name with a space. */
    public static final String NO_NAME = "no name";

    /** A caller ends a query under this name to say that the holder, with or without a label, may still be running. */
    public static final String ANOTHER = "not the holder";

    private Holder() {}

    public static String of(Query query) {
        return query.labels().getOrDefault(LABEL, NO_NAME);
    }

    public static boolean isNamed(Query query) {
        return query.labels().containsKey(LABEL);
    }

    public static Query named(Query query, String holder) {
        if (query.labels().size() == Query.MAX_LABELS && !isNamed(query)) {
            throw new InvalidInputException(
                    "labels", "leaves no place for " + LABEL + ". Give at most " + (Query.MAX_LABELS - 1) + ".");
        }
        Map<String, String> labels = new HashMap<>(query.labels());
        labels.put(LABEL, holder);
        return query.withLabels(labels);
    }

    public static Query unnamed(Query query) {
        if (!isNamed(query)) {
            return query;
        }
        Map<String, String> labels = new HashMap<>(query.labels());
        labels.remove(LABEL);
        return query.withLabels(labels);
    }
}
