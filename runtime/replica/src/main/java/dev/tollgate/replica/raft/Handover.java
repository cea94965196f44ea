package dev.tollgate.replica.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Future;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the lead back to the preferred replica, once that has kept up for a while. Ratis's own priorities would hand it
 * over at once, and would make every election wait for a preferred replica that is dead.
 */
final class Handover {
    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);
    private static final long TIMEOUT_MS = 1500;

    private final String preferred;
    private final Duration probation;
    private final LocalLog log;
    private final Dialler dialler;
    private long steadySinceNanos = System.nanoTime();
    private long incarnation;

    Handover(String preferred, Duration probation, LocalLog log, Dialler dialler) {
        this.preferred = preferred;
        this.probation = probation;
        this.log = log;
        this.dialler = dialler;
    }

    /** In unrest it waits up to as long again, so that clients do not meet two changes of leader at once. */
    void step(boolean calm) throws IOException {
        RaftServer.Division division = log.division();
        if (!division.getInfo().isLeaderReady() || division.getId().toString().equals(preferred) || !keepsUp()) {
            steadySinceNanos = System.nanoTime();
        } else if (System.nanoTime() - steadySinceNanos >= (calm ? 1 : 2) * probation.toNanos()) {
            steadySinceNanos = System.nanoTime();
            LOG.info("Handing the lead back to {}.", preferred);
            RaftGroupMemberId self = division.getMemberId();
            Future<?> unused = division.getRaftServer()
                    .transferLeadershipAsync(new TransferLeadershipRequest(
                            ClientId.randomId(),
                            self.getPeerId(),
                            self.getGroupId(),
                            0,
                            RaftPeerId.valueOf(preferred),
                            TIMEOUT_MS));
        }
    }

    private boolean keepsUp() {
        RaftServer.Division division = log.division();
        long committed = division.getRaftLog().getLastCommittedIndex();
        try {
            Standing standing =
                    Votes.standing(dialler.grpc().requestVote(Votes.survey(division.getMemberId(), preferred)));
            boolean sameProcess = standing.incarnation() == incarnation;
            incarnation = standing.incarnation();
            return sameProcess && standing.current() && standing.last().index() >= committed;
        } catch (IOException | StatusRuntimeException unreachable) {
            return false;
        }
    }
}
