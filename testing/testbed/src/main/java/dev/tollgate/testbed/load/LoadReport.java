package dev.tollgate.testbed.load;

import dev.tollgate.audit.AuditReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What came of a load.
 *
 * @param failed queries that got no decision
 * @param errors calls that failed, counted by their message
 * @param decisionsPerS from the start to the last decision
 * @param senderLagMs the most by which the load itself was late in sending a query. The waits include it.
 * @param waitMs from when a query was due
 * @param waitFromSendMs from when it was handed to the client
 * @param lateMs from the first of those to the second, which is the load's own delay
 * @param kinds by name: plain, deadline, preemptible and replacement
 * @param messages a sample for each reason of a refusal, and for "busy", "error", "lost" and "stopped"
 * @param unreachable a sample of the refusals for that reason
 */
public record LoadReport(
        long sent,
        long admitted,
        long rejected,
        long failed,
        long violations,
        Waits waitMs,
        Waits waitFromSendMs,
        Waits lateMs,
        Map<String, Long> reasons,
        Map<String, Kind> kinds,
        Map<String, List<Message>> messages,
        double valueSent,
        double valueAdmitted,
        double usd,
        double decisionsPerS,
        double senderLagMs,
        long leasesLost,
        Map<String, Long> errors,
        String idTag,
        long idsTagged,
        @Nullable Long bytesMoved,
        @Nullable Double onTimePercent,
        @Nullable ExecutionReport execution,
        @Nullable DeadlineReport deadlines,
        Timed timed,
        List<Second> seconds,
        List<Unreachable> unreachable,
        AuditReport audit) {

    /**
     * The part of the load that follows the warm-up.
     *
     * @param decisionsPerS those that came before the sending ended
     * @param skipped queries that were not sent because the window was full
     * @param busy submits that got 429 and were not retried
     */
    public record Timed(long decisions, long admitted, double decisionsPerS, long skipped, long busy, Waits busyMs) {}

    /** The decisions that came in one second, and the reservations that were live at its end. */
    public record Second(long decisions, double p50Ms, double p99Ms, int live) {}

    /** Refusals that came in one second of the load, whose messages differ only in their numbers, with the first. */
    public record Unreachable(long second, long count, double longestWaitMs, String message) {}

    /**
     * What the queries of one kind got. Only the waits leave out the warm-up.
     *
     * @param onSpare those admitted with a floor under 1, whose holders ask for their speeds
     * @param endings finished, refused, gave_up, failed, replaced, or stopped by the load's end
     */
    public record Kind(
            long sent,
            long admitted,
            long onSpare,
            Map<String, Long> reasons,
            Map<String, Long> endings,
            Waits waitMs) {}

    /** The first of several messages that differ only in their names and figures, and the seconds of the load that had them. */
    public record Message(long count, long firstSecond, long lastSecond, String text) {}

    /** A wait lasts until the decision came, or the client gave up. */
    public record Waits(double p50, double p90, double p99, double p999, double max) {}

    public boolean passed() {
        return audit.passed() && errors.isEmpty() && (execution == null || execution.passed());
    }

    /** For people. The lines may quote what a server sent. */
    public List<String> lines() {
        List<String> lines = new ArrayList<>();
        if (!passed()) {
            lines.add("FAILED: " + worstFault());
        }
        lines.add("Sent %,d queries: %,d admitted, %,d rejected%s%s."
                .formatted(
                        sent,
                        admitted,
                        rejected,
                        reasons.isEmpty() ? "" : " " + reasons,
                        failed == 0 ? "" : ", %,d WITHOUT A DECISION".formatted(failed)));
        lines.add("Waits: p50 %.1f ms, p99 %.1f ms, longest %.1f ms. %,.0f decisions a second."
                .formatted(waitMs.p50, waitMs.p99, waitMs.max, decisionsPerS));
        if (kinds.size() > 1) {
            kinds.forEach((name, kind) -> lines.add("  %s: %,d sent, %,d admitted, %,d of them on spare; %s"
                    .formatted(name, kind.sent, kind.admitted, kind.onSpare, kind.endings)));
        }
        lines.add("Planned transfer bill: $%,.2f. Leases lost: %,d.".formatted(usd, leasesLost));
        if (idsTagged > 0) {
            lines.add("%,d IDs got the tag %s, to make them new.".formatted(idsTagged, idTag));
        }
        if (execution != null) {
            lines.addAll(execution.lines());
        }
        if (deadlines != null) {
            lines.addAll(deadlines.lines());
        }
        errors.forEach((message, count) -> lines.add("%,d calls failed: %s".formatted(count, message)));
        lines.addAll(audit.lines());
        return lines;
    }

    private String worstFault() {
        return Stream.of(
                        audit.examples().stream()
                                .map(example -> "promise %d is broken: %s"
                                        .formatted(example.promise().number(), example.what())),
                        audit.gaps().stream().map(gap -> "the audit is incomplete: " + gap),
                        errors.entrySet().stream()
                                .map(error -> "%,d calls failed: %s".formatted(error.getValue(), error.getKey())))
                .flatMap(faults -> faults)
                .findFirst()
                .orElse("the work did not run as planned");
    }
}
