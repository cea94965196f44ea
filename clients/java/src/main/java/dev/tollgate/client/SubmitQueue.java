package dev.tollgate.client;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * A client has one thread, and a flood of its own submits would keep its renewals waiting behind their encoding and their
 * answers. So it sees to only so many before the loop has looked at its timers and sockets. It holds only calls that are open anyway.
 */
final class SubmitQueue {
    static final int IN_A_TURN = 1000;

    private static final long NEXT_TURN_US = 1000;

    /** The retries that an overload leaves would keep new queries waiting, so they are sure of only one step in so many. */
    private static final int STEPS_FOR_A_RETRY = 8;

    private final Loop loop;
    private final Queue<Runnable> fresh = new ArrayDeque<>();
    private final Queue<Runnable> failed = new ArrayDeque<>();
    private int doneInTurn;

    SubmitQueue(Loop loop) {
        this.loop = loop;
    }

    /** Takes the sending of one submit, or the handling of its failure, of which a lost node brings very many at once. */
    void add(boolean hasFailed, Runnable step) {
        (hasFailed ? failed : fresh).add(step);
        runWhatMay();
    }

    private void runWhatMay() {
        while (doneInTurn < IN_A_TURN && !isEmpty()) {
            // Early, so that the next turn is due by the time that this one is used up.
            if (++doneInTurn == IN_A_TURN / 2) {
                loop.after(NEXT_TURN_US, this::beginTurn);
            }
            runNext();
        }
    }

    /** For a client that closes, whose timers end. */
    void finish() {
        while (!isEmpty()) {
            runNext();
        }
    }

    private boolean isEmpty() {
        return fresh.isEmpty() && failed.isEmpty();
    }

    private void runNext() {
        boolean isARetrysTurn = fresh.isEmpty() || (!failed.isEmpty() && doneInTurn % STEPS_FOR_A_RETRY == 0);
        (isARetrysTurn ? failed : fresh).remove().run();
    }

    private void beginTurn() {
        doneInTurn = 0;
        runWhatMay();
    }
}
