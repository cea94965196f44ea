package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.Position;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * Builds and reads Ratis's vote messages. A survey travels as one too, so that it shares Raft's connections and their
 * security: it is a pre-vote for term -1, which Ratis never sees.
 */
final class Votes {
    private static final long SURVEY_TERM = -1;

    private Votes() {}

    static RequestVoteRequestProto survey(RaftGroupMemberId from, String to) {
        return request(from, to, SURVEY_TERM).toBuilder().setPreVote(true).build();
    }

    static RequestVoteRequestProto surveyBefore(RequestVoteRequestProto preVote) {
        return preVote.toBuilder().setCandidateTerm(SURVEY_TERM).build();
    }

    static RequestVoteRequestProto preVote(RaftGroupMemberId from, String to, long term, Position last) {
        return request(from, to, term).toBuilder()
                .setPreVote(true)
                .setCandidateLastEntry(termIndex(last).toProto())
                .build();
    }

    /** What a leader sends to the replica that should stand at once. */
    static StartLeaderElectionRequestProto takeOver(RaftPeerId leader, RaftGroupMemberId heir, Position last) {
        return StartLeaderElectionRequestProto.newBuilder()
                .setServerRequest(header(
                        RaftGroupMemberId.valueOf(leader, heir.getGroupId()),
                        heir.getPeerId().toString()))
                .setLeaderLastEntry(termIndex(last).toProto())
                .build();
    }

    static RequestVoteRequestProto request(RaftGroupMemberId from, String to, long term) {
        return RequestVoteRequestProto.newBuilder()
                .setServerRequest(header(from, to))
                .setCandidateTerm(term)
                .build();
    }

    static boolean isSurvey(RequestVoteRequestProto request) {
        return request.getCandidateTerm() == SURVEY_TERM;
    }

    static RequestVoteReplyProto surveyReply(RequestVoteRequestProto survey, Standing standing) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(header(survey).setCallId(standing.incarnation()).setSuccess(standing.current()))
                .setTerm(standing.term())
                .setLastEntry(termIndex(standing.last()).toProto())
                .build();
    }

    static Standing standing(RequestVoteReplyProto reply) {
        RaftRpcReplyProto header = reply.getServerReply();
        Position last = position(TermIndex.valueOf(reply.getLastEntry()));
        return new Standing(header.getCallId(), reply.getTerm(), last, header.getSuccess());
    }

    /** A candidate in an earlier term than {@code term} moves up to it. */
    static RequestVoteReplyProto refusal(RequestVoteRequestProto request, long term) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(header(request))
                .setTerm(term)
                .build();
    }

    /** A pre-vote carries the candidate's present term, and asks about the next. */
    static long electionTerm(RequestVoteRequestProto request) {
        return request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
    }

    /** Ratis gives an empty log as null, or as term 0. */
    static Position position(@Nullable TermIndex entry) {
        return entry == null || entry.getTerm() == 0 ? Position.NONE : new Position(entry.getTerm(), entry.getIndex());
    }

    static TermIndex termIndex(Position position) {
        return TermIndex.valueOf(position.term(), position.index());
    }

    private static RaftRpcRequestProto.Builder header(RaftGroupMemberId from, String to) {
        return RaftRpcRequestProto.newBuilder()
                .setRequestorId(from.getPeerId().toByteString())
                .setReplyId(RaftPeerId.valueOf(to).toByteString())
                .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(from.getGroupId()));
    }

    private static RaftRpcReplyProto.Builder header(RequestVoteRequestProto request) {
        return replyHeader(request.getServerRequest());
    }

    static RaftRpcReplyProto.Builder replyHeader(RaftRpcRequestProto asked) {
        return RaftRpcReplyProto.newBuilder()
                .setRequestorId(asked.getRequestorId())
                .setReplyId(asked.getReplyId())
                .setRaftGroupId(asked.getRaftGroupId())
                .setCallId(asked.getCallId());
    }
}
