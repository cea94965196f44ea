package dev.tollgate.replica.raft.membership;

import dev.tollgate.replica.raft.peers.Members;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.StatusPoller;
import dev.tollgate.replica.raft.ratis.LocalLog;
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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Ratis change the voters: from three to the five that the configuration files list, which is checked in
 * testing/spin/growth, or in a cell with standbys as {@link Swaps} says.
 *
 * <p>It adds or removes one at a time, so that majorities before and after a step always meet. Ratis's joint consensus is not
 * safe for two: a new leader drops the old voters before they have stored the change. A cell without standbys never removes
 * one, so the replicas in its files include those of every earlier log, and the restart rule needs to know no more.
 */
public final class Growth {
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

    public Growth(LocalLog log, StatusPoller poller) {
        this.log = log;
        this.poller = poller;
    }

    /** One that is being fed can cease to be a voter at any moment, such as right after a slow install. */
    public void guardNonVoter(Members members, boolean beingFed) throws IOException {
        if (log.electionPause.review(members.self(), beingFed)
                && log.division().getInfo().isCandidate()) {
            // Its timer fired meanwhile, and no election began. Only a later term makes it a follower again.
            log.saveTerm(log.term() + 1);
        }
    }

    /**
     * A newcomer may copy this leader's ledger, and would then back it against the other voters. So the voters change only
     * while {@code hasCellsLedger}.
     */
    public void step(Members members, Swaps swaps, boolean hasCellsLedger) throws IOException {
        if (hasDroppedFollower()) {
            LOG.warn("Giving up the lead, so that the next leader feeds every replica.");
            log.transferLeadership(null, STEP_DOWN_MS);
        } else if (change.isDone() && log.division().getInfo().isLeaderReady() && !log.votersAreChanging()) {
            List<String> next = members.hasStandbys()
                    ? swaps.next(members, hasCellsLedger)
                    : hasCellsLedger ? withOneMore(members) : null;
            if (next != null) {
                changeTo(next);
            }
        }
    }

    private @Nullable List<String> withOneMore(Members members) {
        List<String> voters = log.voters();
        if (voters.size() >= members.size()) {
            return null;
        }
        members.others().forEach(poller::poll);
        Stream<String> newcomer =
                members.all().stream().filter(name -> !voters.contains(name)).limit(1);
        return members.others().stream().allMatch(other -> agrees(other, members))
                ? Stream.concat(voters.stream(), newcomer).toList()
                : null;
    }

    private void changeTo(List<String> next) throws IOException {
        LOG.info("Changing the voters to {}.", next);
        growingTo = next.size();
        RaftGroupMemberId self = log.division().getMemberId();
        try {
            change = log.division()
                    .getRaftServer()
                    .setConfigurationAsync(new SetConfigurationRequest(
                            ClientId.randomId(),
                            self.getPeerId(),
                            self.getGroupId(),
                            0,
                            next.stream().map(Members::peer).toList()))
                    .whenComplete(Growth::report);
        } catch (RaftException notNow) {
            LOG.info("The voters cannot change yet: {}", notNow.getMessage());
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
                && status.lineup() == null
                && (!log.voters().contains(other) || status.last().reaches(new Position(log.term(), log.votersIndex())))
                && status.details().listed() == members.size()
                && !status.isStarting();
    }

    private static void report(RaftClientReply reply, Throwable fault) {
        Errors.reportIfFatal(fault);
        if (fault == null && reply.isSuccess()) {
            LOG.info("The voters have changed.");
        } else {
            LOG.warn(
                    "The voters have not changed, and the cell will try again: {}",
                    String.valueOf(fault != null ? fault : reply.getException()));
        }
    }
}
