package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.ServerNotReadyException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.ProtoUtils;

/** Stands between the network and Ratis, and lets in only what the restart rule allows. */
final class Gate implements InvocationHandler {
    private final RaftServer server;
    private final RestartRule rule;
    private final Candidacy candidacy;
    private final LocalLog log;
    private final CheckpointKeeper keeper;

    private Gate(RaftServer server, RestartRule rule, Candidacy candidacy, LocalLog log, CheckpointKeeper keeper) {
        this.server = server;
        this.rule = rule;
        this.candidacy = candidacy;
        this.log = log;
        this.keeper = keeper;
    }

    static RaftServer around(
            RaftServer server, RestartRule rule, Candidacy candidacy, LocalLog log, CheckpointKeeper keeper) {
        return (RaftServer) Proxy.newProxyInstance(
                RaftServer.class.getClassLoader(),
                new Class<?>[] {RaftServer.class},
                new Gate(server, rule, candidacy, log, keeper));
    }

    /** Ratis's client and admin services share the port. Nothing uses them, so they are shut. */
    @Override
    public Object invoke(Object proxy, Method method, Object[] arguments) throws IOException {
        return switch (method.getName()) {
            case "getId" -> server.getId();
            case "getProperties" -> server.getProperties();
            case "toString" -> server.toString();
            case "requestVote" -> vote((RequestVoteRequestProto) arguments[0]);
            case "appendEntriesAsync" -> append((AppendEntriesRequestProto) arguments[0]);
            case "installSnapshot" -> install((InstallSnapshotRequestProto) arguments[0]);
            case "startLeaderElection" -> takeOver((StartLeaderElectionRequestProto) arguments[0]);
            default -> throw new UnsupportedOperationException("This port serves only the replicas of its cell.");
        };
    }

    private RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
        RaftGroupId group = ProtoUtils.toRaftGroupId(request.getServerRequest().getRaftGroupId());
        String meant = request.getServerRequest().getReplyId().toStringUtf8();
        if (!log.division().getMemberId().equals(RaftGroupMemberId.valueOf(RaftPeerId.valueOf(meant), group))) {
            throw new IOException("its address leads to " + server.getId() + ", or to another cluster or cell");
        }
        if (Votes.isSurvey(request)) {
            return Votes.surveyReply(request, log.standing(rule.caughtUp()));
        }
        Position candidateLast = Votes.position(TermIndex.valueOf(request.getCandidateLastEntry()));
        if (!rule.mayVoteFor(Votes.electionTerm(request), candidateLast) || outrun(request, candidateLast)) {
            return Votes.refusal(request, rule.floorTerm());
        }
        // A Ratis candidate ignores the vote of an empty log. This one was cast as if the log reached the floor.
        return server.requestVote(request).toBuilder().clearLastEntry().build();
    }

    private boolean outrun(RequestVoteRequestProto request, Position candidateLast) {
        return request.getPreVote()
                && log.last().reaches(candidateLast)
                && candidacy.insistAgainst(
                        request.getServerRequest().getRequestorId().toStringUtf8());
    }

    private CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request) throws IOException {
        require(rule.mayFollow(request.getLeaderTerm()));
        return server.appendEntriesAsync(request);
    }

    private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request) throws IOException {
        require(rule.mayFollow(request.getLeaderTerm()));
        return keeper.answer(request, server);
    }

    private StartLeaderElectionReplyProto takeOver(StartLeaderElectionRequestProto request) throws IOException {
        require(rule.caughtUp());
        return server.startLeaderElection(request);
    }

    private void require(boolean allowed) throws ServerNotReadyException {
        if (!allowed) {
            throw new ServerNotReadyException(server.getId() + " has restarted, and cannot trust this leader yet");
        }
    }
}
