package dev.tollgate.ledger;

import dev.tollgate.model.Estate;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Resource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The ledger's rules for loans that lapse. An owner grants terms, and writes off what is not pinned once one has run
 * out. A borrower records which leases outlast a term, and ends the others when it hears of a write-off.
 */
final class Lapses {
    private final int cell;
    private final Accounts accounts;
    private final Loans loans;
    private final Leases leases;
    private final Consumer<Leases.Held> expire;
    /** By borrowed quota, what the leases on its standing share hold. */
    private final Map<Integer, Long> onShare = new HashMap<>();

    Lapses(int cell, Accounts accounts, Leases leases, Consumer<Leases.Held> expire) {
        this.expire = expire;
        this.cell = cell;
        this.accounts = accounts;
        this.leases = leases;
        loans = accounts.loans();
        leases.all().stream().filter(held -> held.onShare).forEach(held -> countOnShare(held, 1));
    }

    Outcome grant(int borrower, TermRequest request) {
        Terms.Granted last = loans.terms().grantedTo(borrower);
        if (accounts.fenced(borrower) || (last != null && !request.follows(last.request()))) {
            return new Outcome.Refused("the borrower is fenced, or has asked again since");
        }
        if (request.lapses() != (last == null ? 0 : last.lapses())) {
            return new Outcome.Refused("the borrower has not heard of the last write-off");
        }
        loans.setTerms(
                loans.terms().granting(borrower, new Terms.Granted(request, leases.clockMs(), request.lapses(), 0)));
        return Accounts.DONE;
    }

    Outcome writeOff(int borrower) {
        Terms.Granted term = loans.terms().grantedTo(borrower);
        long clockMs = leases.clockMs();
        if (term == null || term.remainingMs(clockMs) > 0) {
            return new Outcome.Refused("the term has not run out");
        }
        long lapse = term.lapses() + 1;
        loans.setTerms(loans.terms()
                .granting(
                        borrower, new Terms.Granted(term.request(), term.atMs(), lapse, term.surelyPassedMs(clockMs))));
        Map<Integer, Long> pinned = term.pinned(clockMs);
        for (int resource : accounts.estate().ownedBy(cell)) {
            long lent = loans.lent(resource, borrower);
            // The borrower may have spent all that it has of a budget, and money does not come back.
            if (!accounts.estate().resource(resource).isBudget()) {
                accounts.writeOff(resource, borrower, lent, lent - pinned.getOrDefault(resource, 0L), lapse);
            }
        }
        return Accounts.DONE;
    }

    /** The leases go first, so that the history never shows more reserved than borrowed. */
    Outcome hear(Entry.WrittenOff heard) {
        if (heard.lapses() <= loans.terms().lapsesHeardFrom(heard.owner())) {
            return Accounts.DONE;
        }
        loans.setTerms(loans.terms().hearing(heard.owner(), heard.lapses()));
        endTerm(heard.owner(), heard.lapsedToMs());
        int[] resources = accounts.estate().ownedBy(heard.owner());
        for (int line = 0; line < Math.min(resources.length, heard.lent().length); line++) {
            accounts.writeOff(resources[line], cell, heard.lent()[line], heard.returned()[line], heard.lapses());
        }
        return Accounts.DONE;
    }

    Outcome endTerm(int owner, long passedMs) {
        leases.all().stream()
                .filter(held -> held.pinnedMs <= passedMs && restsOnTerm(held, owner))
                .forEach(expire);
        return Accounts.DONE;
    }

    Outcome openShares(long version, List<Integer> quotas) {
        if (version != accounts.estate().charter().version()) {
            return new Outcome.Refused("the shares were agreed under another topology");
        }
        Map<Integer, Terms.Share> opened = new HashMap<>();
        for (int quota : quotas) {
            long share = Terms.standingShare(accounts.estate().resource(quota));
            opened.put(quota, new Terms.Share(share, Math.max(share, onShare.getOrDefault(quota, 0L))));
        }
        loans.setTerms(loans.terms().sharing(opened));
        return Accounts.DONE;
    }

    /** Follows a new topology. */
    void amended(Estate before) {
        Estate after = accounts.estate();
        if (!before.hasLevel(FeatureLevel.ONE) && after.hasLevel(FeatureLevel.ONE)) {
            // Until now, holders were promised their whole leases.
            leases.all().forEach(held -> leases.pin(held, Long.MAX_VALUE));
        }
        Map<Integer, Terms.Share> closed = new HashMap<>();
        loans.terms().shares().forEach((quota, share) -> {
            if (LedgerView.mayBeLowered(quota, before, after)) {
                closed.put(quota, new Terms.Share(0, share.claimed()));
            }
        });
        loans.setTerms(loans.terms().sharing(closed));
    }

    /** Rests a lease that is granted or renewed on the standing shares, if its borrowed quotas all fit them. */
    void restOnShares(Leases.Held held) {
        if (held.onShare || loans.terms().shares().isEmpty()) {
            return;
        }
        boolean any = false;
        for (int claim = 0; claim < held.claims.size(); claim++) {
            int resource = held.claims.resources()[claim];
            if (isBorrowedQuota(resource)) {
                any = true;
                if (onShare.getOrDefault(resource, 0L) + held.claims.amounts()[claim]
                        > loans.terms().share(resource).open()) {
                    return;
                }
            }
        }
        held.onShare = any;
        countOnShare(held, 1);
    }

    void released(Leases.Held held) {
        if (held.onShare) {
            countOnShare(held, -1);
        }
    }

    private boolean restsOnTerm(Leases.Held held, int owner) {
        for (int resource : held.claims.resources()) {
            if (accounts.estate().resource(resource).owner() == owner && !(held.onShare && isBorrowedQuota(resource))) {
                return true;
            }
        }
        return false;
    }

    private void countOnShare(Leases.Held held, int sign) {
        for (int claim = 0; claim < held.claims.size(); claim++) {
            if (isBorrowedQuota(held.claims.resources()[claim])) {
                onShare.merge(held.claims.resources()[claim], sign * held.claims.amounts()[claim], Long::sum);
            }
        }
    }

    private boolean isBorrowedQuota(int index) {
        Resource resource = accounts.estate().resource(index);
        return resource.isTenantQuota() && resource.owner() != cell;
    }
}
