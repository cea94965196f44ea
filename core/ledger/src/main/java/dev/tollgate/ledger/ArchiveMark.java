package dev.tollgate.ledger;

/**
 * How much of a cell's history its archive holds in sealed segments. A stored format.
 *
 * @param branch the part of the archive that has the last of them. A cell begins a new one whenever it accepts a loss of
 *     records, since it then uses the lost events' numbers again.
 * @param lastSeq zero if the archive has only been begun. No later leader then begins another in an empty store.
 */
public record ArchiveMark(long branch, long lastSeq) {}
