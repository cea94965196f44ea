package dev.tollgate.replica.store;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.ledger.ArchiveMark;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * What the archive needs to know of a replica's applied log.
 *
 * @param archived null until a leader has begun an archive
 * @param agreedSeq the last event that is known to be the cell's, by a comparison of ledgers. No later one is uploaded.
 */
public record LogStanding(
        HistoryOwner owner,
        @Nullable String clusterId,
        StampedPosition applied,
        @Nullable ArchiveMark archived,
        long agreedSeq) {
    public long archivedSeq() {
        return archived == null ? 0 : archived.lastSeq();
    }

    /** The last event that this replica may delete, or upload again. */
    long securableSeq() {
        return Math.min(archivedSeq(), agreedSeq);
    }

    /** Of the keys of this generation of the cell. */
    public String prefix() {
        return CellArchive.prefixOf(requireNonNullElse(clusterId, owner.cluster()), owner.cell())
                + HexFormat.of().toHexDigits(owner.generation()) + "/";
    }
}
