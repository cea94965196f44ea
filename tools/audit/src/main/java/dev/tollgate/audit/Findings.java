package dev.tollgate.audit;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts violations, and keeps the first few of each promise. */
final class Findings {
    private static final int EXAMPLES_PER_PROMISE = 20;

    private final Map<Promise, Long> counts = new EnumMap<>(Promise.class);
    private final List<AuditReport.Violation> examples = new ArrayList<>();

    Findings() {
        for (Promise promise : Promise.values()) {
            counts.put(promise, 0L);
        }
    }

    void add(Promise promise, String what) {
        if (counts.merge(promise, 1L, Long::sum) <= EXAMPLES_PER_PROMISE) {
            examples.add(new AuditReport.Violation(promise, what));
        }
    }

    AuditReport report(AuditReport.Checked checked, List<String> gaps) {
        long total = counts.values().stream().mapToLong(Long::longValue).sum();
        return new AuditReport(total, counts, examples, gaps, checked);
    }
}
