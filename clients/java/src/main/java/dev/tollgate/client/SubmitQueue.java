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

    private final Loop loop;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int doneInTurn;

    SubmitQueue(Loop loop) {
        this.loop = loop;
    }

    /** Takes the sending of one submit, or the handling of its failure, of which a lost node brings very many at once. */
    void add(Runnable step) {
        waiting.add(step);
        runWhatMay();
    }

    private void runWhatMay() {
        while (doneInTurn < IN_A_TURN && !waiting.isEmpty()) {
            // Early, so that the next turn is due by the time that this one is used up.
            if (++doneInTurn == IN_A_TURN / 2) {
                loop.after(NEXT_TURN_US, this::beginTurn);
            }
            waiting.remove().run();
        }
    }

    /** For a client that closes, whose timers end. */
    void finish() {
        while (!waiting.isEmpty()) {
            waiting.remove().run();
        }
    }

    private void beginTurn() {
        doneInTurn = 0;
        runWhatMay();
    }
}
