package dev.tollgate.replica.raft;

import static java.util.Objects.requireNonNull;

import dev.tollgate.formats.Binary;
import dev.tollgate.replica.store.Position;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * Builds and reads Ratis's messages. A status poll travels as a vote request, so that it shares Raft's connections and
 * their security: it is a pre-vote for term -1, which Ratis never sees. What Ratis has no field for goes in a field that
 * it does not know, and so passes over.
 */
final class RaftMessages {
    /** That of a sender of release 0.1, which names none. */
    static final long NO_INCARNATION = 0;

    private static final long POLL_TERM = -1;
    private static final int EXTRA_FIELD = 7400;

    private RaftMessages() {}

    static RequestVoteRequestProto poll(RaftGroupMemberId from, String to) {
        return request(from, to, POLL_TERM).toBuilder().setPreVote(true).build();
    }

    /** Adds the sender's incarnation. */
    static RaftRpcRequestProto signed(RaftRpcRequestProto header, long incarnation) {
        return header.toBuilder()
                .setUnknownFields(extra(UnknownFieldSet.Field.newBuilder().addFixed64(incarnation)))
                .build();
    }

    static long incarnation(RaftRpcRequestProto header) {
        List<Long> values = header.getUnknownFields().getField(EXTRA_FIELD).getFixed64List();
        return values.isEmpty() ? NO_INCARNATION : values.get(0);
    }

    private static UnknownFieldSet extra(UnknownFieldSet.Field.Builder field) {
        return UnknownFieldSet.newBuilder().addField(EXTRA_FIELD, field.build()).build();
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

    static boolean isPoll(RequestVoteRequestProto request) {
        return request.getCandidateTerm() == POLL_TERM;
    }

    static RequestVoteReplyProto pollReply(RequestVoteRequestProto poll, PeerStatus status) {
        ByteString details = ByteString.copyFrom(Binary.encode(requireNonNull(status.details())));
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(header(poll).setCallId(status.incarnation()).setSuccess(status.current()))
                .setTerm(status.term())
                .setLastEntry(termIndex(status.last()).toProto())
                .setUnknownFields(extra(UnknownFieldSet.Field.newBuilder().addLengthDelimited(details)))
                .build();
    }

    static PeerStatus status(RequestVoteReplyProto reply) {
        RaftRpcReplyProto header = reply.getServerReply();
        List<ByteString> details =
                reply.getUnknownFields().getField(EXTRA_FIELD).getLengthDelimitedList();
        return new PeerStatus(
                header.getCallId(),
                reply.getTerm(),
                position(TermIndex.valueOf(reply.getLastEntry())),
                header.getSuccess(),
                details.isEmpty() ? null : Binary.decode(details.get(0).toByteArray(), PeerStatus.Details.class));
    }

    static RequestVoteReplyProto grant(RequestVoteRequestProto preVote) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(header(preVote).setSuccess(true))
                .setTerm(preVote.getCandidateTerm())
                .build();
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
