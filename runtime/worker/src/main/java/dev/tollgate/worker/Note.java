package dev.tollgate.worker;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tollgate.model.Recipient;
import org.jspecify.annotations.Nullable;

/** What travels over a worker's mesh port. A worker never dials it: it answers on the caller's connection. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Note {
    /**
     * From an agent: asks for a heartbeat, and says how much of the site the worker stands for.
     *
     * @param to null from release 0.3.0
     * @param memoryMb null if the site names no memory
     */
    record RollCall(
            long millicores,
            @Nullable Recipient to,
            @Nullable Long memoryMb) implements Note {}

    /**
     * A worker's sign of life.
     *
     * @param clockMs its own monotonic clock
     * @param processId differs after a restart. It is null if the worker takes no {@link Rejoin}: without TLS, or in 0.4.0.
     * @param keepsPace null from release 0.5.0, which runs every job at full speed, and hangs up on a {@link Pace}
     */
    record Heartbeat(
            long clockMs,
            long millicores,
            @Nullable Long processId,
            @Nullable Boolean keepsPace) implements Note {}

    /** From whoever runs queries, the driver: asks for a heartbeat. */
    record Hello() implements Note {}

    /**
     * From the driver. The work stops when the worker's own clock reaches the deadline.
     *
     * @param mayRejoin unless it is true, the work also stops as soon as the connection closes
     */
    record Start(Job job, long deadlineMs, @Nullable Boolean mayRejoin) implements Note {}

    /**
     * From the driver, on a new connection. Removing an authority closes those that began under it.
     *
     * @param heard how many of this worker's notes about the job have reached the driver
     */
    record Rejoin(Job job, long deadlineMs, int heard) implements Note {
        /** After this long without a connection, each end takes the other for lost. */
        public static final long WITHIN_MS = 10_000;
    }

    /** From the driver, after a renewal of the lease. */
    record Extend(String job, long deadlineMs) implements Note {}

    /** From the driver: the speed that the query has been given. It holds while the driver is heard from. */
    record Pace(String job, double speed) implements Note {}

    /** From the driver: the query is over, for whatever reason. */
    record Stop(String job) implements Note {}

    /** From a worker to the driver that started the job. It is no subtype, since Jackson finds only direct ones. */
    interface Progress {
        String job();
    }

    /** The whole stream has left its source. */
    record Sent(String job, int stream, Digest digest) implements Note, Progress {}

    /** A connection that carried this stream has ended at its destination, whole or not. */
    record Arrived(String job, int stream, Digest digest) implements Note, Progress {}

    /** All the job's tasks on this worker are done. */
    record Worked(String job) implements Note, Progress {}

    /** The worker has given the job up. */
    record Failed(String job, String why) implements Note, Progress {
        /** What the other workers see when one gives up. */
        public static final String BROKEN = "a stream's connection broke";
    }
}
