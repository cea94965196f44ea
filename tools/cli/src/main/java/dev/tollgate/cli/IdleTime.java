package dev.tollgate.cli;

import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Keeps one thread's optional work from taking cores that other threads want. A thread that has had to wait for its core rests
 * for far longer than it waited. A low priority would not do: the collector stops every thread until the last has reached a
 * safepoint, and Linux applies priorities only within a cgroup.
 */
final class IdleTime {
    /** Long enough that the scheduler has given any rival a turn. */
    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** A host's theft and the collector's pauses also hold a thread up, so a slice may take this many times its computing. */
    private static final double TOLERATED_STRETCH = 1.5;

    /** Beside one thread that always computes, this leaves it about 6% of the core. */
    private static final double REST_FOR_A_WAIT = 30;

    private static final long LONGEST_REST_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final LongSupplier nanos;
    private final LongSupplier cpuNanos;
    private final LongConsumer rest;
    private long beganNanos;
    private long beganCpuNanos;

    IdleTime(LongSupplier nanos, LongSupplier cpuNanos, LongConsumer rest) {
        this.nanos = nanos;
        this.cpuNanos = cpuNanos;
        this.rest = rest;
        beginSlice();
    }

    static IdleTime ofThisThread() {
        return new IdleTime(
                System::nanoTime, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, LockSupport::parkNanos);
    }

    /** Call it between small steps of the work. */
    void giveWay() {
        long tookNanos = nanos.getAsLong() - beganNanos;
        if (tookNanos < SLICE_NANOS) {
            return;
        }
        double waitedNanos = (double) tookNanos - TOLERATED_STRETCH * (double) (cpuNanos.getAsLong() - beganCpuNanos);
        if (waitedNanos > 0) {
            rest.accept(Math.min(LONGEST_REST_NANOS, (long) (REST_FOR_A_WAIT * waitedNanos)));
        }
        beginSlice();
    }

    private void beginSlice() {
        beganNanos = nanos.getAsLong();
        beganCpuNanos = cpuNanos.getAsLong();
    }
}
