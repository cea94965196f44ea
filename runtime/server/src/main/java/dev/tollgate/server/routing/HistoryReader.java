package dev.tollgate.server.routing;

import dev.tollgate.ledger.usage.Usage;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.Event;
import dev.tollgate.server.usage.UsageRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one cell's history, and so may block. */
public interface HistoryReader {
    /** Large events end the page early, so only an empty one marks the end. */
    List<Event> events(long after, int limit);

    /** Of this history's events. */
    default Chronology chronology() {
        return Chronology.NONE;
    }

    /** The sums over that time, or null if they take longer than one request should. */
    default Usage.@Nullable Page usage(UsageRange range) {
        return null;
    }
}
