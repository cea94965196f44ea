package dev.tollgate.server.routing;

import dev.tollgate.admission.Answer;
import java.time.Instant;

/** "Now", for reports. Events bear their cell's date, on which most sites agree, and this machine's own may be wrong. */
public final class CellDate {
    private CellDate() {}

    /** Just after every event that the sync covers. A leader of release 0.4.0 gives no date. */
    public static Instant after(Answer.Synced synced) {
        Long dateMs = synced.dateMs();
        return dateMs == null ? Instant.now() : Instant.ofEpochMilli(dateMs + 1);
    }
}
