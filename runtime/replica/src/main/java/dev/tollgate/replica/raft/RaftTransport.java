package dev.tollgate.replica.raft;

import dev.tollgate.replica.raft.ratis.RaftListener;
import dev.tollgate.replica.raft.ratis.RaftTls;
import dev.tollgate.replica.raft.ratis.ReplicaAddresses;
import dev.tollgate.replica.raft.recovery.CheckpointKeeper;
import dev.tollgate.replica.raft.replication.Appender;
import dev.tollgate.replica.wire.WireTls;
import dev.tollgate.transport.Tls;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.jspecify.annotations.Nullable;

/** Ratis's gRPC transport, with the {@link InboundFilter}, {@link OutboundFilter}, {@link Appender} and wires fitted. */
public final class RaftTransport implements RpcType {
    private static final String PARTS = "tollgate.transport";

    record Parts(
            ReplicaAddresses addresses,
            Participant participant,
            CheckpointKeeper keeper,
            @Nullable Tls tls) {}

    static void install(Parts parts, RaftProperties properties, Parameters parameters) {
        RaftConfigKeys.Rpc.setType(properties, new RaftTransport());
        parameters.put(PARTS, parts, Parts.class);
    }

    /** Ratis makes its own instance from this. */
    @Override
    public String name() {
        return RaftTransport.class.getName();
    }

    @Override
    public ServerFactory newFactory(Parameters parameters) {
        Parts parts = parameters.get(PARTS, Parts.class);
        return new ServerFactory() {
            @Override
            public RpcType getRpcType() {
                return RaftTransport.this;
            }

            @Override
            public RaftServerRpc newRaftServerRpc(RaftServer server) {
                InboundFilter filter = new InboundFilter(server, parts.participant, parts.keeper);
                WireTls wireTls = parts.tls == null ? null : RaftTls.forWires(parts.tls);
                WireService wires = new WireService(filter, parts.participant.incarnation);
                GrpcServicesImpl.Builder grpc = GrpcServicesImpl.newBuilder()
                        .setServer(filter.asServer())
                        .setCustomizer((services, types) -> GrpcConfigKeys.Server.servicesCustomizer(parameters)
                                .customize(services, types)
                                .channelFactory(() -> RaftListener.newChannel(wireTls, wires)));
                if (parts.tls != null) {
                    grpc.setServerSslContextForServer(RaftTls.forServer(parts.tls))
                            .setServerSslContextForClient(RaftTls.forClient(parts.tls));
                }
                return new OutboundFilter(grpc.build(), parts.addresses, parts.participant, wireTls);
            }

            @Override
            public LogAppender newLogAppender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
                return new Appender(server, state, follower);
            }
        };
    }
}
