package dev.tollgate.admission;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Query;
import dev.tollgate.model.Topology;
import org.jspecify.annotations.Nullable;

/** What a cell's leader can be asked. Those that name an ID go to its home. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Request {
    /** Answered with {@link Answer.Pending} if the query still waits after {@code timeoutMs}. */
    record Submit(Query query, long timeoutMs) implements Request {}

    record Get(String id) implements Request {}

    record Renew(String id) implements Request {}

    record Complete(String id, @Nullable Actual actual) implements Request {}

    record Cancel(String id) implements Request {}

    record Quote(Query query) implements Request {}

    /** Commits a barrier, and so tells how far the history has come and which topology is in force. */
    record Sync() implements Request {}

    /** The cell's part of the capacity view. */
    record Report() implements Request {}

    /** Replaces version {@code baseVersion} of the topology. It goes to the first cell that is not fenced. */
    record Amend(Topology topology, long baseVersion) implements Request {}

    /** Shuts out a cell whose replicas the operator has stopped for good. It goes to any other cell. */
    record Fence(String cell) implements Request {}
}
