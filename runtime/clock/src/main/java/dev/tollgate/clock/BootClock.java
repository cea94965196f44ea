package dev.tollgate.clock;

import dev.tollgate.clock.Suspends.Look;
import java.util.function.LongSupplier;

/**
 * A monotonic clock that also counts the time that the machine spends suspended, like Linux's CLOCK_BOOTTIME.
 *
 * <p>{@link System#nanoTime} stops during a suspend, while a lease keeps running out elsewhere. Java 17 cannot call for
 * another clock, so this one adds each step that {@link Uptime} takes ahead of {@code nanoTime}. Reading the uptime costs
 * a system call. A suspend also steps the date, which is cheap to read, so the date says when to look.
 */
public final class BootClock {
    private static final long MILLISECOND = 1_000_000;

    /** Bounds how long a suspend goes unnoticed if somebody sets the date back by exactly its length. */
    private static final long LOOK_EVERY = 100 * MILLISECOND;

    private static final int TRIES_PER_LOOK = 5;

    private static final BootClock SYSTEM =
            new BootClock(System::nanoTime, () -> System.currentTimeMillis() * MILLISECOND, Uptime.ofThisMachine());

    /** A look, and all suspends until then. */
    private record Known(Look look, long suspended) {}

    private final LongSupplier awake;
    private final LongSupplier date;
    private final LongSupplier uptime;
    private final Suspends suspends = new Suspends();
    private volatile Known last;

    /** All three are in nanoseconds. */
    BootClock(LongSupplier awake, LongSupplier date, LongSupplier uptime) {
        this.awake = awake;
        this.date = date;
        this.uptime = uptime;
        last = new Known(look(), 0);
    }

    /** As with {@link System#nanoTime}, only the difference between two readings in one process has a meaning. It never throws. */
    public static long nanos() {
        return SYSTEM.read();
    }

    long read() {
        Known known = last;
        long now = awake.getAsLong();
        return isCurrent(known.look, now) ? now + known.suspended : lookAgain();
    }

    private boolean isCurrent(Look look, long now) {
        return now - look.awake() < LOOK_EVERY
                && Math.abs(date.getAsLong() - now - look.dateAhead()) < Suspends.RESOLUTION;
    }

    private synchronized long lookAgain() {
        Look next = look();
        long suspended = last.suspended + suspends.between(last.look, next);
        last = new Known(next, suspended);
        return awake.getAsLong() + suspended;
    }

    /** A thread that loses its processor between two of the readings would see a step that is none, so it reads again. */
    private Look look() {
        for (int tries = 1; ; tries++) {
            Look look = new Look(awake.getAsLong(), date.getAsLong(), uptime.getAsLong());
            if (awake.getAsLong() - look.awake() < Suspends.RESOLUTION / 2 || tries == TRIES_PER_LOOK) {
                return look;
            }
        }
    }
}
