package dev.tollgate.transport;

/** The clock for timeouts, which setting the time of day does not move. */
public final class Monotonic {
    private static final long START_NANOS = System.nanoTime();

    private Monotonic() {}

    public static long micros() {
        return (System.nanoTime() - START_NANOS) / 1000;
    }

    public static long millis() {
        return (System.nanoTime() - START_NANOS) / 1_000_000;
    }
}
