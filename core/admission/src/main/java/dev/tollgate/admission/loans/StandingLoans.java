package dev.tollgate.admission.loans;

import dev.tollgate.admission.state.LeaderContext;
import dev.tollgate.admission.state.ResourceState;
import dev.tollgate.admission.state.ResourceStates;
import dev.tollgate.admission.state.Timeline;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * How much of a quota the owner keeps out with each other cell, used or not. What lies idle at the owner is lost with
 * it, so it keeps only as much as its own cell has needed lately, or else a least share for the time that it is cut off.
 */
final class StandingLoans {
    /** The owner remembers its own highest need for between one and two of these. */
    private static final long WINDOW = 15 * Timeline.SECOND;

    /** Two cores, or 2 Mbit/s. */
    private static final long LEAST_KEPT = 2000;

    private final ResourceStates states;
    private final Timeline time;
    private Map<Integer, Long> peaks = new HashMap<>();
    private Map<Integer, Long> earlierPeaks = new HashMap<>();
    private long windowEndsAt;

    StandingLoans(LeaderContext context) {
        states = context.states();
        time = context.time();
        windowEndsAt = time.now() + WINDOW;
    }

    void sweep() {
        if (time.now() >= windowEndsAt) {
            windowEndsAt = time.now() + WINDOW;
            earlierPeaks.keySet().forEach(quota -> states.get(quota).touch());
            earlierPeaks = peaks;
            peaks = new HashMap<>();
        }
    }

    /** What the owner keeps for its own cell. */
    long keptBack(ResourceState quota) {
        if (quota.need() > 0) {
            peaks.merge(quota.index, quota.need(), Math::max);
        }
        long peak = Math.max(peaks.getOrDefault(quota.index, 0L), earlierPeaks.getOrDefault(quota.index, 0L));
        return Math.max(peak, leastKept(quota.capacity(), states.estate().cellCount()));
    }

    /** An equal part, unless that would cost each of two other cells the half that it could nearly have. */
    static long leastKept(long capacity, int cells) {
        long equalPart = capacity / cells;
        return cells == 3 ? Math.min(equalPart, Math.max(LEAST_KEPT, capacity / 100)) : equalPart;
    }

    /**
     * The highest level, up to the standing share, to which all these borrowers can be filled.
     *
     * @param outOfReach what is out with the other borrowers
     */
    long level(ResourceState quota, long[] wants, long outOfReach) {
        long left = quota.holding() + quota.onLoan() - outOfReach - keptBack(quota);
        long[] rising = wants.clone();
        Arrays.sort(rising);
        for (int count = rising.length; count > 0; count--) {
            if (rising[count - 1] <= left / count) {
                return Math.min(left / count, quota.rule.standingShare(quota.resource(), states.estate()));
            }
            left -= rising[count - 1];
        }
        return 0;
    }
}
