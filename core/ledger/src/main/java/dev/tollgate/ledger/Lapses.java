package dev.tollgate.ledger;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.model.Capability;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The ledger's rules for loans that lapse. An owner grants terms, and writes off what is not pinned once one has run
 * out. A borrower records which leases outlast a term, and ends the others when it hears of a write-off.
 */
final class Lapses {
    private final int cell;
    private final Accounts accounts;
    private final Loans loans;
    private final Leases leases;
    private final ReplacedLeases replaced;
    private final Consumer<Leases.Held> expire;

    Lapses(int cell, Accounts accounts, Leases leases, ReplacedLeases replaced, Consumer<Leases.Held> expire) {
        this.cell = cell;
        this.accounts = accounts;
        this.leases = leases;
        this.replaced = replaced;
        this.expire = expire;
        loans = accounts.loans();
    }

    Outcome grant(int borrower, TermRequest request) {
        Terms.Granted last = loans.terms().grantedTo(borrower);
        if (accounts.fenced(borrower) || (last != null && !request.follows(last.request()))) {
            return new Outcome.Refused("the borrower is fenced, or has asked again since");
        }
        if (request.lapses() != (last == null ? 0 : last.lapses())) {
            return new Outcome.Refused("the borrower has not heard of the last write-off");
        }
        if (request.impliesShares()
                && request.version() != accounts.estate().charter().version()) {
            return new Outcome.Refused("the borrower's shares follow from another topology");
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
        IntToLongFunction pinned = term.pinned(accounts.estate(), clockMs);
        for (int resource : accounts.estate().ownedBy(cell)) {
            long lent = loans.lent(resource, borrower);
            if (!term.isSignedOver(resource)
                    && term.lapses(accounts.estate().resource(resource), accounts.earliestDateMs())) {
                accounts.writeOff(resource, borrower, lent, lent - pinned.applyAsLong(resource), lapse);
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
        // A term from before the heir cosigned gave nothing away, and may have ended before what was promised.
        endTerm(heard.owner(), heard.lapsedToMs(), Set.copyOf(requireNonNullElse(heard.passedOn(), List.of())));
        int[] resources = accounts.estate().ownedBy(heard.owner());
        for (int line = 0; line < Math.min(resources.length, heard.lent().length); line++) {
            accounts.writeOff(resources[line], cell, heard.lent()[line], heard.returned()[line], heard.lapses());
        }
        return Accounts.DONE;
    }

    Outcome endTerm(int owner, long passedMs) {
        return endTerm(owner, passedMs, loans.terms().inheritedBy(owner).collect(Collectors.toSet()));
    }

    private Outcome endTerm(int owner, long passedMs, Set<Integer> cosigned) {
        Predicate<Snapshot.HeldLease> over =
                lease -> lease.pinnedMs() <= passedMs && restsOnTerm(lease, owner, cosigned);
        Predicate<Snapshot.HeldLease> ends = lease -> accounts.oldLog().endsWithTerm(lease, over);
        leases.all().stream().filter(held -> ends.test(held.stored())).forEach(expire);
        replaced.dropIf(ends);
        return Accounts.DONE;
    }

    void hold(int owner, Terms.Held term) {
        loans.setTerms(loans.terms().holding(owner, term));
    }

    void keep(int owner) {
        loans.setTerms(loans.terms().keeping(owner));
    }

    Outcome passOn(int resource, int heir) {
        if (!loans.terms().mayPassOn(resource, accounts.estate())) {
            return new Outcome.Refused("the loan may still lapse, or its resource has not moved");
        }
        loans.setTerms(loans.terms().passingOn(resource, heir));
        return Accounts.DONE;
    }

    /** Returns the leases that it has pinned: those that needed no term so far, and so were promised whole. */
    List<Snapshot.HeldLease> cosign(List<Integer> resources, int heir) {
        Set<Integer> closed = Set.copyOf(resources);
        Predicate<Snapshot.HeldLease> promisedWhole =
                lease -> Arrays.stream(lease.claims().resources()).anyMatch(closed::contains) && needsNoTerm(lease);
        List<Leases.Held> whole = leases.all().stream()
                .filter(held -> promisedWhole.test(held.stored()))
                .toList();
        whole.forEach(held -> leases.pin(held, Long.MAX_VALUE));
        replaced.pinIf(promisedWhole);
        loans.setTerms(loans.terms().cosigning(resources, heir));
        return whole.stream().map(Leases.Held::stored).toList();
    }

    Outcome signOver(long version, Map<Integer, Long> longestS) {
        Estate estate = accounts.estate();
        if (version != estate.charter().version()) {
            return new Outcome.Refused("the former owners agreed under another topology");
        }
        Map<Integer, Terms.Signer> owners = longestS.entrySet().stream()
                .filter(closed -> !loans.terms()
                        .formerTermOwnersOf(closed.getKey(), estate, cell)
                        .isEmpty())
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        closed -> new Terms.Signer(estate.presentOwnerOf(closed.getKey()), closed.getValue())));
        loans.setTerms(loans.terms().signingOver(owners));
        return Accounts.DONE;
    }

    /** What has been promised for longer is safe, since every later request lists its pin. */
    Outcome shorten(Map<Integer, Long> longestS) {
        loans.setTerms(loans.terms().shortening(longestS));
        return Accounts.DONE;
    }

    /** Starts a term for a borrower that has a loan and has never asked for one, so that this loan lapses too. */
    void assumeTerm(int borrower) {
        if (borrower != cell
                && accounts.estate().has(Capability.ASSUMED_TERMS)
                && loans.terms().grantedTo(borrower) == null
                && Arrays.stream(accounts.estate().ownedBy(cell))
                        .anyMatch(resource -> loans.outstanding(resource, borrower) > 0)) {
            // The first release promised whole leases on a loan, with no pin.
            long beyondUsualS = loans.longestLeaseS(cell, borrower) - Loans.USUAL_LEASE_S;
            long fromMs = leases.clockMs() + beyondUsualS * 1010;
            loans.setTerms(loans.terms().granting(borrower, new Terms.Granted(TermRequest.ASSUMED, fromMs, 0, 0)));
        }
    }

    /** Follows a new topology. */
    void amended(Estate before) {
        Estate after = accounts.estate();
        if (!before.has(Capability.LAPSING_LOANS) && after.has(Capability.LAPSING_LOANS)) {
            // Until now, holders were promised their whole leases.
            leases.all().forEach(held -> leases.pin(held, Long.MAX_VALUE));
        }
        IntStream.range(0, after.cellCount()).forEach(this::assumeTerm);
        listLoweredShares(before, after);
    }

    /** A borrower may rely on the shares of the version under which it asked, until it asks again. */
    private void listLoweredShares(Estate before, Estate after) {
        List<TermRequest.Pin> lost = new ArrayList<>();
        for (int index : before.ownedBy(cell)) {
            Resource was = before.resource(index);
            Resource is = after.resource(index);
            long less = LoanRule.of(was).standingShare(was, before)
                    - LoanRule.of(is).standingShare(is, after);
            if (less > 0) {
                lost.add(new TermRequest.Pin(index, less, TermRequest.FOR_EVER));
            }
        }
        loans.terms().granted().forEach((borrower, term) -> {
            boolean getsNoMore = term.lapsed() || accounts.fenced(borrower);
            Stream<TermRequest.Pin> needed =
                    lost.stream().filter(pin -> !getsNoMore || loans.outstanding(pin.resource(), borrower) > 0);
            if (term.request().impliesShares() && !lost.isEmpty()) {
                TermRequest listing = term.request()
                        .withPins(Stream.concat(term.request().pins().stream(), needed)
                                .toList());
                loans.setTerms(loans.terms()
                        .granting(borrower, new Terms.Granted(listing, term.atMs(), term.lapses(), term.lapsedToMs())));
            }
        });
    }

    private boolean needsNoTerm(Snapshot.HeldLease lease) {
        return Arrays.stream(lease.claims().resources())
                .allMatch(index ->
                        loans.terms().termOwnersOf(index, accounts.estate()).equals(List.of(cell)));
    }

    private boolean restsOnTerm(Snapshot.HeldLease lease, int owner, Set<Integer> cosigned) {
        Estate estate = accounts.estate();
        return Arrays.stream(lease.claims().resources())
                .anyMatch(index -> (loans.terms().termOwnerOf(index, estate) == owner || cosigned.contains(index))
                        && !loans.terms().isOnShare(lease, index, estate));
    }
}
