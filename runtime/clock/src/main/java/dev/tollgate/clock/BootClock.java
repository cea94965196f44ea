package dev.tollgate.clock;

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

    /** The uptime is rounded down to this, so a step is measured to within twice as much. */
    private static final long RESOLUTION = 10 * MILLISECOND;

    /** Bounds how long a suspend goes unnoticed if somebody sets the date back by exactly its length. */
    private static final long LOOK_EVERY = 100 * MILLISECOND;

    private static final int TRIES_PER_LOOK = 5;

    private static final BootClock SYSTEM =
            new BootClock(System::nanoTime, () -> System.currentTimeMillis() * MILLISECOND, Uptime.ofThisMachine());

    /** How far the date and the uptime were ahead of the awake clock at one moment, and all suspends until then. */
    private record Look(long awakeAt, long dateAhead, long uptimeAhead, long suspended) {}

    private final LongSupplier awake;
    private final LongSupplier date;
    private final LongSupplier uptime;
    private volatile Look last;

    /** All three are in nanoseconds. */
    BootClock(LongSupplier awake, LongSupplier date, LongSupplier uptime) {
        this.awake = awake;
        this.date = date;
        this.uptime = uptime;
        last = look(0);
    }

    /** As with {@link System#nanoTime}, only the difference between two readings in one process has a meaning. */
    public static long nanos() {
        return SYSTEM.read();
    }

    long read() {
        Look known = last;
        long now = awake.getAsLong();
        return isCurrent(known, now) ? now + known.suspended : lookAgain();
    }

    private boolean isCurrent(Look known, long now) {
        return now - known.awakeAt < LOOK_EVERY && Math.abs(date.getAsLong() - now - known.dateAhead) < RESOLUTION;
    }

    private synchronized long lookAgain() {
        Look next = look(last.suspended);
        long step = next.uptimeAhead - last.uptimeAhead;
        if (step > 2 * RESOLUTION) {
            // Rounded up, since a holder may stop early but never late.
            next = new Look(next.awakeAt, next.dateAhead, next.uptimeAhead, next.suspended + step + 2 * RESOLUTION);
        }
        last = next;
        return awake.getAsLong() + next.suspended;
    }

    /** A thread that loses its processor between two of the readings would see a step that is none, so it reads again. */
    private Look look(long suspended) {
        for (int tries = 1; ; tries++) {
            long now = awake.getAsLong();
            Look look = new Look(now, date.getAsLong() - now, uptime.getAsLong() - now, suspended);
            if (awake.getAsLong() - now < RESOLUTION / 2 || tries == TRIES_PER_LOOK) {
                return look;
            }
        }
    }
}
