package dev.tollgate.replica.raft.elections;

import dev.tollgate.replica.raft.health.Fitness;
import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.ratis.LocalLog;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the lead back to the preferred replica, once that has kept up for a while. Ratis's own priorities would hand it
 * over at once, and would make every election wait for a preferred replica that is dead.
 */
public final class LeaderTransfer {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderTransfer.class);

    /** The leader logs nothing until a transfer ends or times out. So one to a replica that dies must not take long. */
    private static final long LEAST_TIMEOUT_MS = 1500;

    /**
     * A poll waits for a sync. The successor needs two to catch up, and two to store its term. A leader that logged again
     * before that was over would make it lose the election.
     */
    private static final int POLLS_IN_A_TRANSFER = 5;

    /** A preferred replica whose poll takes longer is not keeping up. */
    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Duration probation;
    private final LocalLog log;
    private final StatusPoller poller;
    private final Fitness fitness;
    private long steadySinceNanos = System.nanoTime();
    private long askedNanos = steadySinceNanos;
    private long committedWhenAsked;
    private long incarnation;
    private long slowestPollNanos;

    public LeaderTransfer(Duration probation, LocalLog log, StatusPoller poller, Fitness fitness) {
        this.probation = probation;
        this.log = log;
        this.poller = poller;
        this.fitness = fitness;
    }

    /** In unrest it waits up to as long again, so that clients do not meet two changes of leader at once. */
    public void step(Members members, boolean calm) throws IOException {
        String preferred = members.preferred();
        long now = System.nanoTime();
        if (!log.division().getInfo().isLeaderReady() || members.self().equals(preferred)) {
            startOver(now);
            return;
        }
        PeerStatus status = poller.statusSince(preferred, askedNanos);
        if (status == null && now - askedNanos < ANSWER_NANOS) {
            poller.poll(preferred);
            return;
        }
        StatusPoller.Poll poll = poller.latest(preferred);
        if (poll != null) {
            slowestPollNanos = Math.max(slowestPollNanos, poll.answeredNanos() - poll.askedNanos());
        }
        if (status == null || !keepsUp(status) || fitness.keepsLeadFromPreferred()) {
            startOver(now);
        } else if (now - steadySinceNanos >= (calm ? 1 : 2) * probation.toNanos()) {
            long pollMs = TimeUnit.NANOSECONDS.toMillis(Math.min(slowestPollNanos, ANSWER_NANOS));
            startOver(now);
            LOG.info("Handing the lead back to {}.", preferred);
            log.transferLeadership(preferred, Math.max(LEAST_TIMEOUT_MS, POLLS_IN_A_TRANSFER * pollMs));
        }
        committedWhenAsked = log.division().getRaftLog().getLastCommittedIndex();
        askedNanos = System.nanoTime();
        poller.poll(preferred);
    }

    private void startOver(long now) {
        steadySinceNanos = now;
        slowestPollNanos = 0;
    }

    private boolean keepsUp(PeerStatus status) {
        boolean sameProcess = status.incarnation() == incarnation;
        incarnation = status.incarnation();
        return sameProcess
                && status.current()
                && !status.details().resting()
                && status.last().index() >= committedWhenAsked;
    }
}
