package dev.tollgate.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * A client has one thread, and a flood of its own submits would keep its renewals waiting behind their encoding and their
 * answers. So only so many leave before the loop has seen to its timers and sockets. It holds only calls that are open anyway.
 */
final class SubmitQueue {
    static final int IN_A_TURN = 1000;

    private static final long NEXT_TURN_US = 1000;

    private final Loop loop;
    private final Consumer<Call> send;
    private final Queue<Call> waiting = new ArrayDeque<>();
    private int sentInTurn;

    SubmitQueue(Loop loop, Consumer<Call> send) {
        this.loop = loop;
        this.send = send;
    }

    void add(Call call) {
        waiting.add(call);
        sendWhatMayLeave();
    }

    private void sendWhatMayLeave() {
        while (sentInTurn < IN_A_TURN && !waiting.isEmpty()) {
            // Early, so that the next turn is due by the time that this one is used up.
            if (++sentInTurn == IN_A_TURN / 2) {
                loop.after(NEXT_TURN_US, this::beginTurn);
            }
            send.accept(waiting.remove());
        }
    }

    private void beginTurn() {
        sentInTurn = 0;
        sendWhatMayLeave();
    }
}
