package dev.tollgate.testbed.load;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import dev.tollgate.testbed.load.Deadlines.Ending;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** What each kind of query got. A query is of the first that applies: replacement, preemptible, deadline or plain. */
final class Kinds {
    private static final class Counts {
        final Map<String, Long> reasons = new TreeMap<>();
        final Map<Ending, Long> endings = new TreeMap<>();
        final Histogram waitsUs = new Histogram(3);
        long sent;
        long admitted;
        long onSpare;
    }

    private final Map<String, Counts> byKind = new TreeMap<>();

    void sent(Query query) {
        of(query).sent++;
    }

    void decided(Query query, Decision decision, long waitUs, boolean timed) {
        Counts counts = of(query);
        if (timed) {
            counts.waitsUs.recordValue(waitUs);
        }
        if (decision instanceof Decision.Admission admission) {
            counts.admitted++;
            counts.onSpare += admission.placement().floor() < 1 ? 1 : 0;
        } else if (decision instanceof Decision.Rejection rejection) {
            counts.reasons.merge(rejection.reason(), 1L, Long::sum);
        }
    }

    void ended(Query query, Ending how) {
        of(query).endings.merge(how, 1L, Long::sum);
    }

    Map<String, LoadReport.Kind> report() {
        Map<String, LoadReport.Kind> report = new TreeMap<>();
        byKind.forEach((name, counts) -> {
            Map<String, Long> endings = new TreeMap<>();
            counts.endings.forEach((how, count) -> endings.put(how.name().toLowerCase(Locale.ROOT), count));
            report.put(
                    name,
                    new LoadReport.Kind(
                            counts.sent,
                            counts.admitted,
                            counts.onSpare,
                            new TreeMap<>(counts.reasons),
                            endings,
                            LoadTally.waits(counts.waitsUs)));
        });
        return report;
    }

    private Counts of(Query query) {
        String kind;
        if (query.replaces() != null) {
            kind = "replacement";
        } else if (query.preemptible()) {
            kind = "preemptible";
        } else {
            kind = query.finishWithinS() != null ? "deadline" : "plain";
        }
        return byKind.computeIfAbsent(kind, any -> new Counts());
    }
}
