package dev.tollgate.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The result of an audit.
 *
 * @param examples the first violations of each promise
 * @param gaps what could not be read, and so was not checked
 */
public record AuditReport(
        long violations, Map<Promise, Long> byPromise, List<Violation> examples, List<String> gaps, Checked checked) {
    public record Violation(Promise promise, String what) {}

    /**
     * How much evidence there was.
     *
     * @param stillHeld admissions that the history has not released yet
     * @param endedByOthers admissions of the recorded clients that someone else completed or cancelled
     * @param lostInRestores decisions that a client got, and that their cell had not archived when it was lost
     */
    public record Checked(
            long exchanges,
            long events,
            long decisions,
            long admissions,
            long expired,
            long stillHeld,
            long endedByOthers,
            long lostInRestores,
            int outages) {}

    public boolean passed() {
        return violations == 0 && gaps.isEmpty();
    }

    /** For people. The lines may quote what a server sent. */
    public List<String> lines() {
        List<String> lines = new ArrayList<>();
        lines.add("Audit of %,d requests and %,d events (%,d decisions, %,d leases expired, %,d still held):"
                .formatted(checked.exchanges, checked.events, checked.decisions, checked.expired, checked.stillHeld));
        byPromise.forEach((promise, count) -> {
            lines.add("  %d. %-42s %s".formatted(promise.number(), promise.statement(), verdict(promise, count)));
            examples.stream()
                    .filter(example -> example.promise == promise)
                    .forEach(example -> lines.add("       " + example.what));
        });
        if (checked.endedByOthers > 0) {
            lines.add(
                    "  %,d leases were ended by a client that is not in the record.".formatted(checked.endedByOthers));
        }
        if (checked.lostInRestores > 0) {
            lines.add("  %,d decisions had not been archived, and were lost in a restore."
                    .formatted(checked.lostInRestores));
        }
        gaps.forEach(gap -> lines.add("  INCOMPLETE: " + gap));
        return lines;
    }

    private String verdict(Promise promise, long count) {
        if (count > 0) {
            return "BROKEN (%,d)".formatted(count);
        }
        return promise == Promise.REACHABILITY && checked.outages == 0 ? "not tested: no outage was listed" : "kept";
    }
}
