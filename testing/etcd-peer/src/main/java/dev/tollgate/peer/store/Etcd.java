package dev.tollgate.peer.store;

import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import io.etcd.jetcd.api.KVGrpc;
import io.etcd.jetcd.api.KeyValue;
import io.etcd.jetcd.api.MaintenanceGrpc;
import io.etcd.jetcd.api.MoveLeaderRequest;
import io.etcd.jetcd.api.RequestOp;
import io.etcd.jetcd.api.StatusRequest;
import io.etcd.jetcd.api.StatusResponse;
import io.etcd.jetcd.api.TxnRequest;
import io.etcd.jetcd.api.TxnResponse;
import io.etcd.jetcd.api.WatchCreateRequest;
import io.etcd.jetcd.api.WatchGrpc;
import io.etcd.jetcd.api.WatchRequest;
import io.etcd.jetcd.api.WatchResponse;
import io.grpc.ManagedChannel;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A connection to one member of etcd. A call that fails throws gRPC's {@code StatusRuntimeException}. */
public final class Etcd implements AutoCloseable {
    private static final long TIMEOUT_S = 30;
    private static final int WINDOW_BYTES = 16 << 20;

    private final ManagedChannel channel;

    public Etcd(String address) {
        channel = NettyChannelBuilder.forTarget(address)
                .usePlaintext()
                .directExecutor()
                .flowControlWindow(WINDOW_BYTES)
                .maxInboundMessageSize(Integer.MAX_VALUE)
                .build();
    }

    public ListenableFuture<TxnResponse> send(TxnRequest transaction) {
        return KVGrpc.newFutureStub(channel)
                .withDeadlineAfter(TIMEOUT_S, TimeUnit.SECONDS)
                .txn(transaction);
    }

    public TxnResponse run(TxnRequest transaction) {
        return KVGrpc.newBlockingStub(channel)
                .withDeadlineAfter(TIMEOUT_S, TimeUnit.SECONDS)
                .txn(transaction);
    }

    /** Linearizable, and all at one revision. */
    public List<KeyValue> read(List<RequestOp> ranges) {
        return found(run(TxnRequest.newBuilder().addAllSuccess(ranges).build()));
    }

    public static List<KeyValue> found(TxnResponse response) {
        return response.getResponsesList().stream()
                .flatMap(one -> one.getResponseRange().getKvsList().stream())
                .toList();
    }

    public void watch(ByteString prefix, Consumer<KeyValue> changed, Consumer<Throwable> failed) {
        StreamObserver<WatchRequest> requests = WatchGrpc.newStub(channel).watch(new StreamObserver<>() {
            @Override
            public void onNext(WatchResponse response) {
                response.getEventsList().forEach(event -> changed.accept(event.getKv()));
            }

            @Override
            public void onError(Throwable cause) {
                failed.accept(cause);
            }

            @Override
            public void onCompleted() {
                failed.accept(new IllegalStateException("etcd ended the watch"));
            }
        });
        requests.onNext(WatchRequest.newBuilder()
                .setCreateRequest(WatchCreateRequest.newBuilder().setKey(prefix).setRangeEnd(Ops.endOf(prefix)))
                .build());
    }

    public StatusResponse status() {
        return maintenance().status(StatusRequest.getDefaultInstance());
    }

    /** This member must be the leader. */
    public void handLeadershipTo(long member) {
        var unused = maintenance()
                .moveLeader(MoveLeaderRequest.newBuilder().setTargetID(member).build());
    }

    private MaintenanceGrpc.MaintenanceBlockingStub maintenance() {
        return MaintenanceGrpc.newBlockingStub(channel).withDeadlineAfter(TIMEOUT_S, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
