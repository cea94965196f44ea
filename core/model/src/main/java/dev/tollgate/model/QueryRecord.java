package dev.tollgate.model;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A decision and, for an admission, the state of its lease. */
public record QueryRecord(Decision decision, @Nullable Lease lease) {
    public String id() {
        return decision.id();
    }

    /** Whether the lease has not ended, though it may promise nothing at the moment. */
    public boolean held() {
        return lease != null && lease.state() == Lease.State.HELD;
    }

    /** Whether the holder is promised any time. */
    public boolean promisesTime() {
        return lease != null && held() && lease.remainingS() > 0;
    }

    /** Whether it may run on the terms that its query asked for. See {@link Lease#unreserved}. */
    public boolean mayRun() {
        return lease != null && promisesTime() && !lease.unreserved();
    }

    /** The public form, in which the decision's fields stand beside the lease. */
    record Flat(
            String id,
            String decision,
            @Nullable Placement placement,
            @Nullable Double cost,
            @Nullable Double threshold,
            @Nullable String reason,
            @Nullable Boolean retryable,
            @Nullable Double valueNeeded,
            @Nullable List<Decision.Blocker> blockedBy,
            @Nullable String message,
            @Nullable Boolean mayRun,
            @Nullable Lease lease) {}

    @JsonValue
    Flat flatten() {
        return flatten(mayRun());
    }

    Flat flatten(boolean mayRun) {
        if (decision instanceof Decision.Admission yes) {
            return new Flat(
                    id(),
                    "admit",
                    yes.placement(),
                    yes.cost(),
                    yes.threshold(),
                    null,
                    null,
                    null,
                    null,
                    null,
                    mayRun,
                    lease);
        }
        Decision.Rejection no = (Decision.Rejection) decision;
        return new Flat(
                id(),
                "reject",
                null,
                null,
                null,
                no.reason(),
                no.retryable(),
                no.valueNeeded(),
                no.blockedBy(),
                no.message(),
                false,
                null);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static QueryRecord from(Flat flat) {
        Decision decision = flat.decision().equals("admit")
                ? new Decision.Admission(
                        flat.id(),
                        requireNonNull(flat.placement()),
                        requireNonNull(flat.cost()),
                        requireNonNull(flat.threshold()))
                : new Decision.Rejection(
                        flat.id(),
                        requireNonNull(flat.reason()),
                        requireNonNull(flat.retryable()),
                        flat.valueNeeded(),
                        requireNonNull(flat.blockedBy()),
                        requireNonNull(flat.message()));
        return new QueryRecord(decision, flat.lease());
    }
}
