package dev.tollgate.peer.decider;

/** Monotonic microseconds, never the same twice, so that readings tell which of two things came first. */
final class Clock {
    private final long originNanos = System.nanoTime();
    private long last;

    long micros() {
        last = Math.max(last + 1, (System.nanoTime() - originNanos) / 1000);
        return last;
    }

    double lastS() {
        return last / 1e6;
    }
}
