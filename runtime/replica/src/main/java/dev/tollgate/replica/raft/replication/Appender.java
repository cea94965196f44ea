package dev.tollgate.replica.raft.replication;

import dev.tollgate.replica.raft.machine.LedgerMachine;
import dev.tollgate.replica.raft.ratis.RaftMessages;
import dev.tollgate.replica.raft.ratis.Wakeup;
import dev.tollgate.transport.Errors;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Feeds one follower, and allows that it may lose what it has acknowledged. While the follower keeps up, the thread that logs an
 * entry also sends it. The appender's own thread does the rest: heartbeats, catching up, notices and retries.
 */
public final class Appender extends LogAppenderBase implements Line.Listener {
    private static final Logger FAULTS = LoggerFactory.getLogger(Appender.class);

    /** Once the follower has copied a checkpoint, it needs the log from there on. */
    private static final Duration CATCH_UP_TIME = Duration.ofSeconds(60);

    private static final long GIVE_UP_MS = 8000;
    private static final int QUICK_RETRIES = 3;
    private static final long QUICK_RETRY_MS = 10;
    private static final long RETRY_MS = 200;

    /** A follower that lacks no more entries than this keeps up, so they are still in memory. */
    private static final int KEEPING_UP_ENTRIES = 4;

    private final LedgerMachine machine;
    private final Committer committer;
    private final Wakeup wakeup = new Wakeup(this);
    private final AtomicLong calls = new AtomicLong();

    /** Guards what follows, and the follower's indexes. Ratis's own lock is never taken under it. */
    private final Lock lock = new ReentrantLock();

    private final Lines lines;
    private final Unanswered unanswered = new Unanswered();

    /** Where sending last began, and with which call. A refusal of an earlier call is old news. */
    private long beganAtIndex;

    private long beganAtCall;
    private int faultsInARow;
    private boolean lineWasBroken;
    private volatile long retryAtNanos = System.nanoTime();

    public Appender(RaftServer.Division server, LeaderState state, FollowerInfo follower) {
        super(server, state, follower);
        machine = (LedgerMachine) server.getStateMachine();
        committer = new Committer(server, state);
        lines = new Lines(outbound(), follower.getId(), this);
        beganAtIndex = follower.getNextIndex();
        outbound().feedWith(this);
    }

    private Followers outbound() {
        return (Followers) getServerRpc();
    }

    @Override
    public void run() throws IOException, InterruptedException {
        try {
            while (isRunning()) {
                wakeup.await(step(), TimeUnit.MILLISECONDS);
                getLeaderState().checkHealth(getFollower());
            }
        } finally {
            locked(lines::close);
        }
    }

    /** Returns the milliseconds until the next step. */
    private long step() throws IOException, InterruptedException {
        TermIndex firstInLog = msUntilRetry() == 0 ? shouldNotifyToInstallSnapshot() : null;
        if (firstInLog != null) {
            sendNotice(firstInLog);
        }
        lock.lockInterruptibly();
        try {
            Line stale = lines.stale();
            if (stale != null) {
                broke(stale, new IOException("the wire is silent, or leads to another process"));
            }
            if (!lines.isOnWire()) {
                unanswered.forgetOld();
            }
            long retryMs = msUntilRetry();
            if (retryMs > 0) {
                return retryMs;
            }
            boolean isOutOfTouch = lineWasBroken && faultsInARow > QUICK_RETRIES;
            if (firstInLog != null || getHeartbeatWaitTimeMs() <= 0) {
                sendHeartbeat();
            }
            if (firstInLog == null && !isOutOfTouch && sendEntries()) {
                return 0;
            }
            // No event says that a line has drained, or that a poll has shown the follower to count.
            return isBehind() && answering() && !isOutOfTouch ? QUICK_RETRY_MS : getHeartbeatWaitTimeMs();
        } finally {
            lock.unlock();
        }
    }

    /** Ratis calls this after each append, and after each commit with its own lock held. */
    @Override
    public void notifyLogAppender() {
        if (isBehind() && (Thread.holdsLock(getServer()) || !sendAtOnce())) {
            wakeup.signal();
        }
    }

    /** False if the appender's own thread must look. */
    private boolean sendAtOnce() {
        if (!lock.tryLock()) {
            return false;
        }
        try {
            if (msUntilRetry() > 0) {
                return true;
            }
            boolean keepsUp = getFollower().getNextIndex() >= getRaftLog().getNextIndex() - KEEPING_UP_ENTRIES;
            return lines.isOnWire() && keepsUp && !shouldInstallSnapshot(true) && sendEntries() && !isBehind();
        } catch (IOException | RuntimeException fault) {
            FAULTS.debug("{} leaves a request to its own thread.", this, fault);
            return false;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void triggerHeartbeat() {
        super.triggerHeartbeat();
        wakeup.signal();
    }

    private void sendHeartbeat() throws IOException {
        resetHeartbeatTrigger();
        AppendEntriesRequestProto heartbeat = newAppendEntriesRequest(calls.getAndIncrement(), true);
        if (heartbeat != null && isRunning()) {
            lines.forHeartbeat().send(heartbeat);
        }
        getFollower().updateLastRpcSendTime(true);
    }

    /** True if it has sent some. */
    private boolean sendEntries() throws IOException {
        Line line = isRunning() && hasAppendEntries() ? lines.forEntries(!unanswered.isEmpty()) : null;
        if (line == null || !line.isReady() || unanswered.isFull()) {
            return false;
        }
        AppendEntriesRequestProto request = newAppendEntriesRequest(calls.getAndIncrement(), false);
        if (request == null || request.getEntriesCount() == 0 || !isRunning()) {
            return false;
        }
        unanswered.add(request);
        getFollower()
                .increaseNextIndex(
                        request.getEntries(request.getEntriesCount() - 1).getIndex() + 1);
        line.send(request);
        getFollower().updateLastRpcSendTime(false);
        return true;
    }

    @Override
    public @Nullable AppendEntriesRequestProto newAppendEntriesRequest(long callId, boolean heartbeat)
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
                        .clearCommitInfos()
                        .build();
    }

    @Override
    public void answered(Line line, AppendEntriesReplyProto reply) {
        try {
            if (takeNote(line, reply)) {
                committer.acknowledged(getFollower());
            } else if (reply.getResult() == AppendResult.NOT_LEADER) {
                onFollowerTerm(reply.getTerm());
            }
        } catch (RuntimeException fault) {
            // Ratis checks that its term is still the one that it led.
            Errors.reportIfFatal(fault);
            broke(line, fault);
        }
        if (isBehind()) {
            wakeup.signal();
        }
    }

    /** True if the follower has acknowledged more. */
    private boolean takeNote(Line line, AppendEntriesReplyProto reply) {
        lock.lock();
        try {
            if (!lines.has(line)) {
                return false;
            }
            FollowerInfo follower = getFollower();
            long call = reply.getServerReply().getCallId();
            long firstIndex = unanswered.remove(call);
            follower.updateLastRpcResponseTime();
            lineWasBroken = false;
            if (RaftMessages.offersWire(reply)) {
                lines.offered();
            }
            if (reply.getResult() == AppendResult.INCONSISTENCY && call >= beganAtCall) {
                beginAt(getNextIndexForInconsistency(firstIndex, reply.getNextIndex()));
                retryLater();
            }
            if (reply.getResult() != AppendResult.SUCCESS) {
                return false;
            }
            faultsInARow = 0;
            follower.updateCommitIndex(reply.getFollowerCommit());
            boolean more = follower.updateMatchIndex(reply.getMatchIndex());
            if (more) {
                follower.updateNextIndex(reply.getMatchIndex() + 1);
            }
            return more;
        } finally {
            lock.unlock();
        }
    }

    @Override
    public void opened() {
        wakeup.signal();
    }

    @Override
    public void broke(Line line, Throwable cause) {
        locked(() -> {
            if (lines.has(line)) {
                Level level = line instanceof WireLine ? Level.INFO : Level.DEBUG;
                FAULTS.atLevel(level)
                        .log("A connection for entries to {} has ended: {}", getFollowerId(), cause.toString());
                if (lines.drop(line)) {
                    beginAt(Math.max(getFollower().getMatchIndex() + 1, beganAtIndex));
                    lineWasBroken = true;
                    retryLater();
                }
            }
        });
    }

    private void beginAt(long index) {
        unanswered.clear();
        getFollower().setNextIndex(index);
        beganAtIndex = getFollower().getNextIndex();
        beganAtCall = calls.get();
    }

    private void retryLater() {
        long pauseMs = ++faultsInARow <= QUICK_RETRIES ? QUICK_RETRY_MS : RETRY_MS;
        retryAtNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(pauseMs);
        wakeup.signal();
    }

    private long msUntilRetry() {
        long nanos = retryAtNanos - System.nanoTime();
        return nanos <= 0 ? 0 : TimeUnit.NANOSECONDS.toMillis(nanos) + 1;
    }

    /** Ratis never goes back before the last acknowledged entry, and so would never refill an old disk. */
    @Override
    protected long getNextIndexForInconsistency(long requestFirstIndex, long replyNextIndex) {
        if (replyNextIndex <= getFollower().getMatchIndex()) {
            // The one way to lower the match index. It also sets the next index to 0, which no request must see.
            locked(() -> {
                long next = getFollower().getNextIndex();
                getFollower().setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
                getFollower().updateNextIndex(next);
            });
        }
        long asked = super.getNextIndexForInconsistency(requestFirstIndex, replyNextIndex);
        return outbound()
                .staleTail()
                .skip(getFollowerId().toString(), getFollower().getMatchIndex(), asked);
    }

    /** A dead follower would hold on to the log for ever. */
    @Override
    public @Nullable TermIndex shouldNotifyToInstallSnapshot() {
        lock.lock();
        try {
            TermIndex firstInLog = answering() && counts() ? super.shouldNotifyToInstallSnapshot() : null;
            if (firstInLog != null) {
                machine.holdLog(CATCH_UP_TIME);
            }
            return firstInLog;
        } finally {
            lock.unlock();
        }
    }

    /** Tells the follower to copy a checkpoint, or asks whether it has. */
    private void sendNotice(TermIndex firstInLog) throws IOException, InterruptedException {
        InstallSnapshotRequestProto notice = newInstallSnapshotNotificationRequest(firstInLog);
        GrpcLine line;
        lock.lockInterruptibly();
        try {
            line = lines.grpc();
        } finally {
            lock.unlock();
        }
        InstallSnapshotReplyProto reply;
        try {
            reply = line.ask(notice.toBuilder()
                    .setServerRequest(outbound().signed(notice.getServerRequest()))
                    .build());
        } catch (IOException fault) {
            broke(line, fault);
            return;
        }
        getFollower().updateLastRpcResponseTime();
        if (reply.getResult() == InstallSnapshotResult.NOT_LEADER) {
            onFollowerTerm(reply.getTerm());
        } else {
            locked(() -> takeNote(reply));
        }
    }

    private void takeNote(InstallSnapshotReplyProto reply) {
        FollowerInfo follower = getFollower();
        switch (reply.getResult()) {
            case ALREADY_INSTALLED, SNAPSHOT_INSTALLED -> {
                follower.setSnapshotIndex(reply.getSnapshotIndex());
                follower.updateCommitIndex(reply.getSnapshotIndex());
                follower.setAttemptedToInstallSnapshot();
                beginAt(reply.getSnapshotIndex() + 1);
            }
            case SUCCESS, SNAPSHOT_UNAVAILABLE -> follower.setAttemptedToInstallSnapshot();
            default -> FAULTS.debug("{} was answered {}.", this, reply.getResult());
        }
    }

    @Override
    public boolean hasAppendEntries() {
        return isBehind() && counts() && (answering() || !shouldInstallSnapshot(true));
    }

    @Override
    public boolean hasPendingDataRequests() {
        return !unanswered.isEmpty();
    }

    @Override
    public long getCallId() {
        return calls.get();
    }

    @Override
    public Comparator<Long> getCallIdComparator() {
        return Comparator.naturalOrder();
    }

    private boolean isBehind() {
        return super.hasAppendEntries();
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

    private void locked(Runnable work) {
        lock.lock();
        try {
            work.run();
        } finally {
            lock.unlock();
        }
    }
}
