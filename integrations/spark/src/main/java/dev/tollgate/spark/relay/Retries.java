package dev.tollgate.spark.relay;

import java.io.IOException;
import java.io.InterruptedIOException;
import org.apache.spark.TaskContext;

/** The pauses between the tries of one request. */
final class Retries {
    /** A relay can restart in this time. */
    private static final long PATIENCE_MS = 6000;

    /** A relay that is full is healthy, and has room again when other queries' reads end. */
    private static final long FULL_PATIENCE_MS = RelayClient.SILENCE_MS;

    private static final long FIRST_PAUSE_MS = 50;
    private static final long LONGEST_PAUSE_MS = 1000;

    private long pausedMs;

    /** Throws the fault if it will not pass, or has not. */
    void pauseAfter(RelayFault fault) throws IOException {
        long pauseMs = next(fault);
        TaskContext task = TaskContext.get();
        if (task != null) {
            task.killTaskIfInterrupted();
        }
        try {
            Thread.sleep(pauseMs);
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("Interrupted after: " + fault.getMessage());
        }
    }

    long next(RelayFault fault) throws RelayFault {
        if (!fault.passes || pausedMs >= (fault.isFull() ? FULL_PATIENCE_MS : PATIENCE_MS)) {
            throw fault;
        }
        long pauseMs = Math.min(LONGEST_PAUSE_MS, FIRST_PAUSE_MS + pausedMs);
        pausedMs += pauseMs;
        return pauseMs;
    }
}
