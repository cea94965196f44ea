package dev.tollgate.admission.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The leader's time as it was last told, in microseconds, and what is due later. */
public final class Timeline {
    public static final long MILLISECOND = 1000;
    public static final long SECOND = 1_000_000;
    public static final long NEVER = Long.MAX_VALUE;
    /** Before any reading of a clock, yet safe to subtract from one. */
    public static final long LONG_AGO = Long.MIN_VALUE / 2;

    private record Timer(long at, long order, Runnable action) implements Comparable<Timer> {
        @Override
        public int compareTo(Timer other) {
            return at != other.at ? Long.compare(at, other.at) : Long.compare(order, other.order);
        }
    }

    /** A timer that nearly always becomes needless before it is due. Cancelled, it keeps nothing alive. */
    public static final class Timeout {
        public static final Timeout NONE = new Timeout(null);

        private @Nullable Runnable action;

        private Timeout(@Nullable Runnable action) {
            this.action = action;
        }

        public void cancel() {
            if (action != null) {
                action = null;
            }
        }

        private void run() {
            if (action != null) {
                action.run();
            }
        }
    }

    private final Map<Long, List<Timeout>> timeoutsBySlot = new HashMap<>();
    private final PriorityQueue<Timer> timers = new PriorityQueue<>();
    private long now;
    private long lastStamp = LONG_AGO;
    private long timersMade;

    public Timeline(long now) {
        this.now = now;
    }

    public void moveTo(long time) {
        now = Math.max(now, time);
    }

    public long now() {
        return now;
    }

    public double nowS() {
        return (double) now / SECOND;
    }

    /** The time, but never the same twice, so that stamps tell which of two things came first. */
    public long stamp() {
        lastStamp = Math.max(lastStamp + 1, now);
        return lastStamp;
    }

    public void at(long time, Runnable action) {
        timers.add(new Timer(time, timersMade++, action));
    }

    public Timeout exactTimeout(long time, Runnable action) {
        Timeout timeout = new Timeout(action);
        at(time, timeout::run);
        return timeout;
    }

    /** It may be up to a millisecond late, since the timeouts of each millisecond share one timer. */
    public Timeout timeout(long time, Runnable action) {
        Timeout timeout = new Timeout(action);
        timeoutsBySlot
                .computeIfAbsent(-Math.floorDiv(-time, MILLISECOND), this::openSlot)
                .add(timeout);
        return timeout;
    }

    private List<Timeout> openSlot(long slot) {
        List<Timeout> timeouts = new ArrayList<>();
        at(slot * MILLISECOND, () -> {
            timeoutsBySlot.remove(slot);
            timeouts.forEach(Timeout::run);
        });
        return timeouts;
    }

    public void runDue() {
        while (nextDue() <= now) {
            timers.remove().action().run();
        }
    }

    public long nextDue() {
        Timer first = timers.peek();
        return first == null ? NEVER : first.at();
    }
}
