package dev.tollgate.replica.raft;

import dev.tollgate.formats.Binary;
import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.replica.activity.Activity;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.DiskHistory;
import dev.tollgate.replica.store.LogFolderSync;
import dev.tollgate.replica.store.OtherSites;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Terms;
import dev.tollgate.replica.store.Voters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.exceptions.StateMachineException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;

/** Applies committed batches to the ledger, and saves and restores it for Ratis. */
final class LedgerMachine extends BaseStateMachine {
    private final DataFolder data;
    private final Snapshot founding;
    private final RaftTuning tuning;
    private final Checkpoints checkpoints;
    private final CheckpointStorage storage = new CheckpointStorage();
    private final LocalLog log;
    private final Consensus.Listener listener;
    private final LogFolderSync logFolder;
    private final OtherSites otherSites;
    private volatile State state;
    private volatile boolean paused;
    private volatile long holdLogUntilNanos = System.nanoTime();
    private volatile @Nullable Checkpoint offered;
    private volatile Terms terms = Terms.NONE;
    private @Nullable Proposal appended;

    /** As of the last applied entry. Null from an earlier release's checkpoint until the log next names them. */
    private @Nullable Voters voters;

    /** All that is replaced when a checkpoint is loaded. */
    private record State(
            DiskHistory history,
            Activity activity,
            Ledger ledger,
            CheckpointSchedule schedule,
            Proposal.Joiner pieces) {}

    LedgerMachine(
            DataFolder data,
            Snapshot founding,
            RaftTuning tuning,
            Checkpoints checkpoints,
            LocalLog log,
            Consensus.Listener listener)
            throws IOException {
        this.data = data;
        this.founding = founding;
        this.tuning = tuning;
        this.checkpoints = checkpoints;
        this.log = log;
        this.listener = listener;
        otherSites = new OtherSites(data, new Estate(founding.charter()));
        logFolder = new LogFolderSync(data);
        StoredVoters.restore(data, checkpoints.latest());
        state = load();
    }

    private State load() throws IOException {
        Checkpoint latest = checkpoints.latest();
        Snapshot snapshot = latest == null ? founding : latest.ledger();
        voters = latest == null ? null : latest.voters();
        terms = latest == null ? Terms.NONE : latest.terms();
        DiskHistory history = new DiskHistory(data.scratch().resolve("history"), latest, listener::failed);
        CheckpointSchedule schedule = new CheckpointSchedule(tuning);
        if (latest != null) {
            storage.saved(latest.position());
            schedule.saved(latest);
            if (!latest.hasAllChecksums()) {
                schedule.want();
            }
            setLastAppliedTermIndex(RaftMessages.termIndex(latest.position()));
        }
        Activity activity = new Activity(snapshot, latest == null ? null : latest.activity(), history);
        return new State(history, activity, new Ledger(snapshot, activity), schedule, new Proposal.Joiner());
    }

    /** Ratis calls this just before it loads its log. */
    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage raftStorage) throws IOException {
        super.initialize(server, group, raftStorage);
        StaleLog.dropUnlessItLeadsTo(RaftMessages.position(getLastAppliedTermIndex()), raftStorage);
    }

    Activity activity() {
        return state.activity;
    }

    Terms terms() {
        return terms;
    }

    Optional<OtherSites.Names> otherSites() {
        return otherSites.names();
    }

    DiskHistory history() {
        return state.history;
    }

    @Override
    public TransactionContext startTransaction(RaftClientRequest request) throws IOException {
        return super.startTransaction(request).setStateMachineContext(request.getMessage());
    }

    /** Ratis may refuse one proposal and take the next, which must not leave a gap. */
    @Override
    public TransactionContext preAppendTransaction(TransactionContext transaction) throws IOException {
        Proposal proposal = (Proposal) transaction.getStateMachineContext();
        Batch batch = proposal.batch();
        if (!proposal.follows(appended)
                || Epochs.termOf(batch.epoch()) != log.division().getInfo().getCurrentTerm()) {
            throw new StateMachineException("Batch " + batch.seq() + " of epoch " + batch.epoch() + " is stale", false);
        }
        appended = proposal;
        return transaction;
    }

    @Override
    public synchronized CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        // While paused, the checkpoint that is about to be loaded includes this entry.
        if (!paused) {
            try {
                // A leader's own sync counts towards the commit.
                log.sealSynced();
                apply(transaction);
            } catch (IOException fault) {
                listener.failed(fault);
                throw new UncheckedIOException(fault);
            } catch (RuntimeException | OutOfMemoryError fault) {
                listener.failed(fault);
                throw fault;
            }
        }
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    private void apply(TransactionContext transaction) throws IOException {
        LogEntryProto entry = transaction.getLogEntry();
        State now = state;
        Position position = new Position(entry.getTerm(), entry.getIndex());
        terms = terms.with(position, LoggedTerms.stampOf(entry));
        ByteString bytes = now.pieces.add(entry.getStateMachineLogEntry().getLogData());
        if (bytes == null) {
            updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
            return;
        }
        // The leader decodes its own batch too, since the object may hold what the bytes do not.
        Batch batch = Binary.decode(bytes.toByteArray(), Batch.class);
        Applied applied = now.ledger.apply(batch);
        now.history.endBatch();
        if (now.ledger.hasLevel(FeatureLevel.TWO)) {
            terms = terms.withOrigin(LoggedTerms.stampOf(entry));
        }
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        if (applied == null) {
            listener.lost(batch.epoch());
        } else {
            now.activity.applied(batch);
            otherSites.follow(applied.books().estate(), applied.books()::fenced);
            listener.applied(applied);
        }
        if (now.schedule.applied(bytes.size())) {
            checkpoint(now, position);
        }
    }

    private void checkpoint(State now, Position position) {
        Checkpoint.Extras extras = new Checkpoint.Extras(now.activity.stored(), voters, terms);
        Future<?> unused = now.history
                .checkpoint(checkpoints, position, now.ledger.snapshot(), extras)
                .thenAccept(saved -> {
                    storage.saved(saved.position());
                    now.schedule.saved(saved);
                });
    }

    /** Begins a checkpoint if one can be taken now. An idle cell has no next entry to wait for. */
    synchronized void checkpointNow() {
        State now = state;
        Position applied = RaftMessages.position(getLastAppliedTermIndex());
        boolean betweenEntries = now.pieces.isBetweenBatches() && (voters == null || voters.index() <= applied.index());
        if (!paused && betweenEntries && !applied.equals(Position.NONE) && now.schedule.begin()) {
            now.history.endBatch();
            checkpoint(now, applied);
        }
    }

    /** Ratis also calls this with the voters in a leader's notice, which are not those of the applied state. */
    @Override
    public synchronized void notifyConfigurationChanged(long term, long index, RaftConfigurationProto entry) {
        if (index == getLastAppliedTermIndex().getIndex() + 1) {
            voters = StoredVoters.of(index, entry);
            terms = terms.with(new Position(term, index), Terms.NO_STAMP);
        }
    }

    /** Ratis calls this, and waits for it, before each sync of its log. */
    @Override
    public CompletableFuture<Void> flush(long index) {
        try {
            logFolder.syncIfChanged(log.division().getInfo().getCurrentTerm());
            return CompletableFuture.completedFuture(null);
        } catch (IOException fault) {
            return CompletableFuture.failedFuture(fault);
        }
    }

    /** Checkpoints are taken in the background. This only tells Ratis how far it may purge. */
    @Override
    public long takeSnapshot() {
        return paused || System.nanoTime() - holdLogUntilNanos < 0
                ? RaftLog.INVALID_LOG_INDEX
                : state.schedule.purgeableIndex();
    }

    /** Purges nothing for that long, since a follower will need the log from the checkpoint that it is copying. */
    void holdLog(Duration time) {
        holdLogUntilNanos = System.nanoTime() + time.toNanos();
    }

    /** The checkpoint to give Ratis when it next asks for one. */
    void offer(@Nullable Checkpoint copied) {
        offered = copied;
    }

    /** Ratis drops its log once this has answered, so the checkpoint is durable by then, and votes see it. */
    @Override
    public CompletableFuture<TermIndex> notifyInstallSnapshotFromLeader(RoleInfoProto role, TermIndex firstInLog) {
        Checkpoint copied = offered;
        if (copied == null
                || copied.position().index() <= log.division().getRaftLog().getLastCommittedIndex()) {
            return CompletableFuture.completedFuture(null);
        }
        try {
            storage.saved(checkpoints.adopt(copied.folder(), copied.position()).position());
            log.dropAfter(copied.position().index());
            return CompletableFuture.completedFuture(RaftMessages.termIndex(copied.position()));
        } catch (IOException | RuntimeException fault) {
            listener.failed(fault);
            return CompletableFuture.failedFuture(fault);
        }
    }

    @Override
    public synchronized void pause() {
        paused = true;
        state.history.close();
    }

    @Override
    public synchronized void reinitialize() throws IOException {
        try {
            state = load();
            checkpoints.dropAllBut(1);
        } catch (IOException fault) {
            listener.failed(fault);
            throw fault;
        }
        paused = false;
    }

    /** Puts another replica's files under the history, and saves the result soon. False if that checkpoint is too old. */
    boolean repairFrom(Checkpoint good) {
        State now = state;
        boolean repaired = !paused && now.history.rebase(good);
        if (repaired) {
            now.schedule.want();
        }
        return repaired;
    }

    /** Whether the latest checkpoint is known to be wanting, and about to be replaced. */
    boolean owesCheckpoint() {
        return state.schedule.owesOne();
    }

    @Override
    public LifeCycle.State getLifeCycleState() {
        return paused ? LifeCycle.State.PAUSED : LifeCycle.State.RUNNING;
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return storage;
    }

    @Override
    public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto entry) {
        listener.failed(cause);
    }

    @Override
    public void notifyLeaderReady() {
        listener.leadChanged();
    }

    @Override
    public void notifyNotLeader(Collection<TransactionContext> pending) {
        listener.leadChanged();
    }

    @Override
    public void close() {
        state.history.close();
    }
}
