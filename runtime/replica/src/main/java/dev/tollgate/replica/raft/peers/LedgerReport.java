package dev.tollgate.replica.raft.peers;

import dev.tollgate.replica.store.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells of its ledger. The fields travel by their names.
 *
 * @param serves it leads, and may answer
 * @param overruled if so, the followers whose ledgers must give way to its own
 * @param needsCheckpoint null unless it has been overruled. Then the index that the leader's checkpoint must reach.
 * @param forEvents if so, it was for its stored events, which casts no doubt on a ledger with the same digest
 */
public record LedgerReport(
        Mark mark,
        boolean serves,
        List<String> overruled,
        @Nullable Long needsCheckpoint,
        boolean forEvents) {
    /**
     * A ledger just after that entry. Its fields travel by their names.
     *
     * @param undigested how many events from before the upgrade the digest has yet to cover
     * @param events how many its history holds. Zero from release 0.5.0.
     */
    public record Mark(Position position, long digest, long admitted, long undigested, long events) {
        /** The last event that a ledger with the same digest is sure to share. */
        public long provenSeq() {
            return undigested > 0 ? 0 : events;
        }
    }
}
