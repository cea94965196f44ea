package dev.tollgate.transport;

import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Tells whether messages come steadily, yet slowly. Any thread may call it, and a flood only reads. */
final class Trickle {
    private static final long PERIOD_MS = 3000;

    /** A node that only stands by sends fewer, and so does one that has only just begun to lead. */
    private static final int LEAST_PER_PERIOD = 2;

    /** Random, so that a node's connections do not all change their minds at once. */
    private final long periodMs = PERIOD_MS + ThreadLocalRandom.current().nextLong(PERIOD_MS / 2);

    private final long mostPerPeriod;
    private final BooleanSupplier condition;
    private final AtomicInteger count = new AtomicInteger();
    private volatile long periodEndsMs = Long.MIN_VALUE;
    private volatile boolean trickled;

    /** The condition must hold too, and is tested once in a period. */
    Trickle(int mostPerS, BooleanSupplier condition) {
        mostPerPeriod = mostPerS * periodMs / 1000;
        this.condition = condition;
    }

    /** Counts a message. Each period goes by the one before it, until it has had too many itself. */
    boolean includes(long nowMs) {
        if (nowMs >= periodEndsMs) {
            periodEndsMs = nowMs + periodMs;
            int last = count.getAndSet(0);
            trickled = last >= LEAST_PER_PERIOD && last <= mostPerPeriod && condition.getAsBoolean();
        }
        return count.get() <= mostPerPeriod && count.incrementAndGet() <= mostPerPeriod && trickled;
    }
}
