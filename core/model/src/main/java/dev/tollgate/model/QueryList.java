package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code GET /v1/queries}.
 *
 * @param next the cursor of the next page, or null if there is none. A page before the last may be short, or empty.
 * @param missingCells those that did not answer, whose queries are not listed
 */
public record QueryList(List<Row> queries, @Nullable String next, List<String> missingCells) {
    /** The reason of a waiting query whose client has stopped asking. No rejection has it. */
    public static final String NOT_ASKED = "not_asked";

    /** Which queries a list holds. */
    public enum State {
        @JsonProperty("running")
        RUNNING,
        @JsonProperty("waiting")
        WAITING,
        @JsonProperty("refused")
        REFUSED
    }

    /**
     * One query.
     *
     * @param time when it was admitted, began to wait, or was refused. Null if an earlier release admitted it.
     * @param sites where it works or, if it has no placement, where its data is
     * @param reason of its refusal or, while it waits, of the refusal that it would get now
     * @param blockedBy the resources that stood in its way
     * @param finishWithinS its deadline, if it has one. A tenant's default is known only once it is admitted.
     * @param floor null unless it was admitted with a deadline, or as preemptible
     */
    public record Row(
            String id,
            String tenant,
            @Nullable Instant time,
            double cores,
            List<String> sites,
            @Nullable Double usd,
            @Nullable String reason,
            List<String> blockedBy,
            @Nullable Double finishWithinS,
            @Nullable Double floor) {
        public static Row of(Query query, @Nullable Decision decision, @Nullable Instant time) {
            if (decision instanceof Decision.Admission admission) {
                Placement placement = admission.placement();
                List<String> sites = placement.parts().stream()
                        .map(Placement.Part::site)
                        .distinct()
                        .toList();
                Placement.Deadline deadline = placement.deadline();
                return new Row(
                        query.id(),
                        query.tenant(),
                        time,
                        query.cores(),
                        sites,
                        placement.usd(),
                        null,
                        List.of(),
                        deadline == null ? null : deadline.finishWithinS(),
                        placement.paced() ? placement.floor() : null);
            }
            List<String> sites = query.inputs().stream()
                    .flatMap(input -> input.sites().stream())
                    .distinct()
                    .toList();
            return decision instanceof Decision.Rejection rejection
                    ? new Row(
                            query.id(),
                            query.tenant(),
                            time,
                            query.cores(),
                            sites,
                            null,
                            rejection.reason(),
                            rejection.blockedBy().stream()
                                    .map(Decision.Blocker::resource)
                                    .toList(),
                            query.finishWithinS(),
                            null)
                    : new Row(
                            query.id(),
                            query.tenant(),
                            time,
                            query.cores(),
                            sites,
                            null,
                            null,
                            List.of(),
                            query.finishWithinS(),
                            null);
        }
    }
}
