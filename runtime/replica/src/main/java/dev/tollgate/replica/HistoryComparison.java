package dev.tollgate.replica;

import dev.tollgate.replica.raft.Consensus;
import dev.tollgate.replica.store.LogStanding;
import dev.tollgate.replica.store.StoredEvents;
import dev.tollgate.replica.store.Threads;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * No digest shows an event that was changed on its way to a disk, and a replica that is refilled from that disk repeats it.
 * An archive's uploads find such an event, since each begins with a vote. In a cell with no archive, the leader takes the
 * same vote here.
 */
final class HistoryComparison implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryComparison.class);
    private static final long EVERY_MS = 2000;

    /** In one vote. A new leader also goes back this far, for the events that the last one had yet to compare. */
    private static final long MOST_EVENTS = 200_000;

    private final Consensus consensus;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(Threads.named("history-comparison"));
    private long term = Consensus.NOT_LEADING;
    private long comparedSeq;
    private boolean stuck;

    HistoryComparison(Consensus consensus) {
        this.consensus = consensus;
    }

    void start() {
        var unused = thread.scheduleWithFixedDelay(this::step, EVERY_MS, EVERY_MS, TimeUnit.MILLISECONDS);
    }

    private void step() {
        try {
            while (compareNext()) {
                stuck = false;
            }
        } catch (IOException | RuntimeException fault) {
            if (!stuck && !thread.isShutdown()) {
                LOG.info("The events after {} cannot be compared yet: {}", comparedSeq, fault.getMessage());
            }
            stuck = true;
        }
    }

    /** It keeps to events at which the digests have matched, since other rules choose among ledgers that differ. */
    private boolean compareNext() throws IOException {
        long leadingTerm = consensus.leadingTerm();
        LogStanding log = leadingTerm == Consensus.NOT_LEADING ? null : consensus.standing();
        if (log == null || log.agreedSeq() == 0 || thread.isShutdown()) {
            return false;
        }
        if (leadingTerm != term) {
            term = leadingTerm;
            comparedSeq = Math.max(log.archivedSeq(), log.agreedSeq() - MOST_EVENTS);
        }
        long firstSeq = comparedSeq + 1;
        long lastSeq = Math.min(log.agreedSeq(), comparedSeq + MOST_EVENTS);
        StoredEvents own = StoredEvents.in(consensus.history());
        if (lastSeq < firstSeq || !own.has(lastSeq)) {
            return false;
        }
        consensus.majority().requireSameEvents(firstSeq, lastSeq, own.checksum(firstSeq, lastSeq));
        comparedSeq = lastSeq;
        return true;
    }

    /** An interrupt would close a file that the history shares. A vote ends when the replica closes its connections. */
    @Override
    public void close() {
        thread.shutdown();
    }
}
