package dev.tollgate.replica.raft.recovery;

import static java.util.Objects.requireNonNull;
import static org.apache.ratis.proto.RaftProtos.InstallSnapshotResult.ALREADY_INSTALLED;
import static org.apache.ratis.proto.RaftProtos.InstallSnapshotResult.IN_PROGRESS;
import static org.apache.ratis.proto.RaftProtos.InstallSnapshotResult.NOT_LEADER;
import static org.apache.ratis.proto.RaftProtos.InstallSnapshotResult.SNAPSHOT_INSTALLED;

import dev.tollgate.replica.raft.agreement.LedgerCheck;
import dev.tollgate.replica.raft.machine.LedgerMachine;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.raft.ratis.RaftMessages;
import dev.tollgate.replica.raft.ratis.StoredVoters;
import dev.tollgate.replica.refill.Refill;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.DamagedFileException;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Scrub;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.replica.store.Voters;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this replica's checkpoint whole and within reach of the leader's log, by copying another's when it is not. */
public final class CheckpointKeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointKeeper.class);
    private static final long IDLE_MS = 100;
    private static final long RETRY_MS = 1000;

    /** The leader asks again as soon as it has an answer. */
    private static final long NOTICE_PAUSE_MS = 20;

    private final Refill refill;
    private final Scrub scrub;
    private final LedgerMachine machine;
    private final LocalLog log;
    private final LedgerCheck ledgerCheck;
    private final Consumer<Throwable> onFault;
    private final Thread thread = Threads.named("checkpoint-keeper").newThread(this::run);
    private volatile long leadersFirstIndex;
    private volatile @Nullable Checkpoint copied;
    private volatile boolean damaged;
    private volatile boolean closed;
    private long committedAtStart;
    private long repairIndex;
    private boolean awaitingSave;
    private long nextScrubNanos = System.nanoTime();

    public CheckpointKeeper(
            Refill refill,
            Scrub scrub,
            LedgerMachine machine,
            LocalLog log,
            LedgerCheck ledgerCheck,
            Consumer<Throwable> onFault) {
        this.refill = refill;
        this.scrub = scrub;
        this.machine = machine;
        this.log = log;
        this.ledgerCheck = ledgerCheck;
        this.onFault = onFault;
    }

    public void start() {
        committedAtStart = log.committedIndex();
        thread.start();
    }

    /**
     * Answers a leader's notice that its log no longer reaches back to this replica's. Ratis hears of it only once the
     * copy is whole: its own state for a transfer would not outlast a change of leader.
     */
    public InstallSnapshotReplyProto answer(InstallSnapshotRequestProto notice, RaftServer server) throws IOException {
        long first = notice.getNotification().getFirstAvailableTermIndex().getIndex();
        if (first == 0) {
            // There is nothing to copy, or the leader is of a release that pushes its files. Ratis says which.
            // It would also take the sender's voters, even a deposed leader's, in place of those in its log.
            return log.exclusively(() -> server.installSnapshot(
                    notice.toBuilder().clearLastRaftConfigurationLogEntryProto().build()));
        }
        // In this order, so that what is committed is in the log of that term's leader.
        long committed = log.committedIndex();
        long term = log.division().getInfo().getCurrentTerm();
        if (notice.getLeaderTerm() != term) {
            return reply(notice, term, notice.getLeaderTerm() < term ? NOT_LEADER : IN_PROGRESS, -1);
        }
        if (committed >= first) {
            return reply(notice, term, ALREADY_INSTALLED, committed);
        }
        leadersFirstIndex = first;
        InstallSnapshotReplyProto installed =
                copied == null ? null : log.exclusively(() -> installIfReady(notice, server));
        if (installed != null) {
            return installed;
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(NOTICE_PAUSE_MS));
        // One entry short is enough if the leader still knows that entry's term. If not, it goes on sending notices.
        return committed == first - 1
                ? reply(notice, term, ALREADY_INSTALLED, committed)
                : reply(notice, term, IN_PROGRESS, -1);
    }

    /** Ratis empties its writer's queue and moves its indexes, so the writer must have nothing left to do. */
    private synchronized @Nullable InstallSnapshotReplyProto installIfReady(
            InstallSnapshotRequestProto notice, RaftServer server) throws IOException {
        Checkpoint whole = copied;
        if (whole == null
                || whole.position().index() < neededIndex()
                || notice.getLeaderTerm() != log.term()
                || log.syncedIndex() < log.last().index()) {
            return null;
        }
        try {
            return log.installing(() -> install(notice, whole, server));
        } finally {
            leadersFirstIndex = 0;
            copied = null;
        }
    }

    private InstallSnapshotReplyProto install(InstallSnapshotRequestProto notice, Checkpoint whole, RaftServer server)
            throws IOException {
        Position position = whole.position();
        if (position.equals(log.at(position.index()))) {
            // The log has that entry, so it is right up to there. What follows may have been acknowledged.
            return reply(notice, notice.getLeaderTerm(), ALREADY_INSTALLED, position.index());
        }
        Checkpoint complete = whole.voters() != null
                ? whole
                : whole.with(leadersVoters(notice).noLaterThan(position));
        // The notice has the leader's latest voters, which Ratis forgets again as it appends the entries before them.
        Voters named = requireNonNull(complete.voters());
        LogEntryProto voters = StoredVoters.entry(named);
        log.electionPause.beginUnlessAmong(named.current());
        InstallSnapshotRequestProto.Builder reaching = notice.toBuilder().clearLastRaftConfigurationLogEntryProto();
        // Ratis declines unless the notice names an entry beyond the one after its own checkpoint.
        reaching.getNotificationBuilder().getFirstAvailableTermIndexBuilder().setIndex(position.index() + 1);
        machine.offer(complete);
        try {
            InstallSnapshotReplyProto reply = server.installSnapshot(reaching.build());
            if (reply.getResult() == SNAPSHOT_INSTALLED) {
                // Only now, since Ratis installs nothing, then or ever after, if these voters lack the leader.
                server.installSnapshot(
                        reaching.setLastRaftConfigurationLogEntryProto(voters).build());
            }
            return reply;
        } finally {
            machine.offer(null);
        }
    }

    private static Voters leadersVoters(InstallSnapshotRequestProto notice) {
        LogEntryProto entry = notice.getLastRaftConfigurationLogEntryProto();
        return StoredVoters.of(entry.getIndex(), entry.getConfigurationEntry());
    }

    private static InstallSnapshotReplyProto reply(
            InstallSnapshotRequestProto notice, long term, InstallSnapshotResult result, long index) {
        return InstallSnapshotReplyProto.newBuilder()
                .setServerReply(RaftMessages.replyHeader(notice.getServerRequest()))
                .setTerm(term)
                .setResult(result)
                .setSnapshotIndex(index)
                .build();
    }

    private boolean isBehind() {
        return leadersFirstIndex > 0 && log.committedIndex() < leadersFirstIndex;
    }

    private long neededIndex() {
        return Math.max(leadersFirstIndex - 1, log.committedIndex() + 1);
    }

    private void run() {
        try {
            while (!closed) {
                machine.trimHistory(damaged);
                Long overruledAt = machine.overruledAt();
                Thread.sleep(
                        isBehind()
                                ? catchUp()
                                : overruledAt != null ? rejoin(overruledAt) : damaged ? repair() : scrub());
            }
        } catch (InterruptedException | IOException | RuntimeException fault) {
            if (!closed) {
                onFault.accept(fault);
            }
        }
    }

    private long catchUp() throws IOException, InterruptedException {
        long needed;
        synchronized (this) {
            // The copy replaces every file. If it is not needed after all, the scrub finds the damage again.
            damaged = false;
            awaitingSave = false;
            needed = neededIndex();
            if (!isBehind() || (copied != null && copied.position().index() >= needed)) {
                return IDLE_MS;
            }
            copied = null;
        }
        copied = copy(needed);
        return copied == null ? RETRY_MS : 0;
    }

    /** Replaces a ledger that has parted from the cell's. */
    private long rejoin(long index) throws IOException, InterruptedException {
        synchronized (this) {
            copied = null;
            damaged = false;
            awaitingSave = false;
        }
        String leader = ledgerCheck.servingLeader();
        Checkpoint good = leader == null ? null : verified(refill.attemptFrom(leader, index));
        if (good == null || !machine.replaceBy(good)) {
            return RETRY_MS;
        }
        refill.discard();
        return 0;
    }

    /** Null if the other replicas failed it. */
    private @Nullable Checkpoint copy(long index) throws IOException, InterruptedException {
        return verified(refill.attempt(index, leader()));
    }

    private @Nullable Checkpoint verified(@Nullable Checkpoint whole) throws IOException {
        if (whole == null) {
            return null;
        }
        try {
            whole.verifyHistory();
            return whole;
        } catch (DamagedFileException fault) {
            refill.refuse(whole, "the copy " + fault.getMessage());
            return null;
        }
    }

    private long scrub() throws IOException {
        machine.saveIfSmaller();
        if (System.nanoTime() - nextScrubNanos < 0 || machine.owesCheckpoint()) {
            return IDLE_MS;
        }
        // A replica that has just started may be about to go on with a copy.
        if (log.committedIndex() > committedAtStart) {
            synchronized (this) {
                copied = null;
            }
            refill.discard();
        }
        try {
            nextScrubNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(scrub.step());
        } catch (IOException fault) {
            LOG.error("{}. This replica repairs itself from another's copy.", fault.toString());
            damaged = true;
            repairIndex = 0;
        }
        return 0;
    }

    private long repair() throws IOException, InterruptedException {
        if (awaitingSave) {
            return saveRepair();
        }
        Checkpoint good = copy(repairIndex);
        if (good == null || good.position().index() > log.division().getInfo().getLastAppliedIndex()) {
            return RETRY_MS;
        }
        if (machine.repairFrom(good)) {
            refill.discard();
            awaitingSave = true;
        } else {
            // The damage is in events that only a later checkpoint holds.
            repairIndex = good.position().index() + 1;
        }
        return IDLE_MS;
    }

    /** The damaged file is this replica's checkpoint until the next is saved. */
    private long saveRepair() {
        if (machine.owesCheckpoint()) {
            machine.checkpointNow();
        } else {
            LOG.info("The damage is repaired.");
            awaitingSave = false;
            damaged = false;
        }
        return IDLE_MS;
    }

    private @Nullable String leader() {
        RaftPeerId leader = log.division().getInfo().getLeaderId();
        return leader == null ? null : leader.toString();
    }

    /** How far the copy has come, or null if the leader's log is enough. */
    public @Nullable String obstacle() {
        if (isBehind()) {
            return "it is " + refill.progress();
        }
        return machine.getLifeCycleState().isPausingOrPaused() ? "it is loading the history that it has copied" : null;
    }

    public boolean isDamaged() {
        return damaged;
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException stop) {
            Thread.currentThread().interrupt();
        }
    }
}
