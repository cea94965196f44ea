package dev.tollgate.admission;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Query;
import dev.tollgate.model.Topology;
import org.jspecify.annotations.Nullable;

/** What a cell's leader can be asked. Those that name an ID go to its home. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
public sealed interface Request {
    /** Answered with {@link Answer.Pending} if the query still waits after {@code timeoutMs}. */
    @JsonTypeName("Submit")
    record Submit(Query query, long timeoutMs) implements Request {}

    @JsonTypeName("Get")
    record Get(String id) implements Request {}

    @JsonTypeName("Renew")
    record Renew(String id) implements Request {}

    @JsonTypeName("Complete")
    record Complete(String id, @Nullable Actual actual) implements Request {}

    @JsonTypeName("Cancel")
    record Cancel(String id) implements Request {}

    @JsonTypeName("Quote")
    record Quote(Query query) implements Request {}

    /** Commits a barrier, and so tells how far the history has come and which topology is in force. */
    @JsonTypeName("Sync")
    record Sync() implements Request {}

    /** The cell's part of the capacity view. */
    @JsonTypeName("Report")
    record Report() implements Request {}

    /** Replaces version {@code baseVersion} of the topology. It goes to the first cell that is not fenced. */
    @JsonTypeName("Amend")
    record Amend(Topology topology, long baseVersion) implements Request {}

    /** Shuts out a cell whose replicas the operator has stopped for good. It goes to any other cell. */
    @JsonTypeName("Fence")
    record Fence(String cell) implements Request {}

    /** Says that every node has reported that it can run this feature level. It goes where an amendment goes. */
    @JsonTypeName("RaiseFeatureLevel")
    record RaiseFeatureLevel(int level) implements Request {}
}
