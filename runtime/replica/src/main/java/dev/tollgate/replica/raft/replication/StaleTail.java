package dev.tollgate.replica.raft.replication;

import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.store.Position;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Finds where a follower's log must part from the leader's. Ratis goes back one entry for each refusal, five times a
 * second, and starts over whenever a later request is refused too.
 */
public final class StaleTail {
    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final LocalLog log;
    private final StatusPoller poller;

    public StaleTail(LocalLog log, StatusPoller poller) {
        this.log = log;
        this.poller = poller;
    }

    /**
     * The index to send from, after a refusal that asks for {@code next}. The follower's status has the terms of its
     * tail. Going back too far only repeats entries, as long as the one before them is still in the log.
     */
    long skip(String follower, long matched, long next) {
        poller.poll(follower);
        PeerStatus status = poller.statusSince(follower, System.nanoTime() - ANSWER_NANOS);
        if (status == null) {
            return next;
        }
        long low = Math.max(matched, log.division().getRaftLog().getStartIndex()) + 1;
        return log.search(low, next, entry -> hasParted(entry, status));
    }

    /** Whether the logs have parted at or before that entry of the leader's. */
    private boolean hasParted(Position entry, PeerStatus follower) {
        if (entry.term() > follower.last().term()) {
            return true;
        }
        Position ours = entry.index() <= follower.last().index()
                ? entry
                : log.at(follower.last().index());
        List<Position> tailTerms = follower.details().tailTerms();
        return ours != null
                && tailTerms != null
                && tailTerms.stream()
                        .filter(first -> first.index() <= ours.index())
                        .reduce((earlier, later) -> later)
                        .filter(theirs -> theirs.term() != ours.term())
                        .isPresent();
    }
}
