package dev.tollgate.replica.raft.ratis;

import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Voters;
import dev.tollgate.transport.Errors;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.function.CheckedConsumer;
import org.apache.ratis.util.function.CheckedSupplier;
import org.jspecify.annotations.Nullable;

/** This replica's own Ratis server: where it stands, and the few orders that it takes. */
public final class LocalLog {
    private static final long SYNC_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_UNAPPLIED_ENTRIES = 100;

    /** Bounded, so that calls do not pile up behind one that a hung disk holds. */
    private static final long LOCK_WAIT_MS = 3000;

    /** Short, since whoever holds the lock may be waiting for this replica's election to end. */
    private static final long STAND_WAIT_MS = 200;

    public static final long NOTHING_REPLACED = Long.MAX_VALUE;

    /** Entries from that index on are being replaced, and until that is done Ratis counts the old ones as synced. */
    private record Replacement(long fromIndex, CompletableFuture<?> done) {}

    public final ElectionPause electionPause = new ElectionPause(this);
    private final CompletableFuture<RaftServer.Division> division = new CompletableFuture<>();

    /**
     * Ratis checks a request's term, lets go of its own lock, and only then changes the log. It also takes a checkpoint in
     * one step and its voters in the next. No entry, commit, vote or election may come between. No sync of the log is
     * awaited under this lock.
     */
    private final Lock lock = new ReentrantLock();

    private final CheckedConsumer<Long, IOException> seal;
    private final AtomicBoolean unreadable = new AtomicBoolean();
    private final Map<String, LogAppender> appenders = new ConcurrentHashMap<>();
    private volatile Replacement replacement =
            new Replacement(NOTHING_REPLACED, CompletableFuture.completedFuture(null));
    private volatile boolean installing;

    /** {@code seal} is told how far the log is synced. */
    public LocalLog(CheckedConsumer<Long, IOException> seal) {
        this.seal = seal;
    }

    public void attach(RaftServer.Division started) {
        division.complete(started);
    }

    public RaftServer.Division division() {
        return division.join();
    }

    public Position last() {
        Position logged = RaftMessages.position(division().getRaftLog().getLastEntryTermIndex());
        Position saved = checkpointed();
        return logged.reaches(saved) ? logged : saved;
    }

    public Position checkpointed() {
        SnapshotInfo snapshot = division().getStateMachine().getLatestSnapshot();
        return RaftMessages.position(snapshot == null ? null : snapshot.getTermIndex());
    }

    public <T> T exclusively(CheckedSupplier<T, IOException> work) throws IOException {
        if (!tryLock(LOCK_WAIT_MS)) {
            throw new IOException("its log is held by an earlier request");
        }
        try {
            return work.get();
        } finally {
            lock.unlock();
        }
    }

    private boolean tryLock(long waitMs) throws InterruptedIOException {
        try {
            return lock.tryLock(waitMs, TimeUnit.MILLISECONDS);
        } catch (InterruptedException stop) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    /** A candidate calls it before it asks for a vote, so that no former leader's entry lands once it leads. */
    public void awaitAppends() throws IOException {
        if (!tryLock(STAND_WAIT_MS)) {
            throw new IOException("this replica is still taking a leader's entries");
        }
        lock.unlock();
    }

    /** Call it with the lock held. */
    public <T> T installing(CheckedSupplier<T, IOException> work) throws IOException {
        installing = true;
        try {
            return work.get();
        } finally {
            installing = false;
        }
    }

    /** Makes an append that would replace the entries from that index on. Call it with the lock held. */
    public <T> CompletableFuture<T> replacing(long fromIndex, CheckedSupplier<CompletableFuture<T>, IOException> append)
            throws IOException {
        if (fromIndex == NOTHING_REPLACED) {
            return append.get();
        }
        CompletableFuture<Void> appended = new CompletableFuture<>();
        replacement = new Replacement(
                Math.min(fromIndex, firstInDoubt()), CompletableFuture.allOf(replacement.done, appended));
        CompletableFuture<T> reply = CompletableFuture.failedFuture(new IOException("the append was refused"));
        try {
            sealSynced();
            reply = append.get();
            return reply;
        } finally {
            Future<?> unused = reply.whenComplete((given, fault) -> appended.complete(null));
        }
    }

    private long firstInDoubt() {
        Replacement now = replacement;
        return now.done.isDone() ? NOTHING_REPLACED : now.fromIndex;
    }

    /** Whether a leader could rely on Ratis's synced index and its voters. */
    public boolean isSteady() {
        return !installing && firstInDoubt() == NOTHING_REPLACED;
    }

    /** Ratis would keep a deposed leader's entries on both sides of a checkpoint, and might later send them on. */
    public void dropAfter(long index) throws IOException {
        synchronized (seal) {
            seal.accept(index);
        }
        RaftLog log = division().getRaftLog();
        if (log.getTermIndex(index + 1) != null) {
            log.truncate(index + 1).join();
        }
    }

    /** Drops the segments that end at or before that index. A checkpoint must cover them. */
    public void purge(long index) {
        Future<?> unused = division().getRaftLog().purge(index);
    }

    /** Ratis's stream to the segment that it is writing. Only the log's writer may call it. */
    public Object openSegment() {
        return RatisPrivates.read(RatisPrivates.read(division().getRaftLog(), "fileLogWorker"), "out");
    }

    /** Takes note that an entry could not be read. */
    public void foundUnreadable() {
        unreadable.set(true);
    }

    public boolean takeUnreadable() {
        return unreadable.getAndSet(false);
    }

    public long committedIndex() {
        return division().getRaftLog().getLastCommittedIndex();
    }

    /** Only committed entries are applied. */
    public Position applied() {
        return RaftMessages.position(division().getStateMachine().getLastAppliedTermIndex());
    }

    /** Null if the log has no such entry. */
    public @Nullable Position at(long index) {
        TermIndex entry = division().getRaftLog().getTermIndex(index);
        return entry == null ? null : RaftMessages.position(entry);
    }

    /** The first entry of each term among those that are not known to be committed. */
    public List<Position> tailTerms() {
        List<Position> firsts = new ArrayList<>();
        long end = last().index() + 1;
        Position first = at(Math.max(committedIndex(), checkpointed().index()) + 1);
        while (first != null) {
            firsts.add(first);
            long term = first.term();
            long next = search(first.index() + 1, end, entry -> entry.term() > term);
            first = next < end ? at(next) : null;
        }
        return firsts;
    }

    /** The first index before {@code end} whose entry passes, or else {@code end}. All after one that passes must too. */
    public long search(long from, long end, Predicate<Position> test) {
        long low = from;
        long high = end;
        while (low < high) {
            long middle = (low + high) >>> 1;
            Position entry = at(middle);
            if (entry != null && test.test(entry)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return high;
    }

    public long term() {
        return division().getInfo().getCurrentTerm();
    }

    public boolean leads() {
        return division().getInfo().isLeader();
    }

    /** A replica that started with a log that had yet to finish adding it runs only once it has a leader. */
    public boolean running() {
        return division().getInfo().getLifeCycleState() == LifeCycle.State.RUNNING;
    }

    /** Both the old and the new ones, while they change. */
    public List<String> voters() {
        return names(division().getRaftConf().getAllPeers());
    }

    /** The index of the entry that names them. */
    public long votersIndex() {
        return division().getRaftConf().getLogEntryIndex();
    }

    public Voters namedVoters() {
        RaftConfiguration conf = division().getRaftConf();
        return new Voters(conf.getLogEntryIndex(), names(conf.getCurrentPeers()), names(conf.getPreviousPeers()));
    }

    public boolean votersAreChanging() {
        return !division().getRaftConf().getPreviousPeers().isEmpty();
    }

    /** Until the change ends, the old voters need a majority of their own, so the cell cannot yet outlive one more loss. */
    public boolean isBeingAdded(String replica) {
        List<String> before = names(division().getRaftConf().getPreviousPeers());
        return !before.isEmpty() && !before.contains(replica);
    }

    public boolean isMajority(Set<String> replicas) {
        RaftConfiguration conf = division().getRaftConf();
        return Stream.of(conf.getCurrentPeers(), conf.getPreviousPeers())
                .map(LocalLog::names)
                .allMatch(voters -> voters.isEmpty()
                        || 2 * voters.stream().filter(replicas::contains).count() > voters.size());
    }

    private static List<String> names(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> peer.getId().toString()).toList();
    }

    /**
     * Ratis has no call for this, but saves the term of a vote request, whose answer goes nowhere. A replica that is not
     * running takes none, and saves the term when it first follows a leader.
     */
    public void saveTerm(long term) throws IOException {
        if (term > term() && running()) {
            RaftGroupMemberId self = division().getMemberId();
            RaftGroupMemberId voter = RaftGroupMemberId.valueOf(
                    division().getRaftConf().getCurrentPeers().iterator().next().getId(), self.getGroupId());
            division()
                    .getRaftServer()
                    .requestVote(RaftMessages.request(voter, self.getPeerId().toString(), term));
        }
    }

    /** Ratis takes the order only at a follower whose log has an entry of the present term. */
    public boolean canStandNow() {
        Position last = last();
        return division().getInfo().isFollower() && !last.equals(Position.NONE) && last.term() == term();
    }

    /** Gives Ratis the order that a leader gives to its successor. */
    public void standNow() throws IOException {
        RaftGroupMemberId self = division().getMemberId();
        RaftPeerId leader = Objects.requireNonNullElse(division().getInfo().getLeaderId(), self.getPeerId());
        if (tryLock(STAND_WAIT_MS)) {
            try {
                division().getRaftServer().startLeaderElection(RaftMessages.takeOver(leader, self, last()));
            } finally {
                lock.unlock();
            }
        }
    }

    public void feedWith(LogAppender appender) {
        appenders.put(appender.getFollowerId().toString(), appender);
    }

    /** Ratis tells a follower of a commit only with the next entry, or with a heartbeat up to half a second later. */
    public void tellOfCommits(String follower) {
        LogAppender appender = appenders.get(follower);
        if (appender != null) {
            appender.triggerHeartbeat();
        }
    }

    /** With no successor, the leader only steps down. */
    public void transferLeadership(@Nullable String successor, long timeoutMs) throws IOException {
        RaftGroupMemberId self = division().getMemberId();
        Future<?> unused = Errors.watched(division()
                .getRaftServer()
                .transferLeadershipAsync(new TransferLeadershipRequest(
                        ClientId.randomId(),
                        self.getPeerId(),
                        self.getGroupId(),
                        0,
                        successor == null ? null : RaftPeerId.valueOf(successor),
                        timeoutMs)));
    }

    public long syncedIndex() {
        RaftLog log = division().getRaftLog();
        // Before and after, since a replacement may end or begin meanwhile.
        long inDoubt = firstInDoubt();
        long flushed = log.getFlushIndex();
        return Math.max(Math.min(flushed, Math.min(inDoubt, firstInDoubt()) - 1), log.getSnapshotIndex());
    }

    /** Call it before anything rests on a synced entry. The seal then never claims one that is about to be replaced. */
    public void sealSynced() throws IOException {
        synchronized (seal) {
            if (!installing) {
                seal.accept(syncedIndex());
            }
        }
    }

    /** Waits for the sync, since a floor at an entry that a crash then takes away could never be reached. */
    public Position lastSynced() throws IOException {
        Position last = last();
        long start = System.nanoTime();
        while (syncedIndex() < last.index()) {
            if (last().index() < last.index()) {
                last = last();
            }
            if (System.nanoTime() - start > SYNC_WAIT_NANOS) {
                throw new IOException("its log is not synced");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
        return last;
    }

    /** Whether it knows a leader, and has applied nearly all that is committed. */
    public boolean keepsUp() {
        DivisionInfo info = division().getInfo();
        return info.getLeaderId() != null && committedIndex() - info.getLastAppliedIndex() < MAX_UNAPPLIED_ENTRIES;
    }
}
