package dev.tollgate.model;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a query. Once it is recorded it never changes. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "decision")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Decision.Admission.class, name = "admit"),
    @JsonSubTypes.Type(value = Decision.Rejection.class, name = "reject")
})
public sealed interface Decision {
    String id();

    /** The cost is what the placement costs above the same query on an idle estate, and is within the threshold. */
    record Admission(String id, Placement placement, double cost, double threshold) implements Decision {}

    /** The reason is text, one of {@link Reasons}, because clients must be able to read reasons that are new. */
    record Rejection(
            String id,
            String reason,
            boolean retryable,
            @Nullable Double valueNeeded,
            List<Blocker> blockedBy,
            String message)
            implements Decision {
        public static final int MAX_BLOCKERS = 16;
    }

    /** A resource that stood in the way, in millicores or kbit/s. */
    record Blocker(String resource, long needed, long free) {}
}
