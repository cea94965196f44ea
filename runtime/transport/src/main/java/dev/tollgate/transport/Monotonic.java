package dev.tollgate.transport;

import dev.tollgate.clock.BootClock;

/** The clock for timeouts and promised time. Setting the date does not move it, and it counts a suspend. */
public final class Monotonic {
    private static final long START_NANOS = BootClock.nanos();

    private Monotonic() {}

    public static long micros() {
        return (BootClock.nanos() - START_NANOS) / 1000;
    }

    public static long millis() {
        return (BootClock.nanos() - START_NANOS) / 1_000_000;
    }
}
