package dev.tollgate.replica.store;

import dev.tollgate.model.Lease;
import org.jspecify.annotations.Nullable;

/**
 * What a replica keeps of an archived ID, or of another with the same hash: its decision is among those events.
 *
 * @param ending null for a rejection
 */
public record ArchivedId(long firstSeq, long lastSeq, Lease.@Nullable State ending) {
    public static boolean haveOneHash(String id, String other) {
        return HashRun.hashOf(IdKey.of(id).high())
                == HashRun.hashOf(IdKey.of(other).high());
    }
}
