package dev.tollgate.replay.world;

import java.util.PriorityQueue;

/** Virtual time, in microseconds. Steps that fall at one instant run in the order in which they were scheduled. */
public final class Scheduler {
    public static final long MILLISECOND = 1000;
    public static final long SECOND = 1_000_000;
    public static final long NEVER = Long.MAX_VALUE;

    private record Step(long at, long order, Runnable action) implements Comparable<Step> {
        @Override
        public int compareTo(Step other) {
            return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
        }
    }

    /** Messages are many and short-lived, so they are kept apart from the timers, in a heap that stays shallow. */
    private final PriorityQueue<Step> near = new PriorityQueue<>();

    private final PriorityQueue<Step> far = new PriorityQueue<>();
    private long now;
    private long scheduled;

    public static long micros(double seconds) {
        return Math.round(seconds * SECOND);
    }

    public static double seconds(long micros) {
        return (double) micros / SECOND;
    }

    public long now() {
        return now;
    }

    /** A time that has passed means now. */
    public void at(long time, Runnable action) {
        (time - now < SECOND ? near : far).add(new Step(Math.max(now, time), scheduled++, action));
    }

    public void after(long delay, Runnable action) {
        at(now + delay, action);
    }

    public void every(long period, Runnable action) {
        after(period, () -> {
            action.run();
            every(period, action);
        });
    }

    public long nextAt() {
        Step next = earliest().peek();
        return next == null ? NEVER : next.at;
    }

    /** Runs the earliest step. There must be one. */
    private void step() {
        Step next = earliest().remove();
        now = next.at;
        next.action.run();
    }

    /** Runs every step up to and at that time. */
    public void runUntil(long time) {
        while (nextAt() <= time) {
            step();
        }
        now = Math.max(now, time);
    }

    private PriorityQueue<Step> earliest() {
        return far.isEmpty() || (!near.isEmpty() && near.element().compareTo(far.element()) < 0) ? near : far;
    }
}
