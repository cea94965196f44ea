package dev.tollgate.testbed.execution;

import dev.tollgate.client.ClientClock;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.Decision;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.load.ExecutionReport;
import java.time.Duration;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The estate without admission, for comparison: every query runs where it would on an idle estate, and all share the
 * cores and the links. The cluster only quotes, so it must be idle, and it stays so.
 */
public final class FreeForAll {
    private static final Duration ROLLING_LEASE = Duration.ofSeconds(30);
    private static final long POLL_US = 100_000;

    private final Driver driver;
    private final ClientOptions options;
    private final Consumer<String> progress;
    private final AtomicInteger open = new AtomicInteger();
    private final AtomicInteger unplaced = new AtomicInteger();

    public FreeForAll(Driver driver, ClientOptions options, Consumer<String> progress) {
        this.driver = driver;
        this.options = options;
        this.progress = progress;
    }

    public ExecutionReport run(Iterator<TraceLine> trace) {
        try (TollgateClient client = TollgateClient.connect(options)) {
            if (client.blocking().capacity().resources().stream().anyMatch(resource -> resource.reserved() > 0)) {
                throw new InvalidInputException(
                        "--let-all-in", "needs an idle cluster. Wait until nothing is reserved.");
            }
            long startUs = ClientClock.micros();
            trace.forEachRemaining(line -> {
                waitUntil(startUs + (long) (line.atS() * 1e6));
                letIn(line, client);
            });
            progress.accept("All are in, and %,d still run.".formatted(open.get()));
            double drainedUs = ClientClock.micros() + driver.drainS() * 1e6;
            while (open.get() > 0 && ClientClock.micros() < drainedUs) {
                waitUntil(ClientClock.micros() + POLL_US);
            }
            progress.accept("%,d queries had no placement even on the idle estate.".formatted(unplaced.get()));
            return driver.figures();
        }
    }

    private void letIn(TraceLine line, TollgateClient client) {
        open.incrementAndGet();
        var unused = client.quote(line.query())
                .handle((decision, fault) -> decision)
                .thenCompose(decision -> {
                    if (decision instanceof Decision.Admission admission) {
                        return driver.run(line, Grant.atFullSpeed(admission.placement(), () -> ROLLING_LEASE));
                    }
                    unplaced.incrementAndGet();
                    return CompletableFuture.completedFuture(null);
                })
                .whenComplete((actual, fault) -> open.decrementAndGet());
    }

    private static void waitUntil(long micros) {
        while (ClientClock.micros() < micros) {
            LockSupport.parkNanos(1000 * (micros - ClientClock.micros()));
        }
    }
}
