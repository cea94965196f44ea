package dev.tollgate.admission;

import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Bounds the memory of undecided queries, which their number does not: one may be a thousand times another's size. */
final class Bulk {
    /** Only what a query takes beyond this counts, so that bulky ones shut no ordinary one out. */
    private static final long ORDINARY_BYTES = 2 << 10;

    private static final long MAX_BYTES = 128 << 20;
    /** Queries that wait may stay for a day, so they leave room for those that do not. */
    private static final long MAX_BYTES_TO_WAIT = MAX_BYTES / 2;

    private static final long OBJECT_BYTES = 48;

    private long held;

    /** False if there is no room for it. */
    boolean tryAdd(Query query) {
        long excess = excess(query);
        boolean fits = excess == 0 || held + excess <= (query.maxWaitS() > 0 ? MAX_BYTES_TO_WAIT : MAX_BYTES);
        held += fits ? excess : 0;
        return fits;
    }

    void remove(Query query) {
        if (held > 0) {
            held -= excess(query);
        }
    }

    private static long excess(Query query) {
        long bytes = bytes(query.tenant()) + bytes(query.computeSites());
        for (Map.Entry<String, String> label : query.labels().entrySet()) {
            bytes += OBJECT_BYTES + bytes(label.getKey()) + bytes(label.getValue());
        }
        for (Input input : query.inputs()) {
            bytes += OBJECT_BYTES + bytes(input.name()) + bytes(input.group());
            bytes += bytes(input.sites()) + bytes(input.allowedSites());
        }
        return Math.max(0, bytes - ORDINARY_BYTES);
    }

    private static long bytes(@Nullable List<String> names) {
        long bytes = 0;
        for (int i = 0; names != null && i < names.size(); i++) {
            bytes += bytes(names.get(i));
        }
        return bytes;
    }

    private static long bytes(@Nullable String text) {
        return text == null || text.isEmpty() ? 0 : OBJECT_BYTES + (long) Character.BYTES * text.length();
    }
}
