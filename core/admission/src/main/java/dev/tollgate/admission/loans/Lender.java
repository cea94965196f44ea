package dev.tollgate.admission.loans;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.Overdraft;
import dev.tollgate.admission.state.Peers;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.Custody;
import dev.tollgate.ledger.LoanRule;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Shares this cell's resources out among its {@link LentLoan}s. It acts on what each borrower last said that it needs, so
 * a lost or repeated message changes nothing.
 */
final class Lender {
    /** All floats together are about this share of what is free, and so shrink to nothing as a resource fills. */
    private static final double FLOAT_SHARE = 0.2;

    /**
     * A float below this share of the capacity is lent only if it would cover what borrowers usually lack. Otherwise it
     * spares no query a loan, and makes the next large one wait for a recall.
     */
    private static final double SMALL_FLOAT = 0.0005;

    /** One below this share is not worth its records. */
    private static final double LEAST_FLOAT = 0.00002;

    private static final double LEAST_TOP_UP = 0.03;
    private static final int ALLOWANCE_STEPS = 8;

    private final ResourceStates states;
    private final Peers peers;
    private final Timeline time;
    private final List<LentLoan> loans;
    private final StandingLoans standing;

    private final Offers offers;

    /** By line. */
    private final List<Lending> lendings = new ArrayList<>();

    Lender(LeaderContext context, List<LentLoan> loans) {
        states = context.states();
        peers = context.peers();
        time = context.time();
        this.loans = loans;
        standing = new StandingLoans(context, loans);
        offers = new Offers(context, loans, lendings);
    }

    Offers offers() {
        return offers;
    }

    void takeUpEstate() {
        while (lendings.size() < states.ownedBy(states.cell()).length) {
            lendings.add(new Lending());
        }
        lendings.forEach(lending -> lending.recountsAll = true);
        offers.takeUpEstate();
    }

    void sweep() {
        standing.sweep(quota -> {
            lendings.get(quota.line).settlesAll = true;
            quota.touch();
        });
        offers.sweep();
    }

    /** One loan's counters or state, or what its borrower says, may have changed. */
    void recount(LentLoan loan, ResourceState resource) {
        Lending lending = lendings.get(resource.line);
        if (loan.countIn(lending, resource)) {
            lending.settlesAll |= !loan.follows(resource);
            if (!lending.settlesAll && !lending.changed.contains(loan)) {
                lending.changed.add(loan);
            }
            resource.touch();
            recount(resource);
            if (resource.rule.isPool() && states.siteOf(resource).owned) {
                // A loan's use of a site depends on its use of the pools.
                ResourceState site = states.siteOf(resource);
                loan.countIn(lendings.get(site.line), site);
                recount(site);
            }
        }
    }

    void recount(ResourceState resource) {
        Lending lending = lendings.get(resource.line);
        if (lending.recountsAll) {
            loans.forEach(loan -> loan.countIn(lending, resource));
        }
        if (lending.recountsAll || !states.poolsOf(resource).isEmpty()) {
            lending.recountsAll = false;
            lending.settlesAll = true;
            offers.changedForAll(resource);
        }
        resource.setLent(lending.lent, resource.withheld() + lending.used, lending.tentative);
        resource.setStranded((withholdsBlindly(resource) ? resource.withheld() : 0) + lending.stranded, time.now());
        offers.mayHaveChanged(resource);
    }

    /** Whether a cell that may still use it under a former owner has not said how much. */
    private boolean withholdsBlindly(ResourceState resource) {
        return resource.withheld() > 0
                && (states.ledger().custody().withheld(resource.index) == Custody.EVERYTHING
                        || peers.all().stream().anyMatch(peer -> peer.silent() && !peers.isFenced(peer.cell)));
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
        Lending lending = lendings.get(resource.line);
        long lendable = resource.holding() + resource.onLoan();
        boolean all = lending.settlesAll || lendable != lending.lendable || !isPlain(resource);
        lending.settlesAll = false;
        lending.lendable = lendable;
        List<LentLoan> changed = all ? loans : List.copyOf(lending.changed);
        meetNeeds(resource, lending, changed);
        boolean isShort = inShortage(resource);
        boolean allowsMore = setAllowance(resource, lending);
        boolean divided = setStandingLevels(resource, lending, changed, all || isShort || lending.wasShort);
        if (isShort) {
            lending.queue.forEach(loan -> loan.peer.hurry());
            loans.forEach(loan -> loan.recall(resource));
        } else if (!states.poolsOf(resource).isEmpty()) {
            for (LentLoan loan : loans) {
                grant(resource, loan, backedByPools(resource, loan) - loan.outstanding(resource));
            }
        } else {
            topUpFloats(resource, lending.allowance, allowsMore ? loans : changed);
            if (resource.rule == LoanRule.QUOTA) {
                boolean anyMayBeLow = divided || lending.owesStanding || resource.used() == 0;
                topUpStandingLoans(resource, lending, anyMayBeLow ? loans : changed);
            }
        }
        lending.changed.clear();
        if (isShort || lending.wasShort) {
            offers.changedForAll(resource);
        }
        lending.wasShort = isShort;
    }

    /** A pool and its site are settled by each other's figures, and a budget by the date. */
    private boolean isPlain(ResourceState resource) {
        return resource.rule == LoanRule.QUOTA
                || (resource.rule == LoanRule.SITE_OR_LINK
                        && states.poolsOf(resource).isEmpty());
    }

    /** Returns whether it has risen. It follows what is free only in steps, since every borrower must be told of each. */
    private boolean setAllowance(ResourceState resource, Lending lending) {
        long before = lending.allowance;
        long allowance = allowance(resource);
        if (isPlain(resource) && Math.abs(allowance - before) <= before / ALLOWANCE_STEPS) {
            return false;
        }
        lending.allowance = allowance;
        offers.allowanceChanged(resource);
        List<ResourceState> pools = states.poolsOf(resource);
        if (!pools.isEmpty()) {
            lendings.get(pools.get(0).line).allowance = allowance;
            offers.allowanceChanged(pools.get(0));
        }
        return allowance > before;
    }

    /** Leaves those that are still short in the queue. */
    private void meetNeeds(ResourceState resource, Lending lending, List<LentLoan> changed) {
        List<LentLoan> queue = lending.queue;
        for (LentLoan loan : changed) {
            if (unmet(resource, loan) > 0 && !queue.contains(loan)) {
                queue.add(loan);
                lending.noteLack(unmet(resource, loan));
            }
        }
        if (!queue.isEmpty()) {
            queue.forEach(loan -> grant(resource, loan, unmet(resource, loan)));
            queue.removeIf(loan -> unmet(resource, loan) <= 0);
        }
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

    private void topUpFloats(ResourceState resource, long allowance, List<LentLoan> mayBeLow) {
        for (LentLoan loan : mayBeLow) {
            long idle = loan.outstanding(resource) - loan.use(resource);
            if (idle < allowance / 2 && loan.isWarm(resource)) {
                grant(resource, loan, allowance - idle);
            }
        }
    }

    /** A small gap is not worth its records while the level moves with other cells' use. */
    private void topUpStandingLoans(ResourceState quota, Lending lending, List<LentLoan> mayBeLow) {
        lending.owesStanding = false;
        for (LentLoan loan : mayBeLow) {
            long level = loan.standing(quota);
            long gap = level - loan.outstanding(quota);
            if (level > 0 && loan.follows(quota) && (gap > level * LEAST_TOP_UP || quota.used() == 0)) {
                grant(quota, loan, Math.min(gap, quota.holding() - lending.keptBack));
                lending.owesStanding |= level - loan.outstanding(quota) > level * LEAST_TOP_UP;
            }
        }
    }

    /** Returns whether a quota was divided anew. */
    private boolean setStandingLevels(ResourceState resource, Lending lending, List<LentLoan> changed, boolean anyway) {
        if (resource.rule != LoanRule.QUOTA
                || (!anyway && standing.stillFits(resource, lending.keptBack, changed, lending.allowance))) {
            return false;
        } else if (states.estate().isLifted(resource.index)) {
            loans.forEach(loan -> loan.setStanding(resource, 0));
            lending.keptBack = 0;
        } else {
            lending.keptBack = standing.divide(resource, lending.allowance);
        }
        return true;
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
        // The site of a closed pool may have moved to another cell.
        return resource.owned ? lendings.get(resource.line).isShort(resource.lacking()) : resource.lacking() > 0;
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
        boolean isUseful = share >= SMALL_FLOAT * resource.capacity()
                || (resource.owned && lendings.get(resource.line).coversUsualLack(share));
        return isUseful && share >= LEAST_FLOAT * resource.capacity() ? share : 0;
    }
}
