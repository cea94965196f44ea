package dev.tollgate.replica.raft.machine;

import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.store.Checkpoint;
import java.util.ArrayDeque;
import java.util.Deque;
import org.apache.ratis.server.raftlog.RaftLog;

/** Decides when to take a checkpoint, and how much of the log may then go. */
final class CheckpointSchedule {
    /** Each entry costs a replay about as much as this many bytes do. */
    private static final int ENTRY_OVERHEAD_BYTES = 500;

    /** With very many live leases the ledger is large, and saving it must stay a small part of the work. */
    private static final int LOG_BYTES_PER_LEDGER_BYTE = 16;

    private final RaftTuning tuning;
    private final Deque<Long> savedIndexes = new ArrayDeque<>();
    private long unsavedBytes;
    private long ledgerBytes;
    private boolean saving;
    private boolean wanted;
    private boolean savingWanted;

    CheckpointSchedule(RaftTuning tuning) {
        this.tuning = tuning;
    }

    /** True if the caller should begin a checkpoint now. */
    synchronized boolean applied(int entryBytes) {
        unsavedBytes += entryBytes + ENTRY_OVERHEAD_BYTES;
        long enoughBytes = wanted ? 0 : Math.max(tuning.checkpointBytes(), LOG_BYTES_PER_LEDGER_BYTE * ledgerBytes);
        if (saving || unsavedBytes < enoughBytes) {
            return false;
        }
        unsavedBytes = 0;
        saving = true;
        savingWanted = wanted;
        wanted = false;
        return true;
    }

    /** True if the caller should begin one now, which it may unless one is under way. */
    synchronized boolean begin() {
        wanted |= !saving;
        return !saving && applied(0);
    }

    /** Asks for one after the next entry. */
    synchronized void want() {
        wanted = true;
    }

    synchronized boolean isSaving() {
        return saving;
    }

    synchronized boolean owesOne() {
        return wanted || (saving && savingWanted);
    }

    synchronized void saved(Checkpoint checkpoint) {
        saving = false;
        ledgerBytes = checkpoint.ledgerBytes();
        savedIndexes.add(checkpoint.position().index());
    }

    /** Each index is given once. */
    synchronized long purgeableIndex() {
        long index = RaftLog.INVALID_LOG_INDEX;
        while (savedIndexes.size() >= tuning.checkpointsOfLog()) {
            index = savedIndexes.remove();
        }
        return index;
    }
}
