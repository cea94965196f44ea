package dev.tollgate.model;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/activity}: the last day. Each array has one figure for each slot, the first of which begins
 * at {@code from}.
 *
 * @param recordedSince nothing earlier is known: the cluster is new, or ran a release that kept no such record
 * @param incidents the latest first
 * @param missingCells those that did not answer, whose queries and incidents are left out
 */
public record ActivityView(
        Instant from,
        long slotS,
        Instant recordedSince,
        long[] admitted,
        long[] refused,
        List<TenantUse> tenants,
        List<Incident> incidents,
        List<String> missingCells) {
    public static final long SLOT_MS = 300_000;

    /** A whole day, and the slot that is under way. */
    public static final int SLOTS = 289;

    /** If the topology lists more, a view of all tenants has only the busiest, and no figures by slot for them. */
    public static final int MOST_TENANTS_IN_FULL = 1000;

    /** Stands for the tenants that a cell had no room to count apart. */
    public static final String OTHER_TENANTS = "(others)";

    /**
     * What one tenant holds now, and its day.
     *
     * @param refused by reason
     * @param usd the planned transfer bill of its admissions
     */
    public record TenantUse(
            String tenant,
            long running,
            long millicores,
            long kbps,
            long admitted,
            Map<String, Long> refused,
            double usd,
            long[] meanMillicores,
            long[] meanKbps,
            @Nullable TenantLimit limit) {
        public TenantUse withoutSlots() {
            return new TenantUse(
                    tenant, running, millicores, kbps, admitted, refused, usd, new long[0], new long[0], limit);
        }
    }

    /**
     * A {@link Problem}, and when it was.
     *
     * @param message the latest, since stranded room shrinks
     * @param beganAs the first message, if that was another
     * @param end null while it lasts
     * @param seenBy the cells whose leaders recorded it
     */
    public record Incident(
            String kind,
            String subject,
            String message,
            @Nullable String beganAs,
            Instant start,
            @Nullable Instant end,
            List<String> seenBy) {
        public Incident saying(String latest) {
            String first = beganAs == null ? message : beganAs;
            return new Incident(kind, subject, latest, first.equals(latest) ? null : first, start, end, seenBy);
        }

        public Incident endingAt(@Nullable Instant time, List<String> cells) {
            return new Incident(kind, subject, message, beganAs, start, time, cells);
        }
    }
}
