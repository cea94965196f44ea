package dev.tollgate.replica.raft;

import java.time.Duration;
import org.apache.ratis.grpc.server.GrpcLogAppender;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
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

    private static final long GIVE_UP_MS = 8000;

    private final LedgerMachine machine;

    Appender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        super(server, state, follower);
        machine = (LedgerMachine) server.getStateMachine();
        outbound().feedWith(this);
    }

    @Override
    public GrpcServicesImpl getServerRpc() {
        return outbound().grpc();
    }

    private OutboundFilter outbound() {
        return (OutboundFilter) getServer().getRaftServer().getServerRpc();
    }

    @Override
    public synchronized @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
            throws RaftLogIOException {
        if (getLeaderState().isFollowerBootstrapping(getFollower()) && isLongSilent()) {
            // Ratis gives up adding a silent replica only when it next looks, and a busy leader looks only on this
            // call.
            getLeaderState().onFollowerSuccessAppendEntries(getFollower());
        }
        // A follower that does not answer is not told to copy a checkpoint, and Ratis would then read purged entries.
        long start = getRaftLog().getStartIndex();
        boolean purged = getFollower().getNextIndex()
                < (start == RaftLog.INVALID_LOG_INDEX ? getRaftLog().getNextIndex() : start);
        AppendEntriesRequestProto request;
        try {
            request = super.newAppendEntriesRequest(callId, heartbeat || purged || !counts());
        } catch (RaftLogIOException fault) {
            // Ratis starts another appender, which would fail at the same entry.
            outbound().foundUnreadable();
            throw fault;
        }
        return request == null
                ? null
                : request.toBuilder()
                        .setServerRequest(outbound().signed(request.getServerRequest()))
                        .build();
    }

    @Override
    public InstallSnapshotRequestProto newInstallSnapshotNotificationRequest(TermIndex firstInLog) {
        InstallSnapshotRequestProto notice = super.newInstallSnapshotNotificationRequest(firstInLog);
        return notice.toBuilder()
                .setServerRequest(outbound().signed(notice.getServerRequest()))
                .build();
    }

    /** Ratis never goes back before the last acknowledged entry, and so would never refill an old disk. */
    @Override
    protected synchronized long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
        if (replyNextIndex <= getFollower().getMatchIndex()) {
            // The one way to lower the match index. It also sets the next index to 0, which no request must see.
            long next = getFollower().getNextIndex();
            getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
            getFollower().updateNextIndex(next);
        }
        long asked = super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
        return outbound()
                .staleTail()
                .skip(getFollowerId().toString(), getFollower().getMatchIndex(), asked);
    }

    /** A dead follower would hold on to the log for ever. */
    @Override
    public synchronized @Nullable TermIndex shouldNotifyToInstallSnapshot() {
        TermIndex firstInLog = answering() && counts() ? super.shouldNotifyToInstallSnapshot() : null;
        if (firstInLog != null) {
            machine.holdLog(CATCH_UP_TIME);
        }
        return firstInLog;
    }

    @Override
    public boolean hasAppendEntries() {
        return super.hasAppendEntries() && counts() && (answering() || !shouldInstallSnapshot(true));
    }

    /** Ratis starts a new follower's silence at its longest timeout. */
    private boolean isLongSilent() {
        return getFollower().getLastRpcResponseTime().elapsedTimeMs()
                > getServer().properties().maxRpcTimeoutMs() + GIVE_UP_MS;
    }

    private boolean answering() {
        return getFollower().getLastRpcResponseTime().elapsedTimeMs()
                < getServer().properties().minRpcTimeoutMs();
    }

    /** A replaced process gets only heartbeats, which it cannot acknowledge entries with. */
    private boolean counts() {
        return outbound().mayCount(getFollowerId().toString());
    }
}
