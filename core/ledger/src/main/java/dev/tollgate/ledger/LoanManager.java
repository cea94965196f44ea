package dev.tollgate.ledger;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Lease;

/** Applies the records of loans between cells: their counters, their terms and their lapses. */
final class LoanManager {
    private final Accounts accounts;
    private final LeaseManager leaseManager;
    private final Lapses lapses;

    LoanManager(int cell, Accounts accounts, LeaseManager leaseManager) {
        this.accounts = accounts;
        this.leaseManager = leaseManager;
        lapses = new Lapses(
                cell,
                accounts,
                leaseManager.leases(),
                leaseManager.replaced(),
                held -> leaseManager.release(held, Lease.State.EXPIRED, null));
    }

    void register(Handlers handlers) {
        handlers.on(Entry.Lent.class, this::lent);
        handlers.on(Entry.Returned.class, this::returned);
        handlers.on(
                Entry.LongestLease.class,
                longest -> accounts.raiseLongestLease(longest.owner(), longest.borrower(), longest.seconds()));
        handlers.on(Entry.GrantTerm.class, grant -> lapses.grant(grant.borrower(), grant.request()));
        handlers.always(Entry.HoldTerm.class, hold -> lapses.hold(hold.owner(), hold.term()));
        handlers.on(Entry.WriteOff.class, writeOff -> lapses.writeOff(writeOff.borrower()));
        handlers.on(Entry.WrittenOff.class, lapses::hear);
        handlers.on(Entry.TermOver.class, over -> lapses.endTerm(over.owner(), over.passedMs()));
        handlers.on(Entry.OpenShares.class, open -> leaseManager.shares().open(open.version(), open.quotas()));
        handlers.always(Entry.KeepLoan.class, keep -> lapses.keep(keep.owner()));
        handlers.on(
                Entry.SignOver.class,
                signed -> signed.onlyShortens()
                        ? lapses.shorten(signed.longestS())
                        : lapses.signOver(signed.version(), signed.longestS()));
        handlers.on(Entry.PassOn.class, passed -> lapses.passOn(passed.resource(), passed.heir()));
        handlers.always(
                Entry.Cosign.class,
                cosign -> lapses.cosign(cosign.resources(), cosign.heir()).forEach(leaseManager::changed));
    }

    Loans.Counters stored() {
        return accounts.loans().copy().counters();
    }

    /** Follows a new topology. */
    void amended(Estate before) {
        leaseManager.shares().followEstate();
        lapses.amended(before);
        leaseManager.amended(before);
        leaseManager.shares().amended(before);
        leaseManager.replaced().amended(before);
    }

    private Outcome lent(Entry.Lent lent) {
        Outcome outcome = accounts.raiseLent(lent.resource(), lent.borrower(), lent.total());
        lapses.assumeTerm(lent.borrower());
        return outcome;
    }

    private Outcome returned(Entry.Returned returned) {
        return accounts.raiseReturned(
                returned.resource(),
                returned.borrower(),
                returned.total(),
                leaseManager.leases().clockMs());
    }
}
