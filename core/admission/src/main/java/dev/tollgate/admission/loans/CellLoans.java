package dev.tollgate.admission.loans;

import static java.util.Objects.requireNonNull;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.WholeGossip;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Parts;
import dev.tollgate.admission.state.Peer;
import dev.tollgate.admission.state.Receipts;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.Claims;
import dev.tollgate.ledger.Snapshot.HeldLease;
import dev.tollgate.ledger.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All of one cell's loans: one from each other cell, and one to each. */
public final class CellLoans {
    private final LeaderContext context;
    private final ResourceStates states;
    private final List<LentLoan> lent = new ArrayList<>();
    private final List<BorrowedLoan> borrowed = new ArrayList<>();
    private final Lender lender;
    private final KeptLoans kept;
    private final Cosigners cosigners;
    private final SignOvers signOvers;
    private final BitSet unsettled = new BitSet();
    private final BitSet unsettledPooledSites = new BitSet();
    private final List<Runnable> listeners = new ArrayList<>();

    public CellLoans(LeaderContext context) {
        this.context = context;
        states = context.states();
        lender = new Lender(context, lent);
        kept = new KeptLoans(context, this::from, this::coverChanged);
        cosigners = new Cosigners(context, this::from);
        signOvers = new SignOvers(context, this::from, this::coverChanged);
        takeUpEstate();
    }

    public void register(Parts parts) {
        parts.at(Parts.Moment.AMENDMENT, this::takeUpEstate);
    }

    /** Called when a term has been granted, or leases may have ended with one. */
    public void listen(Runnable listener) {
        listeners.add(listener);
    }

    private void coverChanged() {
        listeners.forEach(Runnable::run);
    }

    private void takeUpEstate() {
        lender.takeUpEstate();
        signOvers.takeUpEstate();
        List<Peer> peers = context.peers().all();
        for (Peer peer : peers.subList(lent.size(), peers.size())) {
            lent.add(new LentLoan(context, peer, lender::recount));
            borrowed.add(new BorrowedLoan(context, peer, signOvers, this::coverChanged));
        }
        lent.forEach(Loan::takeUpEstate);
        borrowed.forEach(Loan::takeUpEstate);
        lent.forEach(Loan::review);
        borrowed.forEach(Loan::review);
        IntStream.range(0, states.count()).mapToObj(states::get).forEach(this::recount);
    }

    public BorrowedLoan from(int owner) {
        return borrowed.get(context.peers().placeOf(owner));
    }

    /** The loans on which the claims rest. */
    public List<BorrowedLoan> behind(Claims claims) {
        if (claims.size() == 0) {
            return List.of();
        }
        return Arrays.stream(claims.resources())
                .mapToObj(states::termOwnersOf)
                .flatMap(List::stream)
                .filter(owner -> owner != states.cell())
                .distinct()
                .map(this::from)
                .toList();
    }

    /** All whose owners must grant the pin of a long lease. */
    public List<BorrowedLoan> thatPin(HeldLease lease) {
        return Stream.concat(behind(lease.claims()).stream(), lendersThatMustPin(lease).stream())
                .toList();
    }

    public List<BorrowedLoan> lendersThatMustPin(HeldLease lease) {
        Terms terms = states.ledger().loans().terms();
        return terms.signers().isEmpty()
                ? List.of()
                : Arrays.stream(lease.claims().resources())
                        .filter(index -> terms.needsItsLendersPin(lease, index, states.estate()))
                        .mapToObj(index -> from(states.get(index).resource().owner()))
                        .toList();
    }

    /** The gossip has just replaced {@code earlier} as the peer's latest. */
    public void hear(Message.Gossip gossip, Message.@Nullable Gossip earlier, WholeGossip.Changes changes) {
        Message.Gossip whole = requireNonNull(context.peers().get(gossip.cell()).latest());
        to(gossip.cell()).hear(whole.asBorrower(), changes.asBorrower());
        BorrowedLoan loan = from(gossip.cell());
        int[] drained = earlier == null ? null : earlier.asOwner().draining();
        if (!Arrays.equals(drained, gossip.asOwner().draining())) {
            Stream.of(drained, gossip.asOwner().draining())
                    .filter(Objects::nonNull)
                    .forEach(loan::hearAgain);
        }
        loan.hear(whole.asOwner(), changes.asOwner());
    }

    public Message.Offer offerTo(int borrower, Receipts.Span span) {
        return lender.offers().to(to(borrower), span);
    }

    public Message.Demand demandOn(int owner, Receipts.Span span) {
        return from(owner).demand(span);
    }

    /** A waiting query has asked about the resource, so its figures must match the ends that are stated. */
    public void tellExactly(ResourceState resource) {
        if (resource.owned) {
            lender.offers().tellExactly(resource);
        } else {
            from(resource.resource().owner()).tellExactly(resource);
        }
    }

    /**
     * The gossip with every line of its loans worked out afresh. It has no effect.
     *
     * @param exact with no {@link DeadBand}
     */
    public Message.Gossip afresh(Message.Gossip gossip, int cell, boolean exact) {
        Receipts.Span all = new Receipts.Span(gossip.stamp(), null, gossip.stamp());
        return gossip.withWholeLoans(
                lender.offers().afresh(to(cell), all, exact), from(cell).afresh(all, exact));
    }

    /** Returns whether lease time must run, for something that is out to come back. */
    public boolean sweep() {
        lender.sweep();
        borrowed.forEach(BorrowedLoan::sweep);
        kept.sweep();
        cosigners.sweep();
        signOvers.sweep();
        boolean timed = false;
        for (LentLoan loan : lent) {
            timed |= loan.sweep();
        }
        return timed;
    }

    /** Brings a changed resource's figures up to date, before anything is planned on them. */
    public void recount(ResourceState resource) {
        if (resource.isQuiet()) {
            return;
        }
        if (resource.owned) {
            lender.recount(resource);
            lender.withholdOverdraft(resource);
        } else {
            from(resource.resource().owner()).recount(resource);
        }
        ResourceState site = resource.rule.isPool() ? states.siteOf(resource) : resource;
        if (!states.poolsOf(site).isEmpty()) {
            unsettledPooledSites.set(site.index);
            if (resource.owned && resource.rule.isPool()) {
                site.touch();
            }
        }
        if (states.poolsOf(resource).isEmpty()) {
            unsettled.set(resource.index);
        }
    }

    /** Lends, asks for or returns what has changed. A site follows its pools into the same batch. */
    public void settle() {
        if (!lent.isEmpty()) {
            settle(unsettled);
            settle(unsettledPooledSites);
        }
    }

    private void settle(BitSet resources) {
        for (int index = resources.nextSetBit(0); index >= 0; index = resources.nextSetBit(index + 1)) {
            ResourceState resource = states.get(index);
            if (resource.owned) {
                lender.lend(resource);
            } else {
                from(resource.resource().owner()).settle(resource);
            }
        }
        resources.clear();
    }

    private LentLoan to(int borrower) {
        return lent.get(context.peers().placeOf(borrower));
    }
}
