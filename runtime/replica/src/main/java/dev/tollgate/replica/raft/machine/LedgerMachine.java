package dev.tollgate.replica.raft.machine;

import static java.util.Objects.requireNonNull;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.ArchiveMark;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.ledger.OldLog;
import dev.tollgate.ledger.RecoveredRaises;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.ledger.migration.LedgerMigration;
import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.replica.activity.Activity;
import dev.tollgate.replica.raft.ratis.CheckpointStorage;
import dev.tollgate.replica.raft.ratis.Epochs;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.raft.ratis.Proposal;
import dev.tollgate.replica.raft.ratis.RaftMessages;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.raft.ratis.StaleLog;
import dev.tollgate.replica.raft.ratis.StoredVoters;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.DiskHistory;
import dev.tollgate.replica.store.EncodedBatch;
import dev.tollgate.replica.store.HistoryOwner;
import dev.tollgate.replica.store.LogFolderSync;
import dev.tollgate.replica.store.LogStanding;
import dev.tollgate.replica.store.OtherSites;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.StampedPosition;
import dev.tollgate.replica.store.Terms;
import dev.tollgate.replica.store.Voters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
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
import org.slf4j.LoggerFactory;

/** Applies committed batches to the ledger, and saves and restores it for Ratis. */
public final class LedgerMachine extends BaseStateMachine {
    private final DataFolder data;
    private final Snapshot founding;
    private final RaftTuning tuning;
    private final Checkpoints checkpoints;
    private final CheckpointStorage storage = new CheckpointStorage();
    private final LocalLog log;
    private final ConsensusListener listener;
    private final LogFolderSync logFolder;
    private final OtherSites otherSites;
    private final ReadAhead readAhead = new ReadAhead();
    private volatile State state;
    private volatile boolean paused;
    private volatile boolean packs;
    private volatile long holdLogUntilNanos = System.nanoTime();
    private volatile @Nullable Checkpoint offered;
    private volatile @Nullable Long overruledAt;
    private volatile boolean overruledForEvents;
    private volatile Terms terms = Terms.NONE;
    private volatile @Nullable ArchiveMark archived;
    private volatile @Nullable String clusterId;
    private @Nullable Proposal appended;

    /** As of the last applied entry. Null from an earlier release's checkpoint until the log next names them. */
    private @Nullable Voters voters;

    private final AtomicBoolean ending = new AtomicBoolean();
    private final CompletableFuture<Void> closed = new CompletableFuture<>();

    /** Null unless the state was opened below feature level 4, and the log has yet to leave that behind. */
    private @Nullable LedgerMigration migration;

    /** All that is replaced when a checkpoint is loaded. */
    private record State(
            DiskHistory history,
            Activity activity,
            Ledger ledger,
            DigestTrail trail,
            CheckpointSchedule schedule,
            Proposal.Joiner pieces) {}

    /** What a batch gave. {@code books} is null if it was out of turn, and {@code applied} also if another replica leads. */
    private record Step(
            long epoch,
            int bytes,
            @Nullable LedgerView books,
            @Nullable Applied applied) {}

    public LedgerMachine(
            DataFolder data,
            Snapshot founding,
            RaftTuning tuning,
            Checkpoints checkpoints,
            LocalLog log,
            ConsensusListener listener)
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
        voters = latest == null ? null : latest.voters();
        terms = latest == null ? Terms.NONE : latest.terms();
        State loaded = open(latest);
        if (latest != null) {
            setLastAppliedTermIndex(RaftMessages.termIndex(latest.position()));
        }
        return loaded;
    }

    private State open(@Nullable Checkpoint from) throws IOException {
        Snapshot snapshot = from == null ? founding : from.ledger();
        Position position = from == null ? Position.NONE : from.position();
        migration = LedgerMigration.of(snapshot, new LogAhead(log, position));
        DiskHistory history = new DiskHistory(
                data.scratch().resolve("history"), from, tuning.historySegmentBytes(), listener::failed);
        CheckpointSchedule schedule = new CheckpointSchedule(tuning);
        if (from != null) {
            storage.saved(from.position());
            schedule.saved(from);
            if (!from.hasAllChecksums()) {
                schedule.want();
            }
        }
        Activity activity = new Activity(snapshot, from == null ? null : from.activity(), history);
        Ledger ledger = new Ledger(
                RecoveredRaises.into(snapshot, after -> history.events(after, 1000)),
                activity,
                migration == null ? OldLog.NONE : migration);
        packs = ledger.has(Capability.PACKED_HISTORY) && terms.origin() != Terms.NO_STAMP;
        archived = snapshot.log().progress().archived();
        clusterId = snapshot.charter().clusterId();
        return new State(history, activity, ledger, new DigestTrail(position, ledger), schedule, new Proposal.Joiner());
    }

    /** Ratis calls this just before it loads its log. */
    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage raftStorage) throws IOException {
        super.initialize(server, group, raftStorage);
        StaleLog.dropUnlessItLeadsTo(RaftMessages.position(getLastAppliedTermIndex()), raftStorage);
    }

    public Activity activity() {
        return state.activity;
    }

    public DigestTrail trail() {
        return state.trail;
    }

    public Terms terms() {
        return terms;
    }

    public Optional<OtherSites.Names> otherSites() {
        return otherSites.names();
    }

    public DiskHistory history() {
        return state.history;
    }

    /** It is packed only once the rise of the feature level is committed, since the last release cannot read that. */
    public EncodedBatch encode(Batch batch) {
        return packs ? EncodedBatch.packed(batch) : EncodedBatch.smile(batch);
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
                if (reportAndLetRatisStop(fault)) {
                    throw new UncheckedIOException(fault);
                }
            } catch (RuntimeException | OutOfMemoryError fault) {
                if (reportAndLetRatisStop(fault)) {
                    throw fault;
                }
            }
        }
        return CompletableFuture.completedFuture(Message.EMPTY);
    }

    /** False if a close is under way. The rest of the log is then skipped, as in a pause. */
    private boolean reportAndLetRatisStop(Throwable fault) {
        boolean isFirst = ending.compareAndSet(false, true);
        paused |= !isFirst;
        listener.failed(fault);
        return isFirst;
    }

    /** Ratis closes itself when an entry throws. If another close has begun by then, both wait for ever, so only one may begin. */
    public void prepareToClose() {
        if (!ending.compareAndSet(false, true)) {
            closed.join();
        }
    }

    private void apply(TransactionContext transaction) throws IOException {
        LogEntryProto entry = transaction.getLogEntry();
        Position position = new Position(entry.getTerm(), entry.getIndex());
        terms = terms.with(position, LoggedTerms.stampOf(entry));
        Step step = advance(state, entry);
        if (step != null && migration != null && migration.mustStartAgain()) {
            state.history.close();
            step = applyAgain(checkpoints.latest(), entry.getIndex());
            listener.historyReplaced();
        }
        State now = state;
        updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
        if (step == null) {
            return;
        }
        LedgerView books = step.books;
        if (books == null) {
            listener.lost(step.epoch);
        } else {
            otherSites.follow(books.estate(), books::fenced);
            if (step.applied == null) {
                listener.followed(books);
            } else {
                listener.applied(step.applied);
            }
        }
        followMigration();
        if (overruledAt == null && !isInDoubt() && now.schedule.applied(step.bytes)) {
            checkpoint(now, position);
        }
    }

    private void followMigration() {
        LedgerMigration.Remnant remnant = migration == null ? null : migration.takeRemnant();
        if (remnant != null) {
            LoggerFactory.getLogger(LedgerMachine.class)
                    .warn(
                            "The old data does not say whether some leases rested on a standing share. This cell's events"
                                    + " after number {} may have been renumbered. These leases have ended, and keep"
                                    + " their room until their time runs out: {}. See docs/upgrades.md.",
                            remnant.sameUpToSeq(),
                            remnant.ended());
        }
        if (migration != null && migration.isDone()) {
            migration = null;
            state.schedule.want();
        }
    }

    /** Opens that checkpoint, applies the log up to that entry, and returns what the entry gave. */
    private @Nullable Step applyAgain(@Nullable Checkpoint from, long last) throws IOException {
        state = open(from);
        Step step = null;
        for (long index = state.trail.latest().position().index() + 1; index <= last; index++) {
            step = advance(state, requireNonNull(log.division().getRaftLog().get(index)));
        }
        return step;
    }

    private boolean isInDoubt() {
        return migration != null && migration.hasDoubts();
    }

    /** Null unless the entry completes a batch. */
    private @Nullable Step advance(State now, LogEntryProto entry) {
        ByteString bytes = entry.hasStateMachineLogEntry()
                ? now.pieces.add(entry.getStateMachineLogEntry().getLogData())
                : null;
        Step step = null;
        if (bytes != null) {
            // The leader decodes its own batch too, since the object may hold what the bytes do not.
            EncodedBatch encoded = readAhead.read(
                    bytes, bytes.size() < ReadAhead.LEAST_BYTES ? null : committedAt(entry.getIndex() + 1));
            Batch batch = encoded.batch();
            step = take(now.ledger, batch, bytes.size());
            if (now.ledger.hasLevel(FeatureLevel.TWO)) {
                terms = terms.withOrigin(LoggedTerms.stampOf(entry));
            }
            packs = now.ledger.has(Capability.PACKED_HISTORY);
            if (packs) {
                now.history.useSegments(owner());
            }
            now.history.endBatch(encoded);
            if (step.books != null) {
                now.activity.applied(batch);
                archived = step.books.progress().archived();
                clusterId = step.books.estate().charter().clusterId();
            }
        }
        now.trail.add(new Position(entry.getTerm(), entry.getIndex()), now.ledger);
        return step;
    }

    private @Nullable ByteString committedAt(long index) {
        try {
            LogEntryProto entry = index > log.committedIndex()
                    ? null
                    : log.division().getRaftLog().get(index);
            return entry == null ? null : entry.getStateMachineLogEntry().getLogData();
        } catch (IOException foundAgainInItsTurn) {
            return null;
        }
    }

    private Step take(Ledger ledger, Batch batch, int bytes) {
        if (!listener.wantsOutcomes(batch.epoch())) {
            return new Step(batch.epoch(), bytes, ledger.follow(batch), null);
        }
        Applied applied = ledger.apply(batch);
        return new Step(batch.epoch(), bytes, applied == null ? null : applied.books(), applied);
    }

    /** Ratis calls this for the entries that are its own. */
    @Override
    public synchronized void notifyTermIndexUpdated(long term, long index) {
        if (!paused) {
            state.trail.add(new Position(term, index), state.ledger);
        }
        super.notifyTermIndexUpdated(term, index);
    }

    /**
     * Gives up the ledger with that trail. It takes one last checkpoint, since the one that replaces it must be the latest.
     * False if it has been given up already.
     *
     * @param forEvents only its stored events are known to be wrong, and its digest may be the cell's
     */
    public synchronized boolean overrule(DigestTrail parted, boolean forEvents) {
        if (overruledAt != null || paused || !parted.equals(state.trail)) {
            return false;
        }
        migration = null;
        checkpointNow();
        overruledForEvents = forEvents;
        overruledAt = getLastAppliedTermIndex().getIndex();
        return true;
    }

    /** Null unless the ledger has been given up. Then the index that the checkpoint which replaces it must reach. */
    public @Nullable Long overruledAt() {
        return overruledAt;
    }

    /** Of the latest {@link #overrule}. */
    public boolean overruledForEvents() {
        return overruledForEvents;
    }

    /**
     * Takes another replica's ledger and history, and applies the entries since then again. The log and the vote stay, so
     * even most of a cell may do this at once. False if it must be tried again.
     */
    public synchronized boolean replaceBy(Checkpoint good) throws IOException {
        long applied = getLastAppliedTermIndex().getIndex();
        long from = good.position().index();
        if (paused
                || state.schedule.isSaving()
                || from > applied
                || from < log.checkpointed().index()) {
            return false;
        }
        state.history.close();
        checkpoints.keepAsParted();
        applyAgain(checkpoints.adopt(good.folder(), good.position()), applied);
        checkpoints.dropAllBut(1);
        rejoined();
        return true;
    }

    private void rejoined() {
        if (overruledAt != null) {
            listener.historyReplaced();
            overruledAt = null;
            LoggerFactory.getLogger(LedgerMachine.class)
                    .warn("The parted ledger has been replaced. See docs/runbook.md.");
        }
    }

    private HistoryOwner owner() {
        return new HistoryOwner(data.identity().cluster(), data.identity().cell(), terms.origin());
    }

    /**
     * Lets the history forget what the log says is archived, as far as this ledger is known to be the cell's. A repair adds
     * the events that follow another replica's checkpoint from this one's disk, so during one they must stay there.
     */
    public void trimHistory(boolean repairing) {
        if (trimmableSeq(repairing) != state.history.leftToArchive()) {
            synchronized (this) {
                if (!paused) {
                    state.history.leaveToArchive(trimmableSeq(repairing));
                }
            }
        }
    }

    private long trimmableSeq(boolean repairing) {
        ArchiveMark mark = archived;
        return mark == null || repairing ? 0 : Math.min(mark.lastSeq(), state.trail.agreedSeq());
    }

    /** Whether a leader has begun an archive. */
    public boolean hasArchive() {
        return archived != null;
    }

    /** It waits for the entry that is being applied, so the position covers every event that the history had before. */
    public synchronized @Nullable LogStanding standing() {
        Position applied = RaftMessages.position(getLastAppliedTermIndex());
        return packs || state.history.hasSegments()
                ? new LogStanding(
                        owner(),
                        clusterId,
                        new StampedPosition(applied, terms.stampOf(applied.term())),
                        archived,
                        overruledAt == null ? state.trail.agreedSeq() : 0)
                : null;
    }

    /** Of a replica that has applied nothing since it started, and so has only its folder's word for its generation. */
    public LogStanding standingOf(long origin) {
        HistoryOwner owner =
                new HistoryOwner(data.identity().cluster(), data.identity().cell(), origin);
        return new LogStanding(owner, clusterId, new StampedPosition(Position.NONE, Terms.NO_STAMP), null, 0);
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
    public synchronized void checkpointNow() {
        State now = state;
        Position applied = RaftMessages.position(getLastAppliedTermIndex());
        boolean betweenEntries = now.pieces.isBetweenBatches() && (voters == null || voters.index() <= applied.index());
        if (!paused
                && overruledAt == null
                && betweenEntries
                && !isInDoubt()
                && !applied.equals(Position.NONE)
                && now.schedule.begin()) {
            now.history.endBatch();
            checkpoint(now, applied);
        }
    }

    /**
     * Saves a migration that has ended, which a quiet cell would otherwise repeat at each start, or frees the disk of
     * archived segments, without which a full cell would stay quiet. It waits for an entry
     * beyond the last checkpoint, since a crash while one is replaced at its own position would leave neither.
     */
    public void saveIfSmaller() throws IOException {
        boolean trimmed = state.history.wantsCheckpoint();
        if (trimmed) {
            listener.entryWanted();
        }
        if (trimmed || state.history.hasUnsavedMigration()) {
            synchronized (this) {
                if (!state.schedule.isSaving()
                        && !RaftMessages.position(getLastAppliedTermIndex()).equals(checkpoints.latestPosition())) {
                    checkpointNow();
                }
            }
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
            logFolder.syncIfChanged(log.term(), log.openSegment());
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
    public void holdLog(Duration time) {
        holdLogUntilNanos = System.nanoTime() + time.toNanos();
    }

    /** The checkpoint to give Ratis when it next asks for one. */
    public void offer(@Nullable Checkpoint copied) {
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
        rejoined();
        paused = false;
    }

    /** Puts another replica's files under the history, and saves the result soon. False if that checkpoint is too old. */
    public boolean repairFrom(Checkpoint good) {
        State now = state;
        boolean repaired = !paused && now.history.rebase(good);
        if (repaired) {
            now.schedule.want();
        }
        return repaired;
    }

    /** Whether the latest checkpoint is known to be wanting, and about to be replaced. */
    public boolean owesCheckpoint() {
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
        try {
            state.history.close();
        } finally {
            closed.complete(null);
        }
    }
}
