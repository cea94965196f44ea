package dev.tollgate.admission.loans;

import static java.util.Objects.requireNonNullElse;

import dev.tollgate.admission.Message;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Overdraft;
import dev.tollgate.admission.state.Peers;
import dev.tollgate.admission.state.Receipts;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Custody;
import dev.tollgate.ledger.LoanRule;
import dev.tollgate.model.Resource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Shares this cell's resources out among its {@link LentLoan}s. It acts on what each borrower last said that it needs, so
 * a lost or repeated message changes nothing.
 */
final class Lender {
    /** All floats together are about this share of what is free, and so shrink to nothing as a resource fills. */
    private static final double FLOAT_SHARE = 0.2;

    /** A float below this share of the capacity is not worth its records. */
    private static final double LEAST_FLOAT = 0.0005;

    private static final double LEAST_TOP_UP = 0.03;

    // The columns of the offer.
    private static final int LENT = 0;
    private static final int USED_BY_OTHERS = 1;
    private static final int ALLOWANCE = 2;
    private static final int STANDING = 3;
    private static final int PROMISED = 4;
    private static final int STRANDED = 5;

    private final ResourceStates states;
    private final Peers peers;
    private final Timeline time;
    private final List<LentLoan> loans;
    private final StandingLoans standing;

    /** By resource, the loans whose need is not met, longest waiting first. */
    private final Map<Integer, List<LentLoan>> queues = new HashMap<>();

    /** By line, as each resource was last settled: what a borrower may keep idle. */
    private long[] allowances = {};

    /** Holds every line that is over its capacity. */
    private final BitSet mayBeDraining = new BitSet();

    Lender(LeaderContext context, List<LentLoan> loans) {
        states = context.states();
        peers = context.peers();
        time = context.time();
        this.loans = loans;
        standing = new StandingLoans(context, loans);
    }

    void takeUpEstate() {
        allowances = Arrays.copyOf(allowances, states.ownedBy(states.cell()).length);
    }

    void sweep() {
        standing.sweep();
    }

    void recount(ResourceState resource) {
        long lent = 0;
        long used = resource.withheld();
        long stranded = withholdsBlindly(resource) ? used : 0;
        long tentative = 0;
        for (LentLoan loan : loans) {
            lent += loan.outstanding(resource);
            used += loan.use(resource);
            stranded += loan.stranded(resource);
            tentative += loan.tentativeUse(resource);
        }
        resource.setLent(lent, used, tentative);
        resource.setStranded(stranded, time.now());
        if (tentative > 0) {
            // A booking here may be waiting for a borrower to give way, so all gossip has it reviewed.
            loans.forEach(loan -> loan.hearAgain(resource.line));
        }
        mayBeDraining.set(resource.line);
        offersMayHaveChanged(resource);
    }

    /** Whether a cell that may still use it under a former owner has not said how much. */
    private boolean withholdsBlindly(ResourceState resource) {
        return resource.withheld() > 0
                && (states.ledger().custody().withheld(resource.index) == Custody.EVERYTHING
                        || peers.all().stream().anyMatch(peer -> peer.silent() && !peers.isFenced(peer.cell)));
    }

    private void offersMayHaveChanged(ResourceState resource) {
        int siteLine =
                resource.rule.isPool() && states.siteOf(resource).owned ? states.siteOf(resource).line : resource.line;
        for (LentLoan loan : loans) {
            loan.told.mayHaveChanged(resource.line);
            loan.told.mayHaveChanged(siteLine);
        }
    }

    /**
     * Keeps the site's {@link Overdraft} back from its pools. All that is lent counts as taken, so this holds whatever the
     * borrowers do at the same moment.
     */
    void withholdOverdraft(ResourceState site) {
        List<ResourceState> pools = states.poolsOf(site);
        if (pools.isEmpty()) {
            return;
        }
        long unpooled = Overdraft.unpooled(states, site, each -> each.withheld() + each.need());
        for (LentLoan loan : loans) {
            unpooled += loan.unpooled(site);
        }
        Map<ResourceState, Long> parts = Overdraft.byPool(
                states, site, unpooled, pool -> pool.withheld() + pool.onLoan() + pool.reserved() + pool.earmarked());
        pools.forEach(pool -> pool.setOverdraft(parts.getOrDefault(pool, 0L)));
    }

    /** Meets needs, then recalls idle loans if some are left, or else lends ahead of need. */
    void lend(ResourceState resource) {
        List<LentLoan> queue = meetNeeds(resource);
        long keptBack = setStandingLevels(resource);
        if (inShortage(resource)) {
            for (LentLoan loan : loans) {
                if (loan.outstanding(resource) > loan.use(resource) || queue.contains(loan)) {
                    loan.peer.hurry();
                }
            }
        } else if (!states.poolsOf(resource).isEmpty()) {
            for (LentLoan loan : loans) {
                grant(resource, loan, backedByPools(resource, loan) - loan.outstanding(resource));
            }
        } else {
            topUpFloats(resource);
            topUpStandingLoans(resource, keptBack);
        }
        allowances[resource.line] = allowance(resource);
        offersMayHaveChanged(resource);
        List<ResourceState> pools = states.poolsOf(resource);
        if (!pools.isEmpty()) {
            allowances[pools.get(0).line] = allowances[resource.line];
            offersMayHaveChanged(pools.get(0));
        }
    }

    Message.Offer offerTo(LentLoan loan, Receipts.Span span) {
        return offerTo(loan, span, loan.told, mayBeDraining);
    }

    /** With nothing taken from earlier offers, and no effect on later ones. */
    Message.Offer offerAfresh(LentLoan loan, Receipts.Span span) {
        BitSet all = new BitSet();
        all.set(0, allowances.length);
        return offerTo(loan, span, loan.untold(), all);
    }

    private Message.Offer offerTo(LentLoan loan, Receipts.Span span, ToldLines table, BitSet draining) {
        ToldLines.Selection changed = table.select(span, line -> offer(loan, loan.resources()[line], table));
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

    private void offer(LentLoan loan, ResourceState resource, ToldLines table) {
        long ownUse = resource.reserved() + resource.earmarked() + wanted(resource);
        long usedByOthers =
                Math.max(0, ownUse + resource.usedByOthers() - loan.use(resource) - yieldedTo(loan, resource));
        boolean concerned = isConcerned(loan, resource);
        boolean isSite = resource.resource().kind() == Resource.Kind.COMPUTE;
        int line = resource.line;
        table.set(line, LENT, states.ledger().loans().lent(resource.index, loan.peer.cell));
        // Past half, even a quote or a first query should know. Below it, a query that does not fit finds out by
        // asking.
        boolean isTold = concerned || usedByOthers > resource.capacity() / 2;
        table.set(line, USED_BY_OTHERS, isTold ? usedByOthers : 0);
        table.set(line, STRANDED, isTold ? resource.stranded() : 0);
        // It may keep nothing idle until its own counter has caught up.
        boolean mayKeepIdle = !loan.overcountsReturns(resource);
        table.set(line, ALLOWANCE, concerned && mayKeepIdle ? allowances[line] : 0);
        table.set(line, STANDING, mayKeepIdle ? loan.standing(resource) : 0);
        table.set(line, PROMISED, isSite ? resource.capacity() - resource.spare() : 0);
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
        long wanted = resource.lacking();
        for (ResourceState pool : states.poolsOf(resource)) {
            wanted -= Math.max(0, pool.lacking() - Math.max(0, pool.spare()));
        }
        return Math.max(0, Math.min(wanted, resource.spare()));
    }

    /** Borrowers that each hold a part of what they need would all give up. So the first in line is not told of the others' parts. */
    private long yieldedTo(LentLoan first, ResourceState resource) {
        if (queues.isEmpty()) {
            return 0;
        }
        List<ResourceState> pools = states.poolsOf(resource);
        if (!pools.isEmpty()) {
            return pools.stream().mapToLong(pool -> yieldedTo(first, pool)).sum();
        }
        List<LentLoan> queue = queues.getOrDefault(resource.index, List.of());
        return queue.indexOf(first) != 0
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

    /** Returns those that are still short. */
    private List<LentLoan> meetNeeds(ResourceState resource) {
        if (queues.isEmpty() && needsAreMet(resource)) {
            return List.of();
        }
        List<LentLoan> queue = requireNonNullElse(queues.remove(resource.index), new ArrayList<>(0));
        for (LentLoan loan : loans) {
            if (unmet(resource, loan) > 0 && !queue.contains(loan)) {
                queue.add(loan);
            }
        }
        queue.forEach(loan -> grant(resource, loan, unmet(resource, loan)));
        queue.removeIf(loan -> unmet(resource, loan) <= 0);
        if (!queue.isEmpty()) {
            queues.put(resource.index, queue);
        }
        return queue;
    }

    private boolean needsAreMet(ResourceState resource) {
        for (LentLoan loan : loans) {
            if (unmet(resource, loan) > 0) {
                return false;
            }
        }
        return true;
    }

    private long unmet(ResourceState resource, LentLoan loan) {
        long need = loan.need(resource);
        long wanted = states.poolsOf(resource).isEmpty() ? need : Math.min(need, backedByPools(resource, loan));
        return wanted - loan.outstanding(resource);
    }

    /**
     * How much of a site matches what the borrower holds of its pools. With more, one cell could get the pool and another
     * the site, or a lost cell keep the cores behind a guarantee. It is just the need where there are no pools.
     */
    private long backedByPools(ResourceState site, LentLoan loan) {
        long backed = loan.need(site);
        for (ResourceState pool : states.poolsOf(site)) {
            backed += loan.outstanding(pool) - loan.need(pool);
        }
        return backed;
    }

    private void topUpFloats(ResourceState resource) {
        long allowance = allowance(resource);
        for (LentLoan loan : loans) {
            long idle = loan.outstanding(resource) - loan.use(resource);
            if (idle < allowance / 2 && loan.isWarm(resource)) {
                grant(resource, loan, allowance - idle);
            }
        }
    }

    /** A small gap is not worth its records while the level moves with other cells' use. */
    private void topUpStandingLoans(ResourceState quota, long keptBack) {
        for (LentLoan loan : loans) {
            long level = loan.standing(quota);
            long gap = level - loan.outstanding(quota);
            if (level > 0 && loan.follows(quota) && (gap > level * LEAST_TOP_UP || quota.used() == 0)) {
                grant(quota, loan, Math.min(gap, quota.holding() - keptBack));
            }
        }
    }

    /** Returns what the owner keeps of a quota. */
    private long setStandingLevels(ResourceState resource) {
        if (resource.rule != LoanRule.QUOTA) {
            return 0;
        } else if (states.estate().isLifted(resource.index)) {
            loans.forEach(loan -> loan.setStanding(resource, 0));
            return 0;
        }
        return standing.divide(resource, allowance(resource));
    }

    private void grant(ResourceState resource, LentLoan loan, long wanted) {
        long room = resource.spare() - resource.lacking();
        if (resource.overdraft() > 0) {
            room += Math.min(resource.overdraft(), loan.comingUnderPools(states.siteOf(resource)));
        }
        long amount = Math.min(wanted, room);
        if (amount > 0) {
            loan.lend(resource, amount);
        }
    }

    private boolean inShortage(ResourceState resource) {
        return resource.lacking() > 0 || (!queues.isEmpty() && queues.containsKey(resource.index));
    }

    /** The most that each borrower may keep idle. A site and its shared pool have the same. */
    private long allowance(ResourceState resource) {
        List<ResourceState> pools = states.poolsOf(resource);
        if (!pools.isEmpty()) {
            return allowance(pools.get(0));
        }
        return resource.rule == LoanRule.SHARED_POOL
                ? Math.min(floatOf(resource), floatOf(states.siteOf(resource)))
                : floatOf(resource);
    }

    /** None of a lifted quota: if it came back, a query that was planned without it would pass on that loan. */
    private long floatOf(ResourceState resource) {
        if (!resource.rule.isLentAhead() || states.estate().isLifted(resource.index) || inShortage(resource)) {
            return 0;
        }
        long share = (long) (FLOAT_SHARE * (resource.free() - resource.overdraft()) / loans.size());
        return share < LEAST_FLOAT * resource.capacity() ? 0 : share;
    }
}
