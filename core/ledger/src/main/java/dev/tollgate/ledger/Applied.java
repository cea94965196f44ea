package dev.tollgate.ledger;

import java.util.List;

/**
 * The result of one batch. Nothing in it changes later, so it may be handed to another thread.
 *
 * @param outcomes one for each entry
 * @param held the leases that this batch granted or changed, in order; for the opening of an epoch, all that are held
 * @param released the admissions that ended in this batch, by expiry too
 */
public record Applied(
        long epoch,
        long seq,
        List<Outcome> outcomes,
        List<Snapshot.HeldLease> held,
        List<Decided> released,
        LedgerView books,
        PriceNotes notes) {}
