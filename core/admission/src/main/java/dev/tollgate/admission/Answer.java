package dev.tollgate.admission;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.QueryRecord;
import java.util.List;

/** A leader's reply to a {@link Request}. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Answer {
    /** 200. */
    record Recorded(QueryRecord record) implements Answer {}

    /** 409: the ID has another query, or a renewal found no lease held. */
    record Conflict(QueryRecord record) implements Answer {}

    /** 202. */
    record Pending(String id) implements Answer {}

    /** 404. */
    record Unknown(String id) implements Answer {}

    /** 400. */
    record Invalid(String field, String problem) implements Answer {}

    /** 410: the cell is fenced. */
    record Gone(String why) implements Answer {}

    /** 429. Nothing was done. */
    record Overloaded(String why) implements Answer {}

    /** 503. It says nothing about the outcome, and the request is safe to send again. */
    record Unavailable(String why) implements Answer {}

    record Quoted(Decision decision) implements Answer {}

    /** The reply to a sync, an amendment or a fence, once it is durable. */
    record Synced(long seq, ClusterConfig charter, List<String> fencedCells) implements Answer {}

    record Reported(CellReport report) implements Answer {}
}
