package dev.tollgate.server.routing;

/**
 * An overload leaves far more retries than the cell can decide soon, and they would keep it overloaded for as long. So behind a
 * long backlog, a retry gets only what new queries leave: the number that may be open grows while answers are quick, and shrinks once they
 * stand in a queue, as in the congestion control of background transfers. Retries that are refused again are spread over the
 * time that they need, or merely refusing them would fill the nodes.
 */
final class RetryWindow {
    static final int LONGEST_PAUSE_S = 30;

    private static final int SMALLEST = 8;
    private static final int MOST_LET_PAST = 32;
    private static final long TOLERATED_QUEUE_MS = 30;

    /** A shorter backlog is soon decided, and its queries should not wait behind newer ones. */
    private static final long YIELDING_FROM_MS = 10_000;

    private int size = SMALLEST;
    private int open;
    private boolean filled;
    private boolean refusedNew;
    private boolean yielding;
    private int lastPauseS;

    /** The quickest answer. The leader may have moved further away, so it creeps up while neither retries nor an overload can be the cause. */
    private long baseMs = Integer.MAX_VALUE;

    /** The most answers in a second. It fades slowly, so that an election does not pass for a slow cell. */
    private double bestRate = Throttle.ALWAYS_OPEN;

    /** When the cell could have decided all that was turned away. */
    private double backlogEndsMs = Double.NEGATIVE_INFINITY;

    boolean hasRoom(long nowMs) {
        yielding &= nowMs < backlogEndsMs;
        filled |= yielding && open >= size;
        return !yielding || open < size;
    }

    /** Whether so many have been let past it that they are a backlog themselves. */
    boolean isOverrun() {
        return open >= size + MOST_LET_PAST;
    }

    void enter() {
        open++;
    }

    void leave() {
        open--;
    }

    /** Returns the seconds for which the query should stay away. For retries that yield, they go round from 1 to the backlog's length. */
    int refused(boolean again, long nowMs) {
        yielding &= nowMs < backlogEndsMs;
        if (again && !yielding) {
            // Only new queries, coming faster than the cell's best rate, may start the yielding. An outage's few are
            // refused many times over, and would pass for a long backlog.
            return 1;
        }
        refusedNew |= !again;
        double backlogMs = Math.min(LONGEST_PAUSE_S * 1e3, Math.max(0, backlogEndsMs - nowMs) + 1e3 / bestRate);
        backlogEndsMs = nowMs + backlogMs;
        yielding |= backlogMs > YIELDING_FROM_MS;
        if (!again) {
            return 1;
        }
        lastPauseS = lastPauseS < backlogMs / 1e3 ? lastPauseS + 1 : 1;
        return lastPauseS;
    }

    /** Call it after each slot of time that had an answer. */
    void review(long quickestMs, int answersInLastSecond) {
        baseMs = Math.min(quickestMs, size == SMALLEST && !refusedNew ? baseMs + 1 : baseMs);
        bestRate = Math.max(Math.max(Throttle.ALWAYS_OPEN, answersInLastSecond), 0.995 * bestRate);
        if (quickestMs > baseMs + Math.max(TOLERATED_QUEUE_MS, baseMs)) {
            size = Math.max(SMALLEST, size * 3 / 4);
        } else if (filled) {
            size += Math.max(SMALLEST, size / 8);
        }
        filled = false;
        refusedNew = false;
    }
}
