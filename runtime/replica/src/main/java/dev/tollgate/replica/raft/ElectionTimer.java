package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.Position;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.jspecify.annotations.Nullable;

/**
 * Starts an election as soon as one is due. Ratis looks only once in each timeout, and so takes up to two to notice that
 * a leader has gone. This only saves time: the votes are asked and given by Raft's rules and the restart rule, as ever.
 */
final class ElectionTimer {
    private static final long PERIOD_MS = 100;

    /** By now the other followers have given up on the leader too, and would vote. */
    private static final long SILENCE_MS = Settings.ELECTION_MIN_MS + 150;

    /** Each rank waits this much longer, so that the votes of a distant rival come first. */
    private static final long TURN_MS = 300;

    private final Members members;
    private final RestartRule rule;
    private final LocalLog log;
    private final Dialler dialler;
    private boolean wasDue;

    ElectionTimer(Members members, RestartRule rule, LocalLog log, Dialler dialler) {
        this.members = members;
        this.rule = rule;
        this.log = log;
        this.dialler = dialler;
    }

    /** It takes two looks, since the first may come right after a pause of this process. Returns the next pause. */
    long step() throws IOException {
        DivisionInfo info = log.division().getInfo();
        long term = info.getCurrentTerm();
        RaftPeerId leader = info.getLeaderId();
        Position last = log.last();
        boolean due = due(term, last);
        if (due && wasDue && wouldWin(term, last, leader) && due(term, last)) {
            RaftGroupMemberId self = log.division().getMemberId();
            log.division()
                    .getRaftServer()
                    .startLeaderElection(Votes.takeOver(leader != null ? leader : self.getPeerId(), self, last));
        }
        wasDue = due;
        return PERIOD_MS;
    }

    private boolean due(long term, Position last) {
        DivisionInfo info = log.division().getInfo();
        // Ratis takes the order to stand only if the log has an entry of the present term.
        boolean endsInTerm = !last.equals(Position.NONE) && last.term() == term;
        if (!info.isFollower() || info.getCurrentTerm() != term || !endsInTerm || !rule.mayStand(term + 1)) {
            return false;
        }
        RaftPeerId leader = info.getLeaderId();
        if (leader == null) {
            // The whole cell may just have restarted, and then there is no leader to wait for.
            return term == rule.floorTerm() && members.self().equals(members.preferred());
        }
        long silenceMs =
                info.getRoleInfoProto().getFollowerInfo().getLeaderInfo().getLastRpcElapsedTimeMs();
        return silenceMs > SILENCE_MS + TURN_MS * members.rankAfter(leader.toString());
    }

    /** A pre-vote, so that a replica that alone has lost touch disturbs nobody. */
    private boolean wouldWin(long term, Position last, @Nullable RaftPeerId silent) {
        long needed = members.others().size() / 2;
        return members.others().stream()
                        .filter(other -> !RaftPeerId.valueOf(other).equals(silent) && wouldVote(other, term, last))
                        .limit(needed)
                        .count()
                == needed;
    }

    private boolean wouldVote(String other, long term, Position last) {
        try {
            RequestVoteReplyProto reply =
                    dialler.requestVote(Votes.preVote(log.division().getMemberId(), other, term, last));
            return reply.getServerReply().getSuccess() && reply.getTerm() <= term;
        } catch (IOException | StatusRuntimeException unreachable) {
            return false;
        }
    }
}
