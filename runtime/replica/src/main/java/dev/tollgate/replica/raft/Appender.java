package dev.tollgate.replica.raft;

import java.time.Duration;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;

/** Feeds one follower, like Ratis's own appender, but allows that the follower may lose what it has acknowledged. */
final class Appender extends GrpcLogAppender {
    /** Once the follower has copied a checkpoint, it needs the log from there on. */
    private static final Duration CATCH_UP_TIME = Duration.ofSeconds(60);

    private final LedgerMachine machine;

    Appender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        super(server, state, follower);
        machine = (LedgerMachine) server.getStateMachine();
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
        return outbound().grpc();
    }

    private OutboundFilter outbound() {
        return (OutboundFilter) getServer().getRaftServer().getServerRpc();
    }

    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
            throws RaftLogIOException {
        // A follower that does not answer is not told to copy a checkpoint, and Ratis would then read purged entries.
        long start = getRaftLog().getStartIndex();
        boolean purged = getFollower().getNextIndex()
                < (start == RaftLog.INVALID_LOG_INDEX ? getRaftLog().getNextIndex() : start);
        AppendEntriesRequestProto request = super.newAppendEntriesRequest(callId, heartbeat || purged);
        return request == null
                ? null
                : request.toBuilder()
                        .setServerRequest(outbound().signed(request.getServerRequest()))
                        .build();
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

    /** A dead follower would hold on to the log for ever. */
    @Override
    public @Nullable TermIndex shouldNotifyToInstallSnapshot() {
        TermIndex firstInLog = answering() ? super.shouldNotifyToInstallSnapshot() : null;
        if (firstInLog != null) {
            machine.holdLog(CATCH_UP_TIME);
        }
        return firstInLog;
    }

    @Override
    public boolean hasAppendEntries() {
        return super.hasAppendEntries() && (answering() || !shouldInstallSnapshot(true));
    }

    private boolean answering() {
        return getFollower().getLastRpcResponseTime().elapsedTimeMs()
                < getServer().properties().minRpcTimeoutMs();
    }
}
