package dev.tollgate.ledger;

import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The parts of borrowed quotas and budgets that never lapse, and the leases that rest on them. */
final class StandingShares {
    private final int cell;
    private final Accounts accounts;
    private final Loans loans;

    /** By borrowed quota, what the leases on its standing share hold. */
    private final Map<Integer, Long> used = new HashMap<>();

    StandingShares(Snapshot snapshot, Accounts accounts) {
        cell = snapshot.cell();
        this.accounts = accounts;
        loans = accounts.loans();
        snapshot.leases().stream().filter(HeldLease::onShare).forEach(lease -> count(lease.claims(), 1));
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
            opened.put(index, new Terms.Share(share, Math.max(share, used.getOrDefault(index, 0L))));
        }
        loans.setTerms(loans.terms().sharing(opened));
        return Accounts.DONE;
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
     * Rests a lease that is granted or renewed on the shares, if its borrowed quotas all fit them.
     *
     * @param inherited the part of the shares that is kept for those that it has replaced
     */
    void tryToRest(Leases.Held held, Claims inherited) {
        if (held.onShare || loans.terms().shares().isEmpty()) {
            return;
        }
        Claims quotas = borrowedQuotas(held.claims);
        for (int claim = 0; claim < quotas.size(); claim++) {
            int quota = quotas.resources()[claim];
            if (used.getOrDefault(quota, 0L) - inherited.amountOf(quota) + quotas.amounts()[claim]
                    > loans.terms().share(quota).open()) {
                return;
            }
        }
        held.onShare = quotas.size() > 0;
        count(quotas, 1);
    }

    void released(Leases.Held held) {
        if (held.onShare) {
            count(held.claims, -1);
        }
    }

    void count(Claims claims, int sign) {
        Claims quotas = borrowedQuotas(claims);
        for (int claim = 0; claim < quotas.size(); claim++) {
            used.merge(quotas.resources()[claim], sign * quotas.amounts()[claim], Long::sum);
        }
    }

    private Claims borrowedQuotas(Claims claims) {
        return claims.map((index, amount) -> {
            Resource resource = accounts.estate().resource(index);
            return resource.owner() != cell && resource.isTenantQuota() ? amount : 0;
        });
    }
}
