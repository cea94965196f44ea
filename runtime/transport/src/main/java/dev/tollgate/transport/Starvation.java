package dev.tollgate.transport;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Tells whether this process is kept from the processor, by how late a sleeping thread wakes. A process that is late
 * because it works hard is overloaded instead, and its work would be no quicker elsewhere.
 */
public final class Starvation {
    static final long STEP_MS = 20;

    /** Three seconds of steps. */
    private static final int WINDOW_STEPS = 150;

    /** A single pause, however long, counts for no more than this. */
    private static final long MOST_STEPS_PER_WAKE = 10;

    private static final long STARVED_MS = 30;
    private static final double BUSY_CORES = 0.5;
    private static final long CPU_PERIOD_MS = 1000;

    private static final Starvation OF_THIS_PROCESS = watchThisProcess();

    private final RecentMedian lateness = new RecentMedian(WINDOW_STEPS);
    private volatile long stallMs;
    private boolean busy = true;

    /** How long this process has lately been held up at a time, for most of the time. It is 0 unless that matters. */
    public static long stallMs() {
        return OF_THIS_PROCESS.stall();
    }

    /** How late a sleeping thread has lately woken, for whatever reason and however little. */
    public static long latenessMs() {
        return OF_THIS_PROCESS.lateness.get();
    }

    long stall() {
        return stallMs;
    }

    void woke(long sleptMs) {
        for (long step = 0; step < Math.min(MOST_STEPS_PER_WAKE, sleptMs / STEP_MS); step++) {
            lateness.add(sleptMs - STEP_MS);
        }
        stallMs = busy || lateness.get() < STARVED_MS ? 0 : lateness.get();
    }

    void used(double cores) {
        busy = cores >= BUSY_CORES;
    }

    private static Starvation watchThisProcess() {
        Starvation starvation = new Starvation();
        Thread thread = new Thread(starvation::watch, "starvation");
        thread.setDaemon(true);
        thread.start();
        return starvation;
    }

    private void watch() {
        long readAtMs = Monotonic.millis();
        long cpuMs = cpuMs();
        while (true) {
            long asleepAtMs = Monotonic.millis();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(STEP_MS));
            long nowMs = Monotonic.millis();
            woke(nowMs - asleepAtMs);
            if (nowMs - readAtMs >= CPU_PERIOD_MS) {
                long cpuBeforeMs = cpuMs;
                cpuMs = cpuMs();
                used((double) (cpuMs - cpuBeforeMs) / (nowMs - readAtMs));
                readAtMs = nowMs;
            }
        }
    }

    /** Where the system does not say, the process counts as busy all the time. */
    private static long cpuMs() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .map(Duration::toMillis)
                .orElseGet(Monotonic::millis);
    }
}
