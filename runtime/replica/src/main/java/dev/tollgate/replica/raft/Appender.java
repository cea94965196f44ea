package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.Checkpoints;
import java.time.Duration;
import java.util.stream.StreamSupport;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/** Feeds one follower, like Ratis's own appender, but allows that the follower may lose what it has acknowledged. */
final class Appender extends GrpcLogAppender {
    /** After the last piece of a checkpoint is sent, the follower needs the log from there on. */
    private static final Duration CATCH_UP_TIME = Duration.ofSeconds(60);

    private final Checkpoints checkpoints;

    Appender(RaftServer.Division server, LeaderState state, FollowerInfo follower, Checkpoints checkpoints) {
        super(server, state, follower);
        this.checkpoints = checkpoints;
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
        return ((Dialler) getServer().getRaftServer().getServerRpc()).grpc();
    }

    /** Ratis never goes back before the last acknowledged entry, and so would never refill an old disk. */
    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
        if (replyNextIndex <= getFollower().getMatchIndex()) {
            // The one way to lower the match index.
            getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
        }
        return super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
    }

    /** A transfer to a dead follower would hold on to the log for ever, and take long to fail. */
    @Override
    public @Nullable SnapshotInfo shouldInstallSnapshot() {
        return answering() ? super.shouldInstallSnapshot() : null;
    }

    @Override
    public boolean hasAppendEntries() {
        return super.hasAppendEntries() && (answering() || !shouldInstallSnapshot(true));
    }

    private boolean answering() {
        return getFollower().getLastRpcResponseTime().elapsedTimeMs()
                < getServer().properties().minRpcTimeoutMs();
    }

    @Override
    public Iterable<InstallSnapshotRequestProto> newInstallSnapshotRequests(String requestId, SnapshotInfo snapshot) {
        checkpoints.keepFor(CATCH_UP_TIME);
        Iterable<InstallSnapshotRequestProto> pieces = super.newInstallSnapshotRequests(requestId, snapshot);
        return () -> StreamSupport.stream(pieces.spliterator(), false)
                .peek(piece -> checkpoints.keepFor(CATCH_UP_TIME))
                .iterator();
    }
}
