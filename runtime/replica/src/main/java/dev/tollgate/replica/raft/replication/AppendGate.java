package dev.tollgate.replica.raft.replication;

import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.raft.ratis.RaftMessages;
import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * A follower acknowledges only what it has synced, in the term in which it acknowledges. Ratis does not keep that rule by
 * itself: it acknowledges a repeated entry, or one that replaces another, without waiting for the sync. Nor does it bound
 * what a follower takes, so the gate also holds a leader back while the disk or the ledger is far behind.
 */
public final class AppendGate {
    /** Several syncs' worth, which keeps the disk busy. More would only make a slow one take longer to drain. */
    static final long MOST_UNSYNCED_ENTRIES = 1024;

    private static final long MOST_UNSYNCED_BYTES = 16 << 20;

    /** Ratis keeps each entry on the heap until it is applied. */
    private static final long MOST_UNAPPLIED_BYTES = 32 << 20;

    private static final int HEAP_BYTES_PER_ENTRY = 500;
    private static final long ROOM_WAIT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final Executor SOON =
            CompletableFuture.delayedExecutor(LOOK_NANOS, TimeUnit.NANOSECONDS, Runnable::run);

    private final LocalLog log;
    private final Backlog unsynced = new Backlog(MOST_UNSYNCED_BYTES);
    private final Backlog unapplied = new Backlog(MOST_UNAPPLIED_BYTES);

    /** Replies wait in line, so that only the first of them looks at the disk's progress. */
    private CompletableFuture<?> lastReply = CompletableFuture.completedFuture(null);

    public AppendGate(LocalLog log) {
        this.log = log;
    }

    public CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request, RaftServer server)
            throws IOException {
        AppendEntriesRequestProto safe = committingOnlyWhatItProves(request);
        if (request.getEntriesCount() == 0) {
            // A heartbeat stores nothing, and its reply names no match index. But it may commit.
            return log.exclusively(() -> pass(safe, server));
        }
        if (request.getLeaderTerm() >= log.term()) {
            awaitRoom();
        }
        return log.exclusively(() -> store(safe, server));
    }

    /** Ratis takes a request that names no previous entry to follow entry 0, which may be a deposed leader's. */
    private static AppendEntriesRequestProto committingOnlyWhatItProves(AppendEntriesRequestProto request) {
        if (request.hasPreviousLog()) {
            return request;
        }
        int count = request.getEntriesCount();
        long proved = count == 0
                ? RaftLog.INVALID_LOG_INDEX
                : request.getEntries(count - 1).getIndex();
        return request.toBuilder()
                .setLeaderCommit(Math.min(request.getLeaderCommit(), proved))
                .build();
    }

    /** It holds up the leader's stream, and no lock. */
    private void awaitRoom() throws IOException {
        long start = System.nanoTime();
        while (!hasRoom()) {
            if (System.nanoTime() - start > ROOM_WAIT_NANOS) {
                throw new IOException("its disk or its ledger is too far behind to take more entries");
            }
            LockSupport.parkNanos(LOOK_NANOS);
        }
    }

    /** What is not yet committed may be waiting for the very entries that ask for room. */
    private boolean hasRoom() {
        long synced = log.syncedIndex();
        long last = log.last().index();
        long applied = log.applied().index();
        boolean diskIsBehind = (unsynced.isFull(synced) && synced < last) || last - synced > MOST_UNSYNCED_ENTRIES;
        return !diskIsBehind && !(unapplied.isFull(applied) && applied < log.committedIndex());
    }

    private CompletableFuture<AppendEntriesReplyProto> store(AppendEntriesRequestProto request, RaftServer server)
            throws IOException {
        Position before = log.last();
        CompletableFuture<AppendEntriesReplyProto> reply = repeatsWhatPrecedesTheVoters(request)
                ? confirmRepeat(request, server)
                : log.replacing(firstReplaced(request), () -> pass(request, server));
        if (!log.last().equals(before)) {
            count(request);
        }
        if (reply.isDone() && !reply.isCompletedExceptionally() && reply.join().getResult() != AppendResult.SUCCESS) {
            // A refusal acknowledges nothing. Behind a hung sync, the leader would never learn where this log ends.
            return reply;
        }
        long leaderTerm = request.getLeaderTerm();
        CompletableFuture<AppendEntriesReplyProto> result =
                lastReply.thenCompose(inTurn -> reply).thenCompose(given -> onceSynced(given, leaderTerm));
        lastReply = result.handle((given, fault) -> true);
        return result;
    }

    /** Any request may start a newcomer's election timer, and one with entries may change the voters. */
    private CompletableFuture<AppendEntriesReplyProto> pass(AppendEntriesRequestProto request, RaftServer server)
            throws IOException {
        try {
            return server.appendEntriesAsync(request);
        } finally {
            log.electionPause.beginUnlessAmong(log.voters());
        }
    }

    /** Ratis forgets every change of voters from a request's first entry on, even one that stays in its log. */
    private boolean repeatsWhatPrecedesTheVoters(AppendEntriesRequestProto request) {
        Position last = RaftMessages.position(lastOf(request));
        return last.index() < log.votersIndex() && last.equals(log.at(last.index()));
    }

    /** A heartbeat that follows the request's last entry proves as much as the request. */
    private CompletableFuture<AppendEntriesReplyProto> confirmRepeat(
            AppendEntriesRequestProto request, RaftServer server) throws IOException {
        TermIndex last = lastOf(request);
        AppendEntriesRequestProto heartbeat = request.toBuilder()
                .clearEntries()
                .setPreviousLog(last.toProto())
                .build();
        return pass(heartbeat, server).thenApply(given -> {
            AppendEntriesReplyProto.Builder reply = given.toBuilder().setIsHearbeat(false);
            if (given.getResult() == AppendResult.SUCCESS) {
                reply.setMatchIndex(last.getIndex()).setNextIndex(last.getIndex() + 1);
            }
            return reply.build();
        });
    }

    private static TermIndex lastOf(AppendEntriesRequestProto request) {
        return TermIndex.valueOf(request.getEntries(request.getEntriesCount() - 1));
    }

    private long firstReplaced(AppendEntriesRequestProto request) {
        for (LogEntryProto entry : request.getEntriesList()) {
            Position held = log.at(entry.getIndex());
            if (held == null) {
                break;
            }
            if (held.term() != entry.getTerm()) {
                return entry.getIndex();
            }
        }
        return LocalLog.NOTHING_REPLACED;
    }

    private void count(AppendEntriesRequestProto request) {
        long first = request.getEntries(0).getIndex();
        int entries = request.getEntriesCount();
        long bytes = request.getSerializedSize() + (long) entries * HEAP_BYTES_PER_ENTRY;
        unsynced.add(first, first + entries - 1, bytes);
        unapplied.add(first, first + entries - 1, bytes);
    }

    private CompletableFuture<AppendEntriesReplyProto> onceSynced(AppendEntriesReplyProto reply, long leaderTerm) {
        CompletableFuture<AppendEntriesReplyProto> result = new CompletableFuture<>();
        if (reply.getResult() == AppendResult.SUCCESS) {
            settle(reply, leaderTerm, result);
        } else {
            result.complete(reply);
        }
        return result;
    }

    private void settle(
            AppendEntriesReplyProto reply, long leaderTerm, CompletableFuture<AppendEntriesReplyProto> result) {
        // In this order: if the term is still the leader's, no later leader had replaced what was synced.
        boolean synced = log.syncedIndex() >= reply.getMatchIndex();
        long term = log.term();
        if (term != leaderTerm) {
            result.complete(RaftMessages.notLeader(reply, term));
        } else if (synced) {
            try {
                log.sealSynced();
                result.complete(reply);
            } catch (IOException fault) {
                result.completeExceptionally(fault);
            }
        } else if (log.division().getInfo().isAlive()) {
            SOON.execute(() -> settle(reply, leaderTerm, result));
        } else {
            result.completeExceptionally(new IOException("its log is closed"));
        }
    }
}
