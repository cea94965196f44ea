package dev.tollgate.admission.loans;

import dev.tollgate.admission.loans.QuotaDivision.Claim;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How much of a quota the owner keeps out with each other cell, used or not. What lies idle at the owner is lost with
 * it, so an idle quota is spread over all cells. One that is used moves to the cells that use it, and stays there for
 * some minutes, so that the tenant's next queries need no loan.
 */
final class StandingLoans {
    /** Two cores, or 2 Mbit/s. */
    private static final long LEAST_KEPT = 2000;

    /** Each cell's highest need of each quota, which is remembered for between one and two windows. */
    private final class Peaks {
        private final long window;
        private Map<Long, Long> latest = new HashMap<>();
        private Map<Long, Long> earlier = new HashMap<>();
        private long windowEndsAt;

        Peaks(long window) {
            this.window = window;
            windowEndsAt = time.now() + window;
        }

        /** Returns the peak, counting that need. */
        long note(ResourceState quota, int cell, long need) {
            Long key = (long) quota.index << Short.SIZE | cell;
            long peak = need > 0 ? latest.merge(key, need, Math::max) : latest.getOrDefault(key, 0L);
            return Math.max(peak, earlier.getOrDefault(key, 0L));
        }

        void sweep() {
            if (time.now() >= windowEndsAt) {
                windowEndsAt = time.now() + window;
                earlier.keySet()
                        .forEach(key -> states.get((int) (key >> Short.SIZE)).touch());
                earlier = latest;
                latest = new HashMap<>();
            }
        }
    }

    private final ResourceStates states;
    private final Timeline time;
    private final List<LentLoan> loans;
    private final Peaks recent;
    private final Peaks usual;

    StandingLoans(LeaderContext context, List<LentLoan> loans) {
        states = context.states();
        time = context.time();
        this.loans = loans;
        recent = new Peaks(15 * Timeline.SECOND);
        usual = new Peaks(300 * Timeline.SECOND);
        inherit();
    }

    void sweep() {
        recent.sweep();
        usual.sweep();
    }

    /** What the owner keeps of an idle quota: an equal part, unless that would cost each of two other cells its half. */
    static long leastKept(long capacity, int cells) {
        long equalPart = capacity / cells;
        return cells == 3 ? Math.min(equalPart, Math.max(LEAST_KEPT, capacity / 100)) : equalPart;
    }

    /** Sets each loan's standing level, with a float for the borrowers that want one. Returns what the owner keeps. */
    long divide(ResourceState quota, long aFloat) {
        long total = quota.holding() + quota.onLoan();
        int cells = states.estate().cellCount();
        boolean usedHere = usual.note(quota, states.cell(), quota.need()) > 0;
        long ownPart = usedHere ? quota.capacity() / cells : leastKept(quota.capacity(), cells);
        long evenPart = evenPart(quota, total - ownPart);
        List<LentLoan> following = new ArrayList<>();
        List<Claim> claims = new ArrayList<>();
        // Each quota has another borrower first, so that no cell is always the one to give way.
        for (int turn = 0; turn < loans.size(); turn++) {
            LentLoan loan = loans.get((quota.line + turn) % loans.size());
            if (loan.follows(quota)) {
                following.add(loan);
                claims.add(claim(quota, loan.peer.cell, evenPart, loan.need(quota), loan.isWarm(quota) ? aFloat : 0));
            } else {
                loan.setStanding(quota, loan.outstanding(quota));
                total -= loan.outstanding(quota);
            }
        }
        claims.add(claim(quota, states.cell(), ownPart, quota.need(), 0));
        long[] parts = QuotaDivision.divide(total, claims);
        for (int place = 0; place < following.size(); place++) {
            following.get(place).setStanding(quota, parts[place]);
        }
        return parts[following.size()];
    }

    private Claim claim(ResourceState quota, int cell, long evenPart, long need, long aFloat) {
        long noted = need == 0 ? 0 : need + aFloat;
        // In steps of what one other cell gives up, so that a slowly rising peak moves the quota seldom.
        long step = Math.max(1, evenPart - evenPart / 2);
        long peak = usual.note(quota, cell, noted);
        long rounded = peak == 0 ? 0 : evenPart - Math.floorDiv(evenPart - peak, step) * step;
        return new Claim(
                cell == states.cell(),
                evenPart,
                Math.min(rounded, standingShare(quota)),
                recent.note(quota, cell, noted),
                need);
    }

    private long evenPart(ResourceState quota, long forBorrowers) {
        int borrowers = 0;
        for (int cell = 0; cell < states.estate().cellCount(); cell++) {
            borrowers += cell == states.cell() || states.ledger().fenced(cell) ? 0 : 1;
        }
        return Math.min(Math.max(0, forBorrowers) / Math.max(1, borrowers), standingShare(quota));
    }

    private long standingShare(ResourceState quota) {
        return quota.rule.standingShare(quota.resource(), states.estate());
    }

    /** What the last leader had moved to a cell stays there, or each election would move every busy quota twice. */
    private void inherit() {
        int cells = states.estate().cellCount();
        for (ResourceState quota : states.ownedBy(states.cell())) {
            if (quota.resource().isTenantQuota()) {
                long evenPart = evenPart(quota, quota.capacity() - leastKept(quota.capacity(), cells));
                for (int cell = 0; cell < cells; cell++) {
                    long held = states.ledger().loans().outstanding(quota.index, cell);
                    usual.note(quota, cell, held > evenPart ? held : 0);
                }
            }
        }
    }
}
