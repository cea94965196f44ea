package dev.tollgate.replica.raft.recovery;

import dev.tollgate.replica.raft.machine.LedgerMachine;
import dev.tollgate.replica.raft.ratis.LocalLog;
import dev.tollgate.replica.store.DamagedFileException;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Scrub;
import dev.tollgate.replica.store.Segment;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Finds damage in the log of a running replica, and purges the log through it. The replica has applied those entries, so a
 * checkpoint takes their place, and a follower that needs them copies that.
 */
public final class LogKeeper {
    private static final long STEP_MS = 100;
    private static final long LEAST_REST_MS = 1000;

    private final Scrub scrub;
    private final LedgerMachine machine;
    private final LocalLog log;
    private volatile @Nullable Segment damaged;
    private long nextScrubNanos = System.nanoTime();

    public LogKeeper(Scrub scrub, LedgerMachine machine, LocalLog log) {
        this.scrub = scrub;
        this.machine = machine;
        this.log = log;
    }

    public boolean isDamaged() {
        return damaged != null;
    }

    /** Returns the milliseconds until the next step. */
    public long step() throws IOException {
        Segment found = damaged;
        if (found != null && found.isOpen()) {
            close(found);
        } else if (found != null) {
            repair(found);
        } else if (scrub.markMissing(log.committedIndex(), index -> log.at(index) != null) || log.takeUnreadable()) {
            damaged = scrub.lastDamagedInLog();
        } else if (System.nanoTime() - nextScrubNanos >= 0) {
            long began = System.nanoTime();
            Segment closed = scrub.stepInLog(log.committedIndex());
            damaged = closed != null ? closed : damagedOpenSegment();
            nextScrubNanos = began + TimeUnit.MILLISECONDS.toNanos(Math.max(LEAST_REST_MS, Scrub.restMs(began)));
        }
        return STEP_MS;
    }

    private @Nullable Segment damagedOpenSegment() throws IOException {
        long index = Math.min(log.committedIndex(), log.syncedIndex());
        // A checkpoint that is being installed counts as synced, though the log lacks its entries.
        return index > log.checkpointed().index() ? scrub.damagedOpenSegment(index) : null;
    }

    /** Ratis purges only closed segments. It has no call to close one, but does so at the first entry of a new term. */
    private void close(Segment open) throws IOException {
        Position first = log.at(open.first());
        if (first == null || log.applied().term() > first.term()) {
            damaged = scrub.lastDamagedInLog();
        } else {
            log.saveTerm(first.term() + 1);
        }
    }

    private void repair(Segment segment) throws IOException {
        if (segment.last() <= log.checkpointed().index()) {
            log.purge(segment.last());
            damaged = null;
            LoggerFactory.getLogger(LogKeeper.class).info("The damage in the log is repaired.");
        } else if (segment.last() > log.committedIndex()) {
            throw new DamagedFileException(segment.file(), "it holds entries that are not yet committed");
        } else if (segment.last() <= log.applied().index()) {
            machine.checkpointNow();
        }
    }
}
