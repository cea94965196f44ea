package dev.tollgate.admission.loans;

import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import dev.tollgate.ledger.LoanRule;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * The figures that are told of amounts which change with every query, by line. A figure may be too low by up to a band, and
 * is never too high. So no release is ever hidden, and a refusal that rests on such figures would stand on exact ones too.
 *
 * <p>A figure is exact unless its amount keeps changing, and becomes so again within three {@link #PERIOD}s of the last change.
 */
final class DeadBand {
    static final long PERIOD = Timeline.SECOND;

    private static final int TOLD = 0;
    private static final int AMOUNT = 1;
    private static final int MOVED_AT = 2;
    private static final int EXACT_UNTIL = 3;
    private static final int COLUMNS = 4;

    private final Timeline time;
    private final IntConsumer followAgain;
    private final BitSet loose = new BitSet();
    private long[] rows = {};
    private long sweptAt;

    /** @param followAgain is given each line that must be {@link #follow}ed before the next gossip, though it has not changed */
    DeadBand(Timeline time, IntConsumer followAgain) {
        this.time = time;
        this.followAgain = followAgain;
        sweptAt = time.now();
    }

    /** Pools are compared with their sites, budgets are billed by what is told, and lost workers and holds need every core. */
    static boolean suits(ResourceState resource, ResourceStates states) {
        return (resource.rule == LoanRule.QUOTA || resource.rule == LoanRule.SITE_OR_LINK)
                && resource.held() == 0
                && !resource.hasLostWorkers()
                && states.poolsOf(resource).isEmpty();
    }

    void resize(int lines) {
        int known = rows.length;
        rows = Arrays.copyOf(rows, lines * COLUMNS);
        for (int row = known; row < rows.length; row += COLUMNS) {
            rows[row + MOVED_AT] = Timeline.LONG_AGO;
            rows[row + EXACT_UNTIL] = Timeline.LONG_AGO;
        }
    }

    long told(int line) {
        return rows[line * COLUMNS + TOLD];
    }

    /** Whether the figure was below its amount when that was last followed. */
    boolean isLoose(int line) {
        return told(line) != rows[line * COLUMNS + AMOUNT];
    }

    /** Takes the present amount, and returns whether the figure has changed. It is 0 only if the amount is. */
    boolean follow(int line, long amount, long band) {
        int row = line * COLUMNS;
        long now = time.now();
        boolean hasMoved = amount != rows[row + AMOUNT];
        // An amount that stays within its band may be followed only once a period, by the sweep.
        boolean isBusy = now - rows[row + MOVED_AT] < (hasMoved ? 2 * PERIOD : PERIOD);
        if (hasMoved) {
            rows[row + AMOUNT] = amount;
            rows[row + MOVED_AT] = now;
        }
        long before = rows[row + TOLD];
        long told = amount;
        if (isBusy && band > 0 && amount > 0 && now >= rows[row + EXACT_UNTIL]) {
            boolean holds = before > 0 && before <= amount && amount - before <= band;
            told = holds ? before : Math.max(1, amount - band / 2);
        }
        rows[row + TOLD] = told;
        if (told != amount) {
            loose.set(line);
        }
        return told != before;
    }

    /** The figure is exact for the next period. */
    void narrow(int line) {
        rows[line * COLUMNS + EXACT_UNTIL] = time.now() + PERIOD;
        followAgain.accept(line);
    }

    void sweep() {
        if (time.now() - sweptAt < PERIOD / 2) {
            return;
        }
        sweptAt = time.now();
        for (int line = loose.nextSetBit(0); line >= 0; line = loose.nextSetBit(line + 1)) {
            if (sweptAt - rows[line * COLUMNS + MOVED_AT] >= PERIOD) {
                loose.clear(line);
                followAgain.accept(line);
            }
        }
    }
}
