package dev.tollgate.ledger;

/**
 * The last {@link Entry.Note} that this replica applied. No decision of the ledger rests on it, so snapshots leave it out.
 *
 * @param ageMs by the wall clocks of two leaders, so it may be wrong
 */
public record PriceNotes(double[] figures, long ageMs) {}
