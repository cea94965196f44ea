package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;

/** Reads where this replica stands. */
final class LocalLog {
    private static final long SYNC_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_UNAPPLIED_ENTRIES = 100;

    private final long incarnation = new SecureRandom().nextLong();
    private final CompletableFuture<RaftServer.Division> division = new CompletableFuture<>();

    void attach(RaftServer.Division started) {
        division.complete(started);
    }

    RaftServer.Division division() {
        return division.join();
    }

    Position last() {
        Position logged = Votes.position(division().getRaftLog().getLastEntryTermIndex());
        SnapshotInfo snapshot = division().getStateMachine().getLatestSnapshot();
        Position saved = Votes.position(snapshot == null ? null : snapshot.getTermIndex());
        return logged.reaches(saved) ? logged : saved;
    }

    /** Ratis has no call for this, but saves the term of a vote request. Its answer goes nowhere. */
    void saveTerm(long term, String heardFrom) throws IOException {
        if (term > division().getInfo().getCurrentTerm()) {
            RaftGroupMemberId self = division().getMemberId();
            RaftGroupMemberId other = RaftGroupMemberId.valueOf(RaftPeerId.valueOf(heardFrom), self.getGroupId());
            division()
                    .getRaftServer()
                    .requestVote(Votes.request(other, self.getPeerId().toString(), term));
        }
    }

    /** Waits for the sync, since a floor at an entry that a crash then takes away could never be reached. */
    Standing standing(boolean caughtUp) throws IOException {
        RaftLog log = division().getRaftLog();
        Position last = last();
        long start = System.nanoTime();
        while (Math.max(log.getFlushIndex(), log.getSnapshotIndex()) < last.index()) {
            if (System.nanoTime() - start > SYNC_WAIT_NANOS) {
                throw new IOException("its log is not synced");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        DivisionInfo info = division().getInfo();
        boolean current = caughtUp
                && info.getLeaderId() != null
                && log.getLastCommittedIndex() - info.getLastAppliedIndex() < MAX_UNAPPLIED_ENTRIES;
        return new Standing(incarnation, info.getCurrentTerm(), last, current);
    }
}
