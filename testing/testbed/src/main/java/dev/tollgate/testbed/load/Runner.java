package dev.tollgate.testbed.load;

import dev.tollgate.client.Reservation;
import dev.tollgate.model.Actual;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.TraceLine;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What happens between a query's admission and its completion. */
public interface Runner {
    /**
     * Must not block, and must keep to the reservation's speed. The future is cancelled if the lease is lost or the load ends
     * first.
     *
     * @param waitedS from when the query was due to be sent
     */
    CompletableFuture<Optional<Actual>> run(TraceLine line, Reservation reservation, double waitedS);

    /** Does no work, and takes the trace's {@code runs_s} at full speed. */
    static Runner waiting(double drainS) {
        checkDrainS(drainS);
        return new Runner() {
            @Override
            public CompletableFuture<Optional<Actual>> run(TraceLine line, Reservation reservation, double waitedS) {
                return TimedWork.start(line, reservation);
            }

            @Override
            public double drainS() {
                return drainS;
            }
        };
    }

    static void checkDrainS(double drainS) {
        if (!(drainS >= 0)) {
            throw new InvalidInputException("--drain", "must be at least 0.");
        }
    }

    /** How long running queries get to finish, after the last one has been decided. */
    double drainS();

    /** What a runner that really executes has measured. */
    default @Nullable ExecutionReport figures() {
        return null;
    }
}
