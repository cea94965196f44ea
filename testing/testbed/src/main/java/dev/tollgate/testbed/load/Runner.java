package dev.tollgate.testbed.load;

import dev.tollgate.client.Reservation;
import dev.tollgate.model.Actual;
import dev.tollgate.model.TraceLine;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What happens between a query's admission and its completion. */
@FunctionalInterface
public interface Runner {
    /** Does no work, and takes the trace's {@code runs_s}. */
    Runner WAIT = (line, reservation) -> new CompletableFuture<Optional<Actual>>()
            .completeOnTimeout(Optional.empty(), (long) (line.runsS() * 1e6), TimeUnit.MICROSECONDS);

    /** Must not block. The future is cancelled if the lease is lost or the load ends first. */
    CompletableFuture<Optional<Actual>> run(TraceLine line, Reservation reservation);

    /** How long running queries get to finish, after the last one has been decided. */
    default double drainS() {
        return 0;
    }

    /** What a runner that really executes has measured. */
    default @Nullable ExecutionReport figures() {
        return null;
    }
}
