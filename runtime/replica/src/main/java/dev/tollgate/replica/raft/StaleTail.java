package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.Position;
import java.util.concurrent.TimeUnit;

/**
 * Finds where a follower's log must part from the leader's. Ratis goes back one entry for each refusal, five times a
 * second, and starts over whenever a later request is refused too.
 */
final class StaleTail {
    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final LocalLog log;
    private final StatusPoller poller;

    StaleTail(LocalLog log, StatusPoller poller) {
        this.log = log;
        this.poller = poller;
    }

    /**
     * The index to send from, after a refusal that asks for {@code next}. A follower has no entry of a later term than
     * its last. Going back too far only repeats entries, as long as the one before them is still in the log.
     */
    long skip(String follower, long matched, long next) {
        poller.poll(follower);
        PeerStatus status = poller.statusSince(follower, System.nanoTime() - ANSWER_NANOS);
        if (status == null) {
            return next;
        }
        long low = Math.max(matched, log.division().getRaftLog().getStartIndex()) + 1;
        long high = next;
        while (low < high) {
            long middle = (low + high) >>> 1;
            Position entry = log.at(middle);
            if (entry != null && entry.term() > status.last().term()) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return high;
    }
}
