package dev.tollgate.replica.raft;

import dev.tollgate.replica.store.DamagedFileException;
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
final class LogKeeper {
    private static final long STEP_MS = 100;
    private static final long LEAST_REST_MS = 1000;

    private final Scrub scrub;
    private final LedgerMachine machine;
    private final LocalLog log;
    private volatile @Nullable Segment damaged;
    private long nextScrubNanos = System.nanoTime();

    LogKeeper(Scrub scrub, LedgerMachine machine, LocalLog log) {
        this.scrub = scrub;
        this.machine = machine;
        this.log = log;
    }

    boolean isDamaged() {
        return damaged != null;
    }

    /** Returns the milliseconds until the next step. */
    long step() throws IOException {
        Segment found = damaged;
        if (found != null) {
            repair(found);
        } else if (log.takeUnreadable()) {
            damaged = scrub.lastDamagedInLog();
        } else if (System.nanoTime() - nextScrubNanos >= 0) {
            long began = System.nanoTime();
            damaged = scrub.stepInLog(log.committedIndex());
            nextScrubNanos = began + TimeUnit.MILLISECONDS.toNanos(Math.max(LEAST_REST_MS, Scrub.restMs(began)));
        }
        return STEP_MS;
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
