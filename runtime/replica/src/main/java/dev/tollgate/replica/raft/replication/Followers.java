package dev.tollgate.replica.raft.replication;

import java.io.IOException;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.leader.LogAppender;

/** How an {@link Appender} reaches its follower. Ratis builds each appender, and gives it this as the server's outgoing calls. */
public interface Followers {
    GrpcServicesImpl grpc();

    WireLine dial(String name, Line.Listener listener) throws IOException;

    /** Whether that replica's address leads to the latest process of its name. */
    boolean mayCount(String name);

    /** Whether that process was the last to answer a poll under the name. */
    boolean reaches(String name, long incarnation);

    RaftRpcRequestProto signed(RaftRpcRequestProto header);

    StaleTail staleTail();

    void feedWith(LogAppender appender);

    void foundUnreadable();
}
