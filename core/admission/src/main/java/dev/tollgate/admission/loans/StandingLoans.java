package dev.tollgate.admission.loans;

import dev.tollgate.admission.loans.QuotaDivision.Claim;
import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * How much of a quota the owner keeps out with each other cell, used or not. What lies idle at the owner is lost with
 * it, so an idle quota is spread over all cells. One that is used moves to the cells that use it, and stays there for
 * some minutes, so that the tenant's next queries need no loan.
 */
final class StandingLoans {
    /** Two cores, or 2 Mbit/s. */
    private static final long LEAST_KEPT = 2000;

    private static final long[] NONE = {};

    /** Each cell's highest need of each quota, which is remembered for between one and two windows. */
    private final class Peaks {
        private final long window;

        /** By line, and then by cell: the peak of this window, and that of the last. Only quotas in use have any. */
        private long[][] peaks = {};

        private long windowEndsAt;

        Peaks(long window) {
            this.window = window;
            windowEndsAt = time.now() + window;
        }

        /** Returns the peak, counting that need. */
        long note(ResourceState quota, int cell, long need) {
            long[] row = quota.line < peaks.length ? peaks[quota.line] : NONE;
            if (2 * cell >= row.length) {
                if (need == 0) {
                    return 0;
                }
                row = makeRow(quota.line);
            }
            row[2 * cell] = Math.max(row[2 * cell], need);
            return Math.max(row[2 * cell], row[2 * cell + 1]);
        }

        private long[] makeRow(int line) {
            int known = peaks.length;
            if (line >= known) {
                peaks = Arrays.copyOf(peaks, states.ownedBy(states.cell()).length);
                Arrays.fill(peaks, known, peaks.length, NONE);
            }
            peaks[line] = Arrays.copyOf(peaks[line], 2 * states.estate().cellCount());
            return peaks[line];
        }

        void sweep(Consumer<ResourceState> divideAgain) {
            if (time.now() < windowEndsAt) {
                return;
            }
            windowEndsAt = time.now() + window;
            for (int line = 0; line < peaks.length; line++) {
                long[] row = peaks[line];
                boolean falls = false;
                for (int place = 0; place < row.length; place += 2) {
                    falls |= row[place + 1] > row[place];
                    row[place + 1] = row[place];
                    row[place] = 0;
                }
                if (falls) {
                    divideAgain.accept(states.ownedBy(states.cell())[line]);
                }
            }
        }
    }

    private final ResourceStates states;
    private final Timeline time;
    private final List<LentLoan> loans;
    private final Peaks recent;
    private final Peaks usual;

    /** The lines of which some cell was given less than its recent peak, so that the parts follow the present needs. */
    private final BitSet tight = new BitSet();

    StandingLoans(LeaderContext context, List<LentLoan> loans) {
        states = context.states();
        time = context.time();
        this.loans = loans;
        recent = new Peaks(15 * Timeline.SECOND);
        usual = new Peaks(300 * Timeline.SECOND);
        inherit();
    }

    void sweep(Consumer<ResourceState> divideAgain) {
        recent.sweep(divideAgain);
        usual.sweep(divideAgain);
    }

    /** Notes the needs of the owner and of those borrowers. Returns whether the last division still gives each enough. */
    boolean stillFits(ResourceState quota, long keptBack, List<LentLoan> changed, long aFloat) {
        boolean fits = !tight.get(quota.line) && fits(quota, states.cell(), quota.need(), keptBack);
        for (LentLoan loan : changed) {
            long need = loan.need(quota);
            fits = fits
                    && fits(quota, loan.peer.cell, withFloat(need, floatOf(loan, quota, aFloat)), loan.standing(quota));
        }
        return fits;
    }

    /** A cell's first use may change its part, however small it is. */
    private boolean fits(ResourceState quota, int cell, long need, long part) {
        boolean isFirstUse = need > 0 && usual.note(quota, cell, 0) == 0;
        usual.note(quota, cell, need);
        recent.note(quota, cell, need);
        return need <= part && !isFirstUse;
    }

    private static long floatOf(LentLoan loan, ResourceState quota, long aFloat) {
        return loan.isWarm(quota) ? aFloat : 0;
    }

    private static long withFloat(long need, long aFloat) {
        return need == 0 ? 0 : need + aFloat;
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
                claims.add(claim(quota, loan.peer.cell, evenPart, loan.need(quota), floatOf(loan, quota, aFloat)));
            } else {
                loan.setStanding(quota, loan.outstanding(quota));
                total -= loan.outstanding(quota);
            }
        }
        claims.add(claim(quota, states.cell(), ownPart, quota.need(), 0));
        long[] parts = QuotaDivision.divide(total, claims);
        tight.set(
                quota.line,
                IntStream.range(0, parts.length)
                        .anyMatch(place -> parts[place] < claims.get(place).recent()));
        for (int place = 0; place < following.size(); place++) {
            following.get(place).setStanding(quota, parts[place]);
        }
        return parts[following.size()];
    }

    private Claim claim(ResourceState quota, int cell, long evenPart, long need, long aFloat) {
        long noted = withFloat(need, aFloat);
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
