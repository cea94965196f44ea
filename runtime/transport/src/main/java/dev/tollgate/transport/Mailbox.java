package dev.tollgate.transport;

import io.vertx.core.Context;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** Hands items from any thread to an event loop, which takes them in order and many at a time. Its users bound it. */
public final class Mailbox<T> {
    /** So that a steady stream does not keep the loop from its sockets. */
    private static final int MOST_IN_A_TURN = 1024;

    private final Queue<T> items = new ConcurrentLinkedQueue<>();
    private final Consumer<T> taker;
    private final WakeUp wakeUp;

    public Mailbox(Context loop, Consumer<T> taker) {
        this.taker = taker;
        wakeUp = WakeUp.of(loop, () -> WakeUp.gathering(this::takeSome));
    }

    public void post(T item) {
        items.add(item);
        wakeUp.request();
    }

    private void takeSome() {
        try {
            T item;
            for (int taken = 0; taken < MOST_IN_A_TURN && (item = items.poll()) != null; taken++) {
                taker.accept(item);
            }
        } finally {
            if (!items.isEmpty()) {
                wakeUp.request();
            }
        }
    }
}
