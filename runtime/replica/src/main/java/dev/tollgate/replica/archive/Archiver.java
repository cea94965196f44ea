package dev.tollgate.replica.archive;

import dev.tollgate.ledger.ArchiveMark;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.raft.Consensus;
import dev.tollgate.replica.raft.ratis.Epochs;
import dev.tollgate.replica.store.ArchiveWriter;
import dev.tollgate.replica.store.ArchivedSegment;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.replica.store.LocalCopies;
import dev.tollgate.replica.store.LogStanding;
import dev.tollgate.replica.store.Scrub;
import dev.tollgate.replica.store.StampedPosition;
import dev.tollgate.replica.store.Terms;
import dev.tollgate.replica.store.Threads;
import dev.tollgate.transport.Monotonic;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a cell's archive up to date and checks it, while this replica leads. At every replica, it deletes the segments that
 * the archive holds. Nothing that applies the log waits for it.
 */
public final class Archiver implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
    private static final long NEWEST_EVERY_MS = 2000;
    private static final long LOOK_EVERY_MS = 100;
    private static final long MARK_EVERY_MS = 1000;
    private static final long RETRY_MS = 1000;
    private static final long LIST_AGAIN_MS = 60_000;
    /** At one segment each time, this reads 18 GB a day. */
    private static final long CHECK_EVERY_MS = 300_000;
    /** After a listing that showed a hole. Reading a damaged segment again costs more, and may wait longer. */
    private static final long RELIST_WITHIN_MS = 10_000;
    /** A cell whose store is down must still start. It stops later if the store then shows that its disks are old. */
    private static final long LONGEST_WAIT_AT_START_MS = 10_000;

    private record Session(long term, CellArchive archive, ArchiveWriter writer) {}

    private final ObjectStore store;
    private final Consensus consensus;
    private final WholeHistory history;
    private final ArchiveHealth health;
    private final Path scratch;
    private final RestoreNotes notes;
    private final Grace grace;
    private final int graceS;
    private final LocalCopies copies;
    private final Supplier<@Nullable LedgerView> ledger;
    private final ExecutorService threads = Executors.newCachedThreadPool(Threads.named("archiver"));
    private final Pauses pauses = new Pauses(Monotonic.millis());
    private volatile @Nullable Session session;
    private volatile long waitsUntilMs = Long.MAX_VALUE;
    private boolean compared;
    private boolean keepsCopies;
    private boolean bindingNoted;
    private long listAtMs;
    private long checkAtMs;
    private long recheckAtMs;
    private long markDueMs;

    @FunctionalInterface
    private interface Step {
        /** Returns the milliseconds until the next. */
        long run() throws IOException;
    }

    public Archiver(
            ObjectStore store,
            Consensus consensus,
            WholeHistory history,
            Supplier<@Nullable LedgerView> ledger,
            Path scratch,
            Grace grace,
            int graceS) {
        this.grace = grace;
        this.graceS = graceS;
        this.ledger = ledger;
        notes = new RestoreNotes(store);
        copies = new LocalCopies(store, scratch.resolve("again"));
        this.store = store;
        this.consensus = consensus;
        this.history = history;
        this.scratch = scratch;
        health = history.health();
    }

    public void start() {
        List.<Step>of(this::followNewest, this::uploadSegment, this::check, this::dropCopies)
                .forEach(step -> threads.execute(() -> repeat(step)));
        threads.execute(() -> repeat(this::notePauses));
        threads.execute(() -> repeat(this::lookForMark));
        threads.execute(() -> repeat(this::renewGrace));
    }

    /** False at first, until this replica has held its log against the archive. */
    public boolean mayLead() {
        return Monotonic.millis() >= waitsUntilMs || consensus.standing() == null;
    }

    /** Null unless this replica has uploaded in its present term. */
    public @Nullable ArchiveMark uploaded() {
        Session now = current();
        return now == null ? null : now.writer.uploaded();
    }

    public boolean hasVersion(long version) {
        return notes.savedVersion() >= version;
    }

    /** Whether a restore has closed this generation's archive. */
    public boolean isClosed() {
        return notes.isClosed();
    }

    /** Whether this process has been frozen, and has yet to learn whether its cell was restored meanwhile. */
    public boolean mayHaveMissedARestore() {
        return pauses.inDoubt(Monotonic.millis());
    }

    private long notePauses() {
        pauses.awake(Monotonic.millis());
        return LOOK_EVERY_MS;
    }

    /** Followers look too, so that a new leader knows already. */
    private long lookForMark() {
        long beganMs = Monotonic.millis();
        LogStanding log = consensus.standing();
        if (log != null && (beganMs >= markDueMs || pauses.inDoubt(beganMs))) {
            markDueMs = beganMs + MARK_EVERY_MS;
            try {
                notes.look(log.prefix());
                pauses.looked(beganMs);
            } catch (IOException down) {
                // The leader's uploads report that.
            }
        }
        return LOOK_EVERY_MS;
    }

    /** Followers look too: a new leader then has its grace already, and so has one that alone cannot reach the store. */
    private long renewGrace() {
        LogStanding log = consensus.standing();
        if (log == null || log.owner().generation() == Terms.NO_STAMP) {
            return LOOK_EVERY_MS;
        }
        grace.recall(log.prefix());
        try {
            long restMs = grace.look(new GraceNotes(store, log.prefix()), log.prefix());
            health.setGraceWithheld(grace.isWithheld() && !notes.isClosed());
            return restMs;
        } catch (IOException down) {
            // The leader's uploads report that.
            return RETRY_MS;
        }
    }

    /** False until the log binds the cell to its grace. The newest events wait for that, so that whatever has them can be restored. */
    private boolean noteBinding(CellArchive archive) throws IOException {
        Integer earlierLeasesS = grace.earlierLeasesS();
        if (!bindingNoted && earlierLeasesS != null) {
            new GraceNotes(store, archive.prefix()).bind(earlierLeasesS);
            bindingNoted = true;
        }
        return bindingNoted;
    }

    private @Nullable Session current() {
        Session now = session;
        return now != null && now.term == consensus.leadingTerm() ? now : null;
    }

    private void repeat(Step step) {
        while (!threads.isShutdown()) {
            long beganMs = Monotonic.millis();
            long restMs;
            try {
                restMs = step.run();
            } catch (IOException | RuntimeException fault) {
                if (!threads.isShutdown()) {
                    health.uploadFailed(fault);
                }
                restMs = Math.min(NEWEST_EVERY_MS, RETRY_MS + Monotonic.millis() - beganMs);
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(restMs));
        }
    }

    private long followNewest() throws IOException {
        long beganMs = Monotonic.millis();
        long term = consensus.leadingTerm();
        LogStanding log = consensus.standing();
        health.leading(log != null && term != Consensus.NOT_LEADING);
        LogStanding atStart = compared ? null : consensus.standingAtStart();
        if (atStart != null) {
            compareAtStart(atStart);
        }
        // Until an entry of its own term is applied, a leader has no stamp to put on its objects.
        if (log == null
                || log.applied().position().term() != term
                || log.applied().stamp() == Terms.NO_STAMP) {
            return LOOK_EVERY_MS;
        }
        LedgerView applied = ledger.get();
        if (applied == null) {
            return LOOK_EVERY_MS;
        }
        notes.look(log.prefix());
        Session now = current();
        if (now == null) {
            return begin(term, log, applied) ? 0 : RETRY_MS;
        }
        notes.save(now.archive, applied);
        if (!noteBinding(now.archive)) {
            if (applied.progress().undigestedEvents() > 0) {
                health.awaitsAgreement();
            }
            return LOOK_EVERY_MS;
        }
        long dueMs = listAtMs;
        // A store that fails now may come back without its newest objects.
        listAtMs = beganMs;
        if (beganMs >= dueMs) {
            now.writer.listNewestAgain();
            dueMs = beganMs + LIST_AGAIN_MS;
        }
        boolean agreed = awaitAgreement(term, applied.lastSeq(), beganMs + NEWEST_EVERY_MS);
        if (now.writer.uploadNewest() && agreed) {
            health.wasWholeAt(beganMs);
        }
        listAtMs = dueMs;
        if (!agreed) {
            health.awaitsAgreement();
        }
        long nextMs = beganMs + NEWEST_EVERY_MS;
        while (now.writer.deleteOneCovered() && Monotonic.millis() < nextMs) {}
        return nextMs - Monotonic.millis();
    }

    /** False if most replicas are not known by then to have the same events up to that one. */
    private boolean awaitAgreement(long term, long seq, long untilMs) {
        while (standingIn(term).agreedSeq() < seq) {
            if (Monotonic.millis() >= untilMs || threads.isShutdown()) {
                return false;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(LOOK_EVERY_MS));
        }
        return true;
    }

    /** Every replica asks once, so that a change of leader need not wait for the store. */
    private void compareAtStart(LogStanding log) throws IOException {
        waitsUntilMs = Math.min(waitsUntilMs, Monotonic.millis() + LONGEST_WAIT_AT_START_MS);
        try {
            notes.look(log.prefix());
            CellArchive.furthestCommit(store, log).ifPresent(this::witness);
            compared = true;
        } finally {
            waitsUntilMs = 0;
        }
    }

    /** The archive is a witness as any node is: a replica that lacks what it has seen does not lead. */
    private void witness(StampedPosition committed) {
        consensus.witnessed("the archive", committed.position(), committed.stamp());
    }

    private boolean begin(long term, LogStanding log, LedgerView applied) throws IOException {
        CellArchive archive = history.archive(log, Epochs.overridesBefore(term));
        ArchiveWriter writer = new ArchiveWriter(
                store, archive, consensus.history(), () -> standingIn(term), consensus.majority(), scratch);
        writer.furthestCommit().ifPresent(this::witness);
        if (consensus.leadingTerm() != term) {
            return false;
        }
        writer.begin();
        boolean honoursConditions = archive.honoursConditions();
        health.setIgnoresConditions(!honoursConditions);
        // A cell that archives there already goes on, since its uploads are still better than none.
        if (!honoursConditions && log.archived() == null) {
            throw new IOException(CellArchive.IGNORES_CONDITIONS);
        }
        notes.save(archive, applied);
        notes.noteLeader(archive, term);
        GraceNotes graceNotes = new GraceNotes(store, archive.prefix());
        int inForceS = graceNotes.propose(graceS);
        if (inForceS != graceS) {
            LOG.warn("The cell keeps the grace of {} s with which its archive began, and not {} s.", inForceS, graceS);
        }
        grace.look(graceNotes, archive.prefix());
        listAtMs = Monotonic.millis() + LIST_AGAIN_MS;
        session = new Session(term, archive, writer);
        return true;
    }

    /** A later term may be of another branch, whose events and marks must not reach this one. */
    private LogStanding standingIn(long term) {
        LogStanding log = consensus.standing();
        if (log == null || log.applied().position().term() != term) {
            throw new IllegalStateException("this replica no longer leads");
        }
        return log;
    }

    private long uploadSegment() throws IOException {
        Session now = current();
        boolean stuck = true;
        try {
            long restMs = now != null && now.writer.uploadSegment() ? 0 : LOOK_EVERY_MS;
            stuck = false;
            return restMs;
        } finally {
            health.setSegmentsStuck(stuck);
        }
    }

    private long dropCopies() {
        LogStanding log = consensus.standing();
        try {
            if (log != null) {
                copies.dropUnneeded(consensus.history(), log);
            }
            keepsCopies = false;
            return LOOK_EVERY_MS;
        } catch (IOException | RuntimeException fault) {
            if (!keepsCopies && !threads.isShutdown()) {
                LOG.warn("Archived segments stay on this disk until the archive can be checked: {}", fault.toString());
            }
            keepsCopies = true;
            return RETRY_MS;
        }
    }

    /** Lists all the segments, and reads the one that was found damaged, or else any one. */
    private long check() {
        LogStanding log = consensus.leadingTerm() == Consensus.NOT_LEADING ? null : consensus.standing();
        ArchiveMark mark = log == null ? null : log.archived();
        if (log == null
                || mark == null
                || mark.lastSeq() == 0
                || Monotonic.millis() < (health.isDamaged() ? recheckAtMs : checkAtMs)) {
            return RETRY_MS;
        }
        long beganNanos = System.nanoTime();
        long suspect = health.damagedSeq();
        long reading = suspect;
        long longestRestMs = RELIST_WITHIN_MS;
        if (health.isDamaged()) {
            mend(log, suspect);
        }
        try {
            CellArchive archive = history.archive(log, mark.branch());
            List<ArchivedSegment> segments = archive.requireUpTo(mark.lastSeq());
            long seq = suspect > 0 ? suspect : ThreadLocalRandom.current().nextLong(mark.lastSeq()) + 1;
            reading = seq;
            longestRestMs = CHECK_EVERY_MS;
            archive.verify(segments.stream()
                    .filter(one -> one.lastSeq() >= seq)
                    .findFirst()
                    .orElseThrow());
            health.foundSound(suspect);
        } catch (IOException fault) {
            health.checkFailed(reading, fault);
        }
        checkAtMs = Monotonic.millis() + CHECK_EVERY_MS;
        recheckAtMs = Monotonic.millis() + Math.min(longestRestMs, Scrub.restMs(beganNanos));
        return RETRY_MS;
    }

    private void mend(LogStanding log, long suspectSeq) {
        try {
            copies.mendArchive(consensus.history(), log, suspectSeq);
        } catch (IOException fault) {
            // The check that follows reports what is still wrong.
            LOG.debug("The archive cannot be mended: {}", fault.toString());
        }
    }

    /** It waits a moment for its threads, which write in the data folder, but not for a store that hangs. */
    @Override
    public void close() {
        threads.shutdownNow();
        try {
            boolean unused = threads.awaitTermination(RETRY_MS, TimeUnit.MILLISECONDS);
        } catch (InterruptedException stop) {
            Thread.currentThread().interrupt();
        }
    }
}
