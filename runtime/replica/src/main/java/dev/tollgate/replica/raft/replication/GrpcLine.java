package dev.tollgate.replica.raft.replication;

import dev.tollgate.replica.raft.ratis.RatisPrivates;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.grpc.RaftServerProtocolServiceGrpc.RaftServerProtocolServiceStub;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.stub.CallStreamObserver;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.apache.ratis.util.PeerProxyMap;

/**
 * Ratis's own streams, which every release serves. Entries share the polls' connection, so they reach the process that the polls
 * have reached. Heartbeats have another, so that they pass while a follower holds entries back.
 */
final class GrpcLine implements Line {
    private static final long NOTICE_MS = 3000;

    private final RaftServerProtocolServiceStub stub;
    private final CallStreamObserver<AppendEntriesRequestProto> entries;
    private final CallStreamObserver<AppendEntriesRequestProto> heartbeats;
    private boolean hasSentEntries;
    private boolean hasSentHeartbeat;
    private volatile boolean hasBeenAnswered;

    GrpcLine(GrpcServicesImpl grpc, RaftPeerId follower, Listener listener) throws IOException {
        PeerProxyMap<?> proxies = grpc.getProxies();
        Object client = proxies.getProxy(follower);
        stub = (RaftServerProtocolServiceStub) RatisPrivates.read(client, "asyncStub");
        entries = open(stub, listener);
        heartbeats = open((RaftServerProtocolServiceStub) RatisPrivates.read(client, "hbAsyncStub"), listener);
    }

    private CallStreamObserver<AppendEntriesRequestProto> open(RaftServerProtocolServiceStub on, Listener listener) {
        // After a failure gRPC refuses calls for up to two minutes, though the follower may be back.
        ((ManagedChannel) on.getChannel()).resetConnectBackoff();
        return (CallStreamObserver<AppendEntriesRequestProto>) on.appendEntries(new StreamObserver<>() {
            @Override
            public void onNext(AppendEntriesReplyProto reply) {
                hasBeenAnswered = true;
                listener.answered(GrpcLine.this, reply);
            }

            @Override
            public void onError(Throwable cause) {
                listener.broke(GrpcLine.this, cause);
            }

            @Override
            public void onCompleted() {
                listener.broke(GrpcLine.this, new IOException("the follower has ended the stream"));
            }
        });
    }

    /** The first request does not wait for the connection. The second waits for a sign that the follower listens. */
    @Override
    public boolean isReady() {
        return !hasSentEntries || (hasBeenAnswered && entries.isReady());
    }

    @Override
    public void send(AppendEntriesRequestProto request) {
        if (request.getEntriesCount() > 0) {
            hasSentEntries = true;
            entries.onNext(request);
        } else if (!hasSentHeartbeat || heartbeats.isReady()) {
            hasSentHeartbeat = true;
            heartbeats.onNext(request);
        }
    }

    /** Tells the follower to copy a checkpoint, and waits for its answer. Any thread may call it. */
    InstallSnapshotReplyProto ask(InstallSnapshotRequestProto notice) throws IOException, InterruptedException {
        CompletableFuture<InstallSnapshotReplyProto> answer = new CompletableFuture<>();
        StreamObserver<InstallSnapshotRequestProto> call = stub.withDeadlineAfter(NOTICE_MS, TimeUnit.MILLISECONDS)
                .installSnapshot(new StreamObserver<>() {
                    @Override
                    public void onNext(InstallSnapshotReplyProto reply) {
                        answer.complete(reply);
                    }

                    @Override
                    public void onError(Throwable cause) {
                        answer.completeExceptionally(cause);
                    }

                    @Override
                    public void onCompleted() {
                        answer.completeExceptionally(new IOException("the follower gave no answer"));
                    }
                });
        call.onNext(notice);
        call.onCompleted();
        try {
            return answer.get();
        } catch (ExecutionException fault) {
            throw new IOException(fault);
        }
    }

    @Override
    public void close() {
        entries.onCompleted();
        heartbeats.onCompleted();
    }
}
