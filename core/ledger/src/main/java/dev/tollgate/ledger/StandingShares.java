package dev.tollgate.ledger;

import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The parts of borrowed quotas and budgets that never lapse, and the leases that rest on them. */
final class StandingShares {
    private final int cell;
    private final Accounts accounts;
    private final Loans loans;

    /** By borrowed quota, what the leases on its standing share hold. */
    private Totals used;

    private BitSet borrowedQuotas = new BitSet();

    StandingShares(Snapshot snapshot, Accounts accounts) {
        cell = snapshot.cell();
        this.accounts = accounts;
        loans = accounts.loans();
        used = new Totals(0);
        followEstate();
        snapshot.leases().forEach(lease -> count(lease.onShares(), 1));
    }

    Outcome open(long version, List<Integer> resources) {
        Estate estate = accounts.estate();
        if (version != estate.charter().version()) {
            return new Outcome.Refused("the shares were agreed under another topology");
        }
        Map<Integer, Terms.Share> opened = new HashMap<>();
        for (int index : resources) {
            Resource resource = estate.resource(index);
            long share = LoanRule.of(resource).standingShare(resource, estate);
            opened.put(index, new Terms.Share(share, Math.max(share, used.get(index))));
        }
        loans.setTerms(loans.terms().sharing(opened));
        return Accounts.DONE;
    }

    /** Call it as soon as the topology has changed. */
    void followEstate() {
        Estate estate = accounts.estate();
        used = used.grownTo(estate.resourceCount());
        borrowedQuotas = new BitSet();
        for (int index = 0; index < estate.resourceCount(); index++) {
            Resource resource = estate.resource(index);
            borrowedQuotas.set(index, resource.owner() != cell && resource.isTenantQuota());
        }
    }

    /** Closes those that a new topology may have lowered. */
    void amended(Estate before) {
        Map<Integer, Terms.Share> closed = new HashMap<>();
        loans.terms().shares().forEach((resource, share) -> {
            if (LedgerView.mayBeLowered(resource, before, accounts.estate())) {
                closed.put(resource, new Terms.Share(0, share.claimed()));
            }
        });
        loans.setTerms(loans.terms().sharing(closed));
    }

    /**
     * Rests a lease that is granted or renewed on each share that it fits. The last release rests it on all or none.
     *
     * @param inherited the part of the shares that is kept for those that it has replaced
     */
    void tryToRest(Leases.Held held, Claims inherited) {
        if (held.onShare || loans.terms().shares().isEmpty()) {
            return;
        }
        Snapshot.HeldLease stored = held.stored();
        Claims resting = stored.onShares();
        Claims others = borrowedQuotas(held.claims).less(resting);
        accounts.oldLog().triesShares(stored, others, quota -> leftOf(quota, inherited));
        Claims fitting = others.map((quota, amount) -> amount <= leftOf(quota, inherited) ? amount : 0);
        boolean all = fitting.size() == others.size();
        if (fitting.size() > 0 && (all || accounts.estate().has(Capability.PARTIAL_STANDING_SHARES))) {
            held.onShare = all;
            held.someShares = all ? null : resting.plus(fitting);
            count(fitting, 1);
        }
    }

    private long leftOf(int quota, Claims inherited) {
        return loans.openShare(quota) - (used.get(quota) - inherited.amountOf(quota));
    }

    /** A lease that has just shrunk another rests on the same shares, even those that have been closed since. */
    void inherit(Leases.Held held, Snapshot.HeldLease old) {
        Claims borrowed = borrowedQuotas(held.claims);
        Claims resting = borrowed.map((quota, amount) -> old.restsOnShareOf(quota) ? amount : 0);
        if (resting.size() > 0) {
            held.onShare = resting.size() == borrowed.size();
            held.someShares = held.onShare ? null : resting;
            count(resting, 1);
        }
    }

    /** Sound replicas may count differently until the level rises, which then counts anew. */
    long digest() {
        return accounts.estate().has(Capability.SHARES_BY_LINE) ? used.digest() : 0;
    }

    void released(Leases.Held held) {
        if (held.onShare || held.someShares != null) {
            count(held.stored().onShares(), -1);
        }
    }

    void count(Claims claims, int sign) {
        for (int claim = 0; claim < claims.size(); claim++) {
            if (borrowedQuotas.get(claims.resources()[claim])) {
                used.add(claims.resources()[claim], sign * claims.amounts()[claim]);
            }
        }
    }

    private Claims borrowedQuotas(Claims claims) {
        return claims.map((index, amount) -> borrowedQuotas.get(index) ? amount : 0);
    }
}
