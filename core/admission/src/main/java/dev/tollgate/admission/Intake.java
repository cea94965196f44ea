package dev.tollgate.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The queries that are due to be planned. Those whose plan fell through go first. */
final class Intake {
    /** Past this delay a new query is refused at once, since a queue that only grows helps nobody. */
    private static final long MAX_DELAY = 750 * Timeline.MILLISECOND;

    private final Timeline time;
    private final Gathering gathering;
    private final Deque<Attempt> again = new ArrayDeque<>();
    private final Deque<Attempt> arrivals = new ArrayDeque<>();
    private final Deque<Attempt> woken = new ArrayDeque<>();

    Intake(LeaderContext term) {
        time = term.time();
        gathering = new Gathering(term);
    }

    void arrived(Attempt attempt) {
        if (!gathering.takes(attempt)) {
            queue(attempt);
        }
    }

    void planAgain(Attempt attempt) {
        again.add(attempt);
    }

    /** A query that has waited goes last, so that a full waiting room does not slow new ones. */
    void woke(Attempt attempt) {
        woken.add(attempt);
    }

    boolean overloaded() {
        return delay() > MAX_DELAY;
    }

    /** How long the first in line has waited for its first plan. */
    long delay() {
        return arrivals.isEmpty() ? 0 : time.now() - arrivals.element().queuedAt;
    }

    /** When {@link #next} may have something. */
    long nextDue() {
        return again.isEmpty() && arrivals.isEmpty() && woken.isEmpty() ? gathering.roundEndsAt() : time.now();
    }

    @Nullable
    Attempt next() {
        if (time.now() >= gathering.roundEndsAt()) {
            gathering.endRound().forEach(this::queue);
        }
        return !again.isEmpty() ? again.poll() : !arrivals.isEmpty() ? arrivals.poll() : woken.poll();
    }

    private void queue(Attempt attempt) {
        attempt.queuedAt = time.now();
        arrivals.add(attempt);
    }
}
