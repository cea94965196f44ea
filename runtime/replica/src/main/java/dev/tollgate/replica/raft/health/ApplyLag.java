package dev.tollgate.replica.raft.health;

import dev.tollgate.replica.store.Position;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A replica may have its whole log and still be unable to decide for many seconds, since its ledger has yet to apply it. This
 * works out how far behind the ledger is, from frequent looks. It goes by time, since one entry may hold one query or
 * thousands. It has no clock, thread or I/O.
 */
public final class ApplyLag {
    /** A successor that is further behind would take longer to apply its log than to be elected. */
    static final long FIT_TO_LEAD_MS = 500;

    /** Longer, so that one large batch or collection does not take every replica out of its load balancer. */
    static final long READY_MS = 2000;

    private static final int MOST_COMMITS = 1000;

    /** That index was first seen to be committed then. */
    private record Commit(long index, long atMs) {}

    private final Queue<Commit> unapplied = new ArrayDeque<>();
    private long seenIndex = Position.NONE.index();
    private long lagMs;
    private @Nullable Position replayEnd;
    private boolean replayed;

    /**
     * A replica that starts does not know how much of its log is committed until a leader tells it.
     *
     * @param last the end of its log, or null until it has caught up and has heard from a leader
     */
    public synchronized void look(@Nullable Position last, long committedIndex, Position applied, long nowMs) {
        if (replayEnd == null) {
            replayEnd = last;
        }
        // A later term reaches it too, so an end that a new leader cuts off holds nothing up.
        replayed |= replayEnd != null && applied.reaches(replayEnd);
        if (committedIndex > seenIndex && unapplied.size() < MOST_COMMITS) {
            seenIndex = committedIndex;
            unapplied.add(new Commit(committedIndex, nowMs));
        }
        while (!unapplied.isEmpty() && unapplied.element().index <= applied.index()) {
            unapplied.remove();
        }
        lagMs = unapplied.isEmpty() ? 0 : nowMs - unapplied.element().atMs;
    }

    /** Whether another replica would decide sooner as the leader. */
    public synchronized boolean isBehind() {
        return !replayed || lagMs > FIT_TO_LEAD_MS;
    }

    /** Why the replica is not ready, or null. */
    public synchronized @Nullable String obstacle() {
        if (!replayed) {
            return replayEnd == null
                    ? "it has yet to hear from a leader how much of its log to apply"
                    : "it is still applying its log, up to entry " + replayEnd.index();
        }
        return lagMs > READY_MS ? "its ledger is " + lagMs / 1000 + " s behind its log" : null;
    }
}
