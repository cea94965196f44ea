package dev.tollgate.replica.raft;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;

/** Ratis's outgoing calls. A replica that may not stand has its vote requests refused here, before they leave. */
final class Dialler implements RaftServerRpc {
    private final GrpcServicesImpl grpc;
    private final Addresses addresses;
    private final Candidacy candidacy;
    private final RestartRule rule;
    private final PreVoteGuard canvass = new PreVoteGuard(this::callAfresh, System::nanoTime);

    Dialler(GrpcServicesImpl grpc, Addresses addresses, RestartRule rule, Candidacy candidacy) {
        this.grpc = grpc;
        this.addresses = addresses;
        this.rule = rule;
        this.candidacy = candidacy;
    }

    GrpcServicesImpl grpc() {
        return grpc;
    }

    @Override
    public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
        if (!rule.mayStand(Votes.electionTerm(request)) || (request.getPreVote() && !candidacy.stand())) {
            return Votes.refusal(request, rule.floorTerm());
        }
        return canvass.ask(request);
    }

    /** After a failure gRPC refuses calls for up to two minutes, though the peer may be back. So it is dialled anew. */
    RequestVoteReplyProto callAfresh(RequestVoteRequestProto request) throws IOException {
        try {
            return grpc.requestVote(request);
        } catch (StatusRuntimeException fault) {
            Status.Code code = fault.getStatus().getCode();
            if (code != Status.Code.UNAVAILABLE && code != Status.Code.DEADLINE_EXCEEDED) {
                throw fault;
            }
            grpc.getProxies()
                    .resetProxy(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
            return grpc.requestVote(request);
        }
    }

    @Override
    public void addRaftPeers(Collection<RaftPeer> peers) {
        grpc.addRaftPeers(peers.stream()
                .map(peer -> RaftPeer.newBuilder(peer)
                        .setAddress(addresses.target(peer.getId().toString()))
                        .build())
                .toList());
    }

    @Override
    public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
        return grpc.appendEntries(request);
    }

    @Override
    public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
        return grpc.installSnapshot(request);
    }

    @Override
    public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
            throws IOException {
        return grpc.startLeaderElection(request);
    }

    @Override
    public void handleException(RaftPeerId peer, Exception fault, boolean reconnect) {
        grpc.handleException(peer, fault, reconnect);
    }

    @Override
    public RpcType getRpcType() {
        return grpc.getRpcType();
    }

    @Override
    public InetSocketAddress getInetSocketAddress() {
        return grpc.getInetSocketAddress();
    }

    @Override
    public void start() throws IOException {
        grpc.start();
    }

    @Override
    public void close() throws IOException {
        grpc.close();
    }
}
