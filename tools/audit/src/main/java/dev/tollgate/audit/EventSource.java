package dev.tollgate.audit;

import dev.tollgate.model.Event;
import java.io.IOException;
import java.util.List;

/** The cells' committed histories. */
public interface EventSource {
    List<String> cells() throws IOException;

    /** Events up to this one, but for the first, are left unread. They must hold no loan, and leave nothing held. */
    default long skipped() {
        return 0;
    }

    /** Whether {@link #cells} leaves some out, for other audits to read. Loans with those are then not compared. */
    default boolean partial() {
        return false;
    }

    /** The events that follow {@code after}. It is empty only if no more were committed before the call. */
    List<Event> page(String cell, long after) throws IOException;

    /** A number that no event committed before the call exceeds. It lets an audit end while traffic goes on. */
    default long horizon(String cell) throws IOException {
        return Long.MAX_VALUE;
    }
}
