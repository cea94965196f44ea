package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.Position;
import dev.tollgate.transport.Errors;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a cell from three voters to the five that its configuration files list. It is checked in testing/spin/growth.
 *
 * <p>It adds one at a time, so that majorities before and after a step always meet. Ratis's joint consensus is not safe
 * for two: a new leader drops the old voters before they have stored the change. No replica is ever removed, so the
 * replicas in a file include those of every earlier log, and the restart rule needs to know no more.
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
    private int growingTo;
    private int looksWithoutFollower;

    Growth(LocalLog log, StatusPoller poller) {
        this.log = log;
        this.poller = poller;
    }

    /** One that is being fed can cease to be a voter at any moment, such as right after a slow install. */
    void guardNonVoter(Members members, boolean beingFed) throws IOException {
        if (log.electionPause.review(members.self(), beingFed)
                && log.division().getInfo().isCandidate()) {
            // Its timer fired meanwhile, and no election began. Only a later term makes it a follower again.
            log.saveTerm(log.term() + 1);
        }
    }

    void step(Members members) throws IOException {
        RaftServer.Division division = log.division();
        if (hasDroppedFollower()) {
            LOG.warn("Giving up the lead, so that the next leader feeds every replica.");
            log.transferLeadership(null, STEP_DOWN_MS);
            return;
        }
        if (!change.isDone()
                || !division.getInfo().isLeaderReady()
                || log.votersAreChanging()
                || log.voters().size() >= members.size()) {
            return;
        }
        members.others().forEach(poller::poll);
        if (members.others().stream().allMatch(other -> agrees(other, members))) {
            List<String> voters = log.voters();
            List<String> next = Stream.concat(
                            voters.stream(),
                            members.all().stream()
                                    .filter(name -> !voters.contains(name))
                                    .limit(1))
                    .toList();
            LOG.info("Growing the cell to {}.", next);
            growingTo = next.size();
            RaftGroupMemberId self = division.getMemberId();
            try {
                change = division.getRaftServer()
                        .setConfigurationAsync(new SetConfigurationRequest(
                                ClientId.randomId(),
                                self.getPeerId(),
                                self.getGroupId(),
                                0,
                                next.stream().map(Members::peer).toList()))
                        .whenComplete(Growth::report);
            } catch (RaftException notNow) {
                LOG.info("The cell cannot grow yet: {}", notNow.getMessage());
            }
        }
    }

    /** Ratis does not restart the appender of a replica that it is adding, and waits for that replica for ever. */
    private boolean hasDroppedFollower() {
        DivisionInfo info = log.division().getInfo();
        int followers = (change.isDone() ? log.voters().size() : growingTo) - 1;
        boolean lacksOne =
                info.isLeaderReady() && info.getRoleInfoProto().getLeaderInfo().getFollowerInfoCount() < followers;
        looksWithoutFollower = lacksOne ? looksWithoutFollower + 1 : 0;
        return looksWithoutFollower > LOOKS_BEFORE_STEP_DOWN;
    }

    /**
     * Each must know all five first. One that restarted would otherwise ask only the old ones what it has missed. And each
     * voter must have stored the step before, so that two founders that go back in time cannot find a third like them.
     */
    private boolean agrees(String other, Members members) {
        PeerStatus status = poller.statusSince(other, System.nanoTime() - ANSWER_NANOS);
        return status != null
                && (!log.voters().contains(other) || status.last().reaches(new Position(log.term(), log.votersIndex())))
                && status.details().listed() == members.size()
                && !status.isStarting();
    }

    private static void report(RaftClientReply reply, Throwable fault) {
        Errors.reportIfFatal(fault);
        if (fault == null && reply.isSuccess()) {
            LOG.info("The cell has grown.");
        } else {
            LOG.warn(
                    "The cell has not grown, and will try again: {}",
                    String.valueOf(fault != null ? fault : reply.getException()));
        }
    }
}
