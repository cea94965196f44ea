package dev.tollgate.replica.raft.ratis;

import dev.tollgate.formats.Binary;
import dev.tollgate.replica.raft.peers.PeerStatus;
import dev.tollgate.replica.raft.peers.Roster;
import dev.tollgate.replica.raft.peers.Vitals;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Starts.Start;
import dev.tollgate.replica.store.Voters;
import java.io.IOException;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;

/**
 * Builds and reads Ratis's messages. A status poll travels as a vote request, so that it shares Raft's connections and
 * their security: it is a pre-vote for term -1, which Ratis never sees. What Ratis has no field for goes in a field that
 * it does not know, and so passes over.
 */
public final class RaftMessages {
    /** Such a process does not say which it is, so it could be taken for the one that has replaced it. */
    private static final String TOO_OLD = "runs the first release, which cannot run beside this one. Stop all the"
            + " cell's replicas, and start them on this release";

    private static final long POLL_TERM = -1;
    private static final int EXTRA_FIELD = 7400;

    private RaftMessages() {}

    /** It carries the asker's vitals, since a replica with a very slow disk can ask, but cannot answer in time. */
    public static RequestVoteRequestProto poll(RaftGroupMemberId from, String to, Vitals vitals) {
        ByteString encoded = ByteString.copyFrom(Binary.encode(vitals));
        return request(from, to, POLL_TERM).toBuilder()
                .setPreVote(true)
                .setUnknownFields(extra(UnknownFieldSet.Field.newBuilder().addLengthDelimited(encoded)))
                .build();
    }

    /** Null from release 0.5.0. */
    public static @Nullable Vitals vitals(RequestVoteRequestProto poll) {
        List<ByteString> encoded = poll.getUnknownFields().getField(EXTRA_FIELD).getLengthDelimitedList();
        return encoded.isEmpty() ? null : Binary.decode(encoded.get(0).toByteArray(), Vitals.class);
    }

    /** Adds the sender's incarnation, its number in the {@link Roster}, and whether it has joined. */
    public static RaftRpcRequestProto signed(RaftRpcRequestProto header, Roster.Claim sender) {
        return header.toBuilder()
                .setUnknownFields(extra(UnknownFieldSet.Field.newBuilder()
                        .addFixed64(sender.start().incarnation())
                        .addFixed64(sender.start().number())
                        .addFixed64(sender.joined() ? 1 : 0)))
                .build();
    }

    public static boolean isSigned(RaftRpcRequestProto header) {
        return header.getUnknownFields().hasField(EXTRA_FIELD);
    }

    /** A process that does not say whether it has joined may have. */
    public static Roster.Claim sender(RaftRpcRequestProto header) throws IOException {
        List<Long> values = header.getUnknownFields().getField(EXTRA_FIELD).getFixed64List();
        if (values.isEmpty()) {
            throw new IOException(header.getRequestorId().toStringUtf8() + " " + TOO_OLD);
        }
        Start start = new Start(values.size() > 1 ? values.get(1) : 0, values.get(0));
        return new Roster.Claim(start, values.size() < 3 || values.get(2) != 0);
    }

    /** Tells the leader that this replica's Raft port also takes wires. Release 0.5.0 neither says so nor looks. */
    public static AppendEntriesReplyProto offeringWire(AppendEntriesReplyProto reply) {
        return reply.toBuilder()
                .setUnknownFields(extra(UnknownFieldSet.Field.newBuilder().addVarint(1)))
                .build();
    }

    public static boolean offersWire(AppendEntriesReplyProto reply) {
        return reply.getUnknownFields().hasField(EXTRA_FIELD);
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

    /** What a leader would send, but it commits nothing. */
    public static AppendEntriesRequestProto append(
            RaftGroupMemberId from, String to, long term, Position previous, List<LogEntryProto> entries) {
        AppendEntriesRequestProto.Builder request = AppendEntriesRequestProto.newBuilder()
                .setServerRequest(header(from, to))
                .setLeaderTerm(term)
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .addAllEntries(entries);
        if (!previous.equals(Position.NONE)) {
            request.setPreviousLog(termIndex(previous).toProto());
        }
        return request.build();
    }

    /** What a leader would send whose log goes on from that checkpoint. */
    public static InstallSnapshotRequestProto notice(
            RaftGroupMemberId from, String to, long term, Position checkpoint, Voters voters) {
        return InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(header(from, to))
                .setLeaderTerm(term)
                .setNotification(InstallSnapshotRequestProto.NotificationProto.newBuilder()
                        .setFirstAvailableTermIndex(TermIndex.valueOf(checkpoint.term(), checkpoint.index() + 1)
                                .toProto()))
                .setLastRaftConfigurationLogEntryProto(StoredVoters.entry(voters))
                .build();
    }

    public static RequestVoteRequestProto request(RaftGroupMemberId from, String to, long term) {
        return RequestVoteRequestProto.newBuilder()
                .setServerRequest(header(from, to))
                .setCandidateTerm(term)
                .build();
    }

    public static boolean isPoll(RequestVoteRequestProto request) {
        return request.getCandidateTerm() == POLL_TERM;
    }

    public static RequestVoteReplyProto pollReply(RequestVoteRequestProto poll, PeerStatus status) {
        ByteString details = ByteString.copyFrom(Binary.encode(status.details()));
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(header(poll).setCallId(status.incarnation()).setSuccess(status.current()))
                .setTerm(status.term())
                .setLastEntry(termIndex(status.last()).toProto())
                .setUnknownFields(extra(UnknownFieldSet.Field.newBuilder().addLengthDelimited(details)))
                .build();
    }

    public static PeerStatus status(RequestVoteReplyProto reply) throws IOException {
        RaftRpcReplyProto header = reply.getServerReply();
        List<ByteString> details =
                reply.getUnknownFields().getField(EXTRA_FIELD).getLengthDelimitedList();
        if (details.isEmpty()) {
            throw new IOException("it " + TOO_OLD);
        }
        return new PeerStatus(
                header.getCallId(),
                reply.getTerm(),
                position(TermIndex.valueOf(reply.getLastEntry())),
                header.getSuccess(),
                Binary.decode(details.get(0).toByteArray(), PeerStatus.Details.class));
    }

    public static RequestVoteReplyProto grant(RequestVoteRequestProto preVote) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(header(preVote).setSuccess(true))
                .setTerm(preVote.getCandidateTerm())
                .build();
    }

    /** A candidate in an earlier term than {@code term} moves up to it. */
    public static RequestVoteReplyProto refusal(RequestVoteRequestProto request, long term) {
        return RequestVoteReplyProto.newBuilder()
                .setServerReply(header(request))
                .setTerm(term)
                .build();
    }

    /** Takes an acknowledgement back, and tells its leader of the later term. */
    public static AppendEntriesReplyProto notLeader(AppendEntriesReplyProto success, long term) {
        return success.toBuilder()
                .setServerReply(success.getServerReply().toBuilder().setSuccess(false))
                .setResult(AppendEntriesReplyProto.AppendResult.NOT_LEADER)
                .setMatchIndex(RaftLog.INVALID_LOG_INDEX)
                .setTerm(term)
                .build();
    }

    /** A pre-vote carries the candidate's present term, and asks about the next. */
    public static long electionTerm(RequestVoteRequestProto request) {
        return request.getCandidateTerm() + (request.getPreVote() ? 1 : 0);
    }

    /** Ratis gives an empty log as null, or as term 0. */
    public static Position position(@Nullable TermIndex entry) {
        return entry == null || entry.getTerm() == 0 ? Position.NONE : new Position(entry.getTerm(), entry.getIndex());
    }

    public static TermIndex termIndex(Position position) {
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

    public static RaftRpcReplyProto.Builder replyHeader(RaftRpcRequestProto asked) {
        return RaftRpcReplyProto.newBuilder()
                .setRequestorId(asked.getRequestorId())
                .setReplyId(asked.getReplyId())
                .setRaftGroupId(asked.getRaftGroupId())
                .setCallId(asked.getCallId());
    }
}
