package dev.tollgate.spark.relay;

import java.io.IOException;
import java.io.InterruptedIOException;

/** The pauses between the tries of one request. They add up to six seconds, in which a relay can restart. */
final class Retries {
    private static final int MOST = 7;
    private static final long FIRST_PAUSE_MS = 50;

    private int made;

    /** Throws the fault if it will not pass, or has not. */
    void pauseAfter(RelayFault fault) throws IOException {
        if (!fault.passes || made == MOST) {
            throw fault;
        }
        try {
            Thread.sleep(FIRST_PAUSE_MS << made++);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted after: " + fault.getMessage());
        }
    }
}
