package dev.tollgate.ledger;

import dev.tollgate.model.Estate;

/** Applies the records that change the topology, fence a cell, and hand a resource over to a new owner. */
final class TopologyManager {
    private final Accounts accounts;
    private final Leases leases;
    private final LoanManager loanManager;

    TopologyManager(Accounts accounts, Leases leases, LoanManager loanManager) {
        this.accounts = accounts;
        this.leases = leases;
        this.loanManager = loanManager;
    }

    void register(Handlers handlers) {
        handlers.on(Entry.Amend.class, this::amend);
        handlers.on(Entry.Fence.class, fence -> accounts.fence(fence.cell(), leases.clockMs()));
        handlers.always(Entry.Settle.class, settled -> accounts.settle(settled.sites(), settled.resources()));
        handlers.always(Entry.Withhold.class, withhold -> accounts.withhold(withhold.resource(), withhold.amount()));
        handlers.always(Entry.Drained.class, drained -> accounts.drained(drained.move()));
        handlers.always(Entry.FormerOwnerHolds.class, holds -> accounts.formerOwnerHolds(holds.move(), holds.amount()));
        handlers.always(Entry.BilledUntil.class, billed -> accounts.billedUntil(billed.move(), billed.dateMs()));
        handlers.always(Entry.Vacated.class, vacated -> accounts.vacated(vacated.cell(), vacated.moves()));
    }

    Snapshot.TopologySection stored(LedgerView view) {
        return new Snapshot.TopologySection(
                view.estate().charter(),
                view.cell(),
                accounts.capacityInForce(),
                view.fences().atMs(),
                view.fences().dateMs(),
                view.custody(),
                view.raises());
    }

    private Outcome amend(Entry.Amend amend) {
        Estate before = accounts.estate();
        Outcome outcome = accounts.amend(amend.charter(), leases.clockMs());
        loanManager.amended(before);
        return outcome;
    }
}
