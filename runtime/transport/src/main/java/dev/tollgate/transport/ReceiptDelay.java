package dev.tollgate.transport;

import java.util.ArrayDeque;
import java.util.Queue;

/** How long one connection's receipts take. Only {@link #millis} may be called off its loop. */
final class ReceiptDelay {
    private static final int SAMPLES = 7;

    private final RecentMedian delays = new RecentMedian(SAMPLES);
    private final Queue<Long> unconfirmedSentMs = new ArrayDeque<>();
    private boolean measured;

    void sent(long nowMs) {
        unconfirmedSentMs.add(nowMs);
    }

    /** The oldest frame is the one that set off the peer's receipt, so busy and idle connections compare fairly. */
    void confirmedAllBut(int frames, long nowMs) {
        if (unconfirmedSentMs.size() <= frames) {
            return;
        }
        long delayMs = nowMs - unconfirmedSentMs.element();
        if (measured) {
            delays.add(delayMs);
        } else {
            delays.fill(delayMs);
            measured = true;
        }
        while (unconfirmedSentMs.size() > frames) {
            unconfirmedSentMs.remove();
        }
    }

    long millis() {
        return delays.get();
    }
}
