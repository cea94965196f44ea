package dev.tollgate.client;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The clock of every client in this process: Unix time when it started, and monotonic from then on. */
public final class ClientClock {
    @SuppressWarnings("TimeInStaticInitializer") // Any instant will do, so long as both clocks are read together.
    private static final long START_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

    private static final long START_NANOS = System.nanoTime();

    private ClientClock() {}

    public static long micros() {
        return START_MICROS + (System.nanoTime() - START_NANOS) / 1000;
    }

    public static Instant now() {
        return Instant.EPOCH.plus(micros(), ChronoUnit.MICROS);
    }
}
