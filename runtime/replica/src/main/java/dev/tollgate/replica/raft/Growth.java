package dev.tollgate.replica.raft;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a cell from three voters to the five that its configuration files list, by Raft's joint consensus. No replica is
 * ever removed, so the replicas in a file include those of every earlier log, and the restart rule needs to know no more.
 */
final class Growth {
    private static final Logger LOG = LoggerFactory.getLogger(Growth.class);
    private static final long ANSWER_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long STEP_DOWN_MS = 2500;

    /** An appender is also missing for a moment while it is started or restarted. */
    private static final int LOOKS_BEFORE_STEP_DOWN = 8;

    private final LocalLog log;
    private final StatusPoller poller;
    private CompletableFuture<?> change = CompletableFuture.completedFuture(null);
    private boolean electionsPaused;
    private int looksWithoutFollower;

    Growth(LocalLog log, StatusPoller poller) {
        this.log = log;
        this.poller = poller;
    }

    /** Ratis shuts down a replica whose election timer fires while its log does not make it a voter. */
    void guardNonVoter(Members members) throws IOException {
        boolean pause = !log.voters().contains(members.self());
        if (pause != electionsPaused && log.running()) {
            RaftServer.Division division = log.division();
            RaftGroupMemberId self = division.getMemberId();
            division.getRaftServer()
                    .leaderElectionManagement(
                            pause
                                    ? LeaderElectionManagementRequest.newPause(
                                            ClientId.randomId(), self.getPeerId(), self.getGroupId(), 0)
                                    : LeaderElectionManagementRequest.newResume(
                                            ClientId.randomId(), self.getPeerId(), self.getGroupId(), 0));
            electionsPaused = pause;
        }
    }

    void step(Members members) throws IOException {
        RaftServer.Division division = log.division();
        if (hasDroppedFollower(members)) {
            LOG.warn("Giving up the lead, so that the next leader feeds every replica.");
            log.transferLeadership(null, STEP_DOWN_MS);
            return;
        }
        if (!change.isDone()
                || !division.getInfo().isLeaderReady()
                || log.voters().size() >= members.size()) {
            return;
        }
        members.others().forEach(poller::poll);
        if (members.others().stream().allMatch(other -> agrees(other, members))) {
            LOG.info("Growing the cell to {}.", members.all());
            RaftGroupMemberId self = division.getMemberId();
            try {
                change = division.getRaftServer()
                        .setConfigurationAsync(new SetConfigurationRequest(
                                ClientId.randomId(), self.getPeerId(), self.getGroupId(), 0, members.peers()))
                        .whenComplete(Growth::report);
            } catch (RaftException notNow) {
                LOG.info("The cell cannot grow yet: {}", notNow.getMessage());
            }
        }
    }

    /** Ratis does not restart the appender of a replica that it is adding, and waits for that replica for ever. */
    private boolean hasDroppedFollower(Members members) {
        DivisionInfo info = log.division().getInfo();
        int followers = (change.isDone() ? log.voters().size() : members.size()) - 1;
        boolean lacksOne =
                info.isLeaderReady() && info.getRoleInfoProto().getLeaderInfo().getFollowerInfoCount() < followers;
        looksWithoutFollower = lacksOne ? looksWithoutFollower + 1 : 0;
        return looksWithoutFollower > LOOKS_BEFORE_STEP_DOWN;
    }

    /** Each must know all five first. One that restarted would otherwise ask only the old ones what it has missed. */
    private boolean agrees(String other, Members members) {
        PeerStatus status = poller.statusSince(other, System.nanoTime() - ANSWER_NANOS);
        PeerStatus.Details details = status == null ? null : status.details();
        return details != null
                && details.listed() == members.size()
                && details.readiness().votesFor() != null;
    }

    private static void report(RaftClientReply reply, Throwable fault) {
        if (fault == null && reply.isSuccess()) {
            LOG.info("The cell has grown.");
        } else {
            LOG.warn(
                    "The cell has not grown, and will try again: {}",
                    String.valueOf(fault != null ? fault : reply.getException()));
        }
    }
}
