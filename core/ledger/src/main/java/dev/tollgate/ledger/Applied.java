package dev.tollgate.ledger;

import java.util.List;

/**
 * The result of one batch. Nothing in it changes later, so it may be handed to another thread.
 *
 * @param outcomes one for each entry
 * @param held the leases that this batch granted or changed, in order; for the opening of an epoch, all that are held
 * @param released the admissions that ended in this batch, by expiry too
 * @param replaced the leases that ended in this batch and still keep their room; for an opening, all that do
 * @param vacated the IDs of the replaced leases that have given their room up
 * @param stops the queries that were stopped in this batch; for an opening, all that the ledger keeps
 * @param groups for an opening, the names of all groups of leases
 */
public record Applied(
        long epoch,
        long seq,
        List<Outcome> outcomes,
        List<Snapshot.HeldLease> held,
        List<Decided> released,
        List<Snapshot.ReplacedLease> replaced,
        List<String> vacated,
        List<String> groups,
        LedgerView books,
        PriceNotes notes,
        List<SpareBook.Stop> stops,
        CoreHourTabs.Debts debts) {}
