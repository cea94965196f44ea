package dev.tollgate.replica.raft.peers;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Keeps in touch with the other replicas, and so knows whose votes this one could get. */
public final class Reach {
    /** Followers have nothing else to say to each other, and an election should find their connections open. */
    public static final long KEEP_IN_TOUCH_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final StatusPoller poller;
    private long polledNanos = System.nanoTime();
    private long knownTerm = -1;
    private long termSeenNanos;

    public Reach(StatusPoller poller) {
        this.poller = poller;
    }

    public synchronized void step(List<String> others, long term, long everyNanos) {
        long now = System.nanoTime();
        if (term != knownTerm) {
            knownTerm = term;
            termSeenNanos = now;
        }
        boolean due = now - polledNanos > everyNanos;
        polledNanos = due ? now : polledNanos;
        for (String other : others) {
            StatusPoller.Poll last = poller.latest(other);
            if (due || last == null || !last.askedAfter(termSeenNanos)) {
                poller.poll(other);
            }
        }
    }

    /** An answer from an earlier term does not count, since a cut may have ended that term. */
    public synchronized Set<String> answering(List<String> others, long term) {
        Set<String> reached = new HashSet<>(others);
        reached.removeIf(other -> term != knownTerm || poller.statusSince(other, termSeenNanos) == null);
        return reached;
    }
}
