package dev.tollgate.admission.loans;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Peers;
import dev.tollgate.admission.state.Receipts;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.ledger.LoanRule;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an owner tells its borrowers. A change of a resource is weighed once for all of them, when the next gossip goes
 * out, and most changes stay within a {@link DeadBand}.
 */
final class Offers {
    /** The use that is told may be too low by this share of what is free, for each borrower that would have to be told. */
    private static final double BAND_PER_BORROWER = 1.0 / 400;

    private static final double WIDEST_BAND = 1.0 / 16;

    /** Only a site that has lost workers needs a close figure of what is promised. */
    private static final int SPARE_BAND_PARTS = 4;

    // The columns of the offer.
    static final int LENT = 0;
    private static final int USED_BY_OTHERS = 1;
    static final int ALLOWANCE = 2;
    static final int STANDING = 3;
    private static final int PROMISED = 4;
    private static final int STRANDED = 5;

    private final ResourceStates states;
    private final Peers peers;
    private final List<LentLoan> loans;
    private final List<Lending> lendings;

    // By line, as it is told: all cells' use, what is not promised of a site, what is stranded, and the capacity.
    private final DeadBand use;
    private final DeadBand spare;
    private long[] stranded = {};
    private long[] capacity = {};

    // Sets of lines.
    private final BitSet unweighed = new BitSet();
    private final BitSet forAll = new BitSet();
    private final BitSet forConcerned = new BitSet();

    /** Holds every line that is over its capacity. The log lets none get there but by a new topology or what is withheld. */
    private final BitSet mayBeDraining = new BitSet();

    Offers(LeaderContext context, List<LentLoan> loans, List<Lending> lendings) {
        states = context.states();
        peers = context.peers();
        this.loans = loans;
        this.lendings = lendings;
        use = new DeadBand(context.time(), unweighed::set);
        spare = new DeadBand(context.time(), unweighed::set);
    }

    void takeUpEstate() {
        use.resize(lendings.size());
        spare.resize(lendings.size());
        stranded = Arrays.copyOf(stranded, lendings.size());
        capacity = Arrays.copyOf(capacity, lendings.size());
        unweighed.set(0, lendings.size());
        mayBeDraining.set(0, lendings.size());
    }

    void sweep() {
        use.sweep();
        spare.sweep();
    }

    void mayHaveChanged(ResourceState resource) {
        unweighed.set(resource.line);
        if (resource.withheld() > 0) {
            mayBeDraining.set(resource.line);
        }
        if (resource.rule.isPool()) {
            changedForAll(resource);
        }
    }

    void allowanceChanged(ResourceState resource) {
        unweighed.set(resource.line);
        forConcerned.set(resource.line);
    }

    /** For what the sums do not show, such as the order of the queue. */
    void changedForAll(ResourceState resource) {
        unweighed.set(resource.line);
        forAll.set(resource.line);
        if (resource.rule.isPool() && states.siteOf(resource).owned) {
            changedForAll(states.siteOf(resource));
        }
    }

    void tellExactly(ResourceState resource) {
        use.narrow(resource.line);
    }

    Message.Offer to(LentLoan loan, Receipts.Span span) {
        weighChanges();
        ToldLines.Selection changed = loan.told.select(span, line -> {
            ResourceState resource = loan.resources()[line];
            loan.concerned.set(line, isConcerned(loan, resource));
            offer(loan, resource, loan.told, use.told(line), spare.told(line));
        });
        return offer(loan, changed, mayBeDraining);
    }

    /**
     * With nothing taken from earlier offers, and no effect on later ones.
     *
     * @param exact with no dead band, and with no sum that has been kept
     */
    Message.Offer afresh(LentLoan loan, Receipts.Span span, boolean exact) {
        ToldLines table = loan.untold();
        ToldLines.Selection all = table.select(span, line -> {
            ResourceState resource = loan.resources()[line];
            long used = exact ? ownUse(resource) + resource.withheld() : use.told(line);
            for (int place = 0; exact && place < loans.size(); place++) {
                used += loans.get(place).use(resource);
            }
            offer(loan, resource, table, used, exact ? resource.spare() : spare.told(line));
        });
        BitSet lines = new BitSet();
        lines.set(0, lendings.size());
        return offer(loan, all, lines);
    }

    private void weighChanges() {
        ResourceState[] resources = states.ownedBy(states.cell());
        for (int line = unweighed.nextSetBit(0); line >= 0; line = unweighed.nextSetBit(line + 1)) {
            weigh(resources[line]);
        }
        unweighed.clear();
        if (!forAll.isEmpty() || !forConcerned.isEmpty()) {
            for (LentLoan loan : loans) {
                BitSet lines = (BitSet) forConcerned.clone();
                lines.and(loan.concerned);
                lines.or(forAll);
                loan.told.mayHaveChanged(lines);
            }
            forAll.clear();
            forConcerned.clear();
        }
    }

    private void weigh(ResourceState resource) {
        int line = resource.line;
        Lending lending = lendings.get(line);
        boolean mayBeLoose =
                lending.allowance > 0 && !lending.isShort(resource.lacking()) && DeadBand.suits(resource, states);
        long band = (long) ((double) resource.free() * Math.min(WIDEST_BAND, BAND_PER_BORROWER * loans.size()));
        long before = use.told(line);
        boolean changed = use.follow(line, ownUse(resource) + resource.usedByOthers(), mayBeLoose ? band : 0);
        if (resource.resource().isOnServers()) {
            long spareBand = DeadBand.suits(resource, states) ? resource.spare() / SPARE_BAND_PARTS : 0;
            changed |= spare.follow(line, resource.spare(), spareBand);
        }
        if (changed || stranded[line] != resource.stranded()) {
            stranded[line] = resource.stranded();
            (Math.max(before, use.told(line)) > resource.capacity() / 2 ? forAll : forConcerned).set(line);
        }
        // What is promised is told as the capacity less the rest, and a dead band may hide that the rest has moved too.
        if (capacity[line] != resource.capacity()) {
            capacity[line] = resource.capacity();
            forAll.set(line);
        }
    }

    private Message.Offer offer(LentLoan loan, ToldLines.Selection changed, BitSet draining) {
        return new Message.Offer(
                changed.column(LENT),
                changed.column(USED_BY_OTHERS),
                changed.column(ALLOWANCE),
                drainingLines(draining),
                changed.column(STANDING),
                loan.grant(),
                changed.column(PROMISED),
                changed.column(STRANDED),
                peers.useToldAfter(loan.peer.cell),
                changed.lines);
    }

    private void offer(LentLoan loan, ResourceState resource, ToldLines table, long usedByAll, long unpromised) {
        long usedByOthers = Math.max(0, usedByAll - loan.use(resource) - yieldedTo(loan, resource));
        boolean concerned = isConcerned(loan, resource);
        boolean isSite = resource.resource().isOnServers();
        int line = resource.line;
        table.set(line, LENT, states.ledger().loans().lent(resource.index, loan.peer.cell));
        // Past half, even a quote or a first query should know. Below it, a query that does not fit finds out by
        // asking.
        boolean isTold = concerned || usedByOthers > resource.capacity() / 2;
        table.set(line, USED_BY_OTHERS, isTold ? usedByOthers : 0);
        table.set(line, STRANDED, isTold ? resource.stranded() : 0);
        // It may keep nothing idle until its own counter has caught up.
        boolean mayKeepIdle = !loan.overcountsReturns(resource);
        table.set(line, ALLOWANCE, concerned && mayKeepIdle ? lendings.get(line).allowance : 0);
        table.set(line, STANDING, mayKeepIdle ? loan.standing(resource) : 0);
        table.set(line, PROMISED, isSite ? resource.capacity() - unpromised : 0);
    }

    private long ownUse(ResourceState resource) {
        return resource.reserved() + resource.earmarked() + resource.owed() + wanted(resource);
    }

    /** Most tenants use one cell, and the others need not hear of each of their queries. */
    private static boolean isConcerned(LentLoan loan, ResourceState resource) {
        return (resource.rule != LoanRule.QUOTA && resource.rule != LoanRule.BUDGET)
                || loan.isWarm(resource)
                || loan.outstanding(resource) > loan.standing(resource)
                || (loan.follows(resource) && loan.need(resource) > 0);
    }

    /** What this cell lacks and could have. Of a site that is no more than it could have of the pools, or it would hide guaranteed cores. */
    private long wanted(ResourceState resource) {
        long wanted = resource.lacking() - resource.owed();
        for (ResourceState pool : states.poolsOf(resource)) {
            wanted -= Math.max(0, pool.lacking() - Math.max(0, pool.spare()));
        }
        return Math.max(0, Math.min(wanted, resource.spare() - resource.owed()));
    }

    /** Borrowers that each hold a part of what they need would all give up. So the first in line is not told of the others' parts. */
    private long yieldedTo(LentLoan first, ResourceState resource) {
        List<ResourceState> pools = states.poolsOf(resource);
        if (!pools.isEmpty()) {
            return pools.stream().mapToLong(pool -> yieldedTo(first, pool)).sum();
        }
        List<LentLoan> queue = lendings.get(resource.line).queue;
        return queue.size() < 2 || queue.indexOf(first) != 0
                ? 0
                : queue.stream()
                        .skip(1)
                        .mapToLong(loan -> loan.tentativeUse(resource))
                        .sum();
    }

    /** Drops from the set those that are within their capacity. Null if none is left. */
    private int @Nullable [] drainingLines(BitSet lines) {
        for (int line = lines.nextSetBit(0); line >= 0; line = lines.nextSetBit(line + 1)) {
            lines.set(line, states.ledger().draining(states.ownedBy(states.cell())[line].index));
        }
        return lines.isEmpty() ? null : lines.stream().toArray();
    }
}
