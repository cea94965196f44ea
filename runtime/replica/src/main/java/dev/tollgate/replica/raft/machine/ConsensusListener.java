package dev.tollgate.replica.raft.machine;

import dev.tollgate.ledger.Applied;
import dev.tollgate.ledger.LedgerView;
import dev.tollgate.model.Capability;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** What the Raft group tells and asks the rest of the replica. Called from any thread. No call may block. */
public interface ConsensusListener {
    /** Asked before each batch is applied. It must be true for an epoch from before this replica proposes in it. */
    default boolean wantsOutcomes(long epoch) {
        return true;
    }

    /** In the order of the log, whoever proposed it. */
    void applied(Applied applied);

    /** In the place of {@link #applied}, if the outcomes were not wanted. */
    default void followed(LedgerView books) {}

    /** A batch of that epoch may not have been applied. */
    void lost(long epoch);

    void leadChanged();

    /** Events that were read here earlier may not be the cell's. */
    void historyReplaced();

    /** A starting replica waits for a new entry, which this leader should write even if it has nothing to say. */
    void entryWanted();

    /** False while another cell changes its leader, which is a bad moment for this one to do so by choice. */
    boolean estateIsCalm();

    /** By what this replica has applied. */
    boolean has(Capability capability);

    /** Whether the log says that the cell has an archive, and this replica's configuration names none. */
    default boolean lacksArchive() {
        return false;
    }

    /** How much longer the cell may go on without its archive, as far as this replica knows. */
    default long graceLeftMs() {
        return 0;
    }

    /** Another replica's figure, which it gave after that monotonic time. */
    default void heardOfGrace(long askedMs, long leftMs) {}

    /** Null unless a thread is ready to lead. */
    default @Nullable Pulse leaderPulse() {
        return null;
    }

    /** A site that the topology lacks is a region by itself. */
    default String regionOf(String site) {
        return site;
    }

    default DecisionSums decided() {
        return DecisionSums.NOTHING;
    }

    /** The folder under /proc of the thread that leads, if it has one. */
    default @Nullable Path leaderThread() {
        return null;
    }

    /** The replica cannot go on, and must be closed. */
    void failed(Throwable cause);
}
