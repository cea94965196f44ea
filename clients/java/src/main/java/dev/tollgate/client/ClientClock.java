package dev.tollgate.client;

import dev.tollgate.clock.BootClock;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The clock of every client in this process: Unix time when it started, and the {@link BootClock} from then on. */
public final class ClientClock {
    @SuppressWarnings("TimeInStaticInitializer") // Any instant will do, so long as both clocks are read together.
    private static final long START_MICROS = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

    private static final long START_NANOS = BootClock.nanos();

    private ClientClock() {}

    public static long micros() {
        return START_MICROS + (BootClock.nanos() - START_NANOS) / 1000;
    }

    public static Instant now() {
        return Instant.EPOCH.plus(micros(), ChronoUnit.MICROS);
    }
}
