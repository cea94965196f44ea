package dev.tollgate.replica;

import dev.tollgate.ports.Ports;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.netty.NettyConfigKeys;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.rpc.SupportedRpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.NetUtils;
import org.apache.ratis.util.TimeDuration;

/** Five Ratis servers with no ledger and no filters. It takes {@link CommitBenchmark}'s arguments, then GRPC or NETTY. */
public final class BareRatisBenchmark {
    private BareRatisBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        List<RaftPeer> peers = IntStream.range(0, 5)
                .mapToObj(number -> RaftPeer.newBuilder()
                        .setId("r" + number)
                        .setAddress("127.0.0.1:" + Ports.free())
                        .build())
                .toList();
        RaftGroup group = RaftGroup.valueOf(RaftGroupId.randomId(), peers);
        List<RaftServer.Division> servers = new ArrayList<>();
        for (RaftPeer peer : peers) {
            RaftServer server = RaftServer.newBuilder()
                    .setServerId(peer.getId())
                    .setGroup(group)
                    .setStateMachine(new BaseStateMachine())
                    .setProperties(properties(peer, Path.of(arguments[0]), SupportedRpcType.valueOf(arguments[4])))
                    .setOption(RaftStorage.StartupOption.FORMAT)
                    .build();
            server.start();
            servers.add(server.getDivision(group.getGroupId()));
        }
        RaftServer.Division leader = TestCell.await(() -> servers.stream()
                .filter(server -> server.getInfo().isLeaderReady())
                .findFirst());
        ClientId client = ClientId.randomId();
        AtomicLong calls = new AtomicLong();
        CommitBenchmark.measure(
                () -> {
                    RaftClientRequest request = RaftClientRequest.newBuilder()
                            .setClientId(client)
                            .setServerId(leader.getId())
                            .setGroupId(group.getGroupId())
                            .setCallId(calls.incrementAndGet())
                            .setMessage(Message.valueOf("x".repeat(100)))
                            .setType(RaftClientRequest.writeRequestType())
                            .build();
                    if (!((RaftClientAsynchronousProtocol) leader)
                            .submitClientRequestAsync(request)
                            .get()
                            .isSuccess()) {
                        throw new IllegalStateException("The leader has changed.");
                    }
                },
                arguments);
        System.exit(0);
    }

    private static RaftProperties properties(RaftPeer peer, Path root, SupportedRpcType transport) {
        RaftProperties properties = new RaftProperties();
        int port = NetUtils.createSocketAddr(peer.getAddress()).getPort();
        RaftConfigKeys.Rpc.setType(properties, transport);
        GrpcConfigKeys.Server.setHost(properties, "127.0.0.1");
        GrpcConfigKeys.Server.setPort(properties, port);
        GrpcConfigKeys.Server.setWorkerGroupSize(properties, 1);
        GrpcConfigKeys.Client.setWorkerGroupSize(properties, 1);
        NettyConfigKeys.Server.setHost(properties, "127.0.0.1");
        NettyConfigKeys.Server.setPort(properties, port);
        RaftServerConfigKeys.setStorageDir(
                properties, List.of(root.resolve(peer.getId().toString()).toFile()));
        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, TimeDuration.ONE_SECOND);
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, TimeDuration.ONE_SECOND.multiply(1.6));
        RaftServerConfigKeys.Log.Appender.setWaitTimeMin(properties, TimeDuration.ZERO);
        RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
        RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
        return properties;
    }
}
