package dev.tollgate.pricing;

import java.util.ArrayList;
import java.util.List;

/**
 * Makes room ahead of bursts: a query pays the toll of each that it is likely to overlap, by their schedule or else by
 * their mean rate. Room that waits for a burst is idle, so a rebate on each second of a query's run bounds the work
 * that is given up.
 */
final class Foresight {
    /** Of the work that the steady prices would admit between bursts. */
    private static final double MOST_WORK_GIVEN_UP = 0.12;
    /** The schedule lapses after this many periods with no burst. */
    private static final double PERIODS = 3;
    /** A burst that is this many slacks late has been left out. */
    private static final double OVERDUE_SLACKS = 4;

    private static final double LEAST_SLACK_S = 0.25;
    /** A query that ends just after a burst has begun keeps few out, so only this share of its time counts. */
    private static final double TELLING_SHARE = 0.85;

    private static final int PHASES = 16;
    private static final double SOLVES_A_GAP = 10;
    private static final double SHORTEST_SOLVE_PERIOD_S = 2;

    /** @param weight its toll over the mean one, times the chance that it comes */
    private record Expected(double startS, double lengthS, double weight) {}

    private final BurstCalendar calendar;
    private final RecentQueries recent;
    private BurstSchedule schedule = BurstSchedule.NONE;
    private double solveAtS;
    private List<Expected> expected = List.of();
    private double unscheduledPerS;
    private double slackS;
    private double perCore;
    /** In bursts a second. */
    private double rebate;

    Foresight(BurstCalendar calendar, RecentQueries recent) {
        this.calendar = calendar;
        this.recent = recent;
    }

    void update(Cores cores, double usualPerS, double nowS) {
        if (nowS >= solveAtS || !calendar.schedule().equals(schedule)) {
            schedule = calendar.schedule();
            solveAtS = nowS + Math.max(SHORTEST_SOLVE_PERIOD_S, calendar.gapS() / SOLVES_A_GAP);
            slackS = Math.max(LEAST_SLACK_S, schedule.slackS());
            unscheduledPerS = calendar.unscheduledPerS(nowS);
            solve(unscheduledPerS > 0 ? List.of(Burst.mean(calendar.past())) : schedule.cycle(), cores, usualPerS);
        }
    }

    /** The toll of the mean burst, besides each resource's own price for one. */
    double perCore() {
        return perCore;
    }

    /**
     * How many such bursts a query that starts now pays for.
     *
     * @param begun whether the one that is due has begun, and has a toll of its own
     */
    double exposure(double durationS, double nowS, boolean begun) {
        return Math.max(0, overlaps(durationS, nowS, begun) - rebate * durationS);
    }

    private void solve(List<Burst> cycle, Cores cores, double usualPerS) {
        double[] tolls = new double[cycle.size()];
        perCore = 0;
        for (int i = 0; i < tolls.length; i++) {
            Burst burst = cycle.get(i);
            tolls[i] =
                    recent.bidsAhead(burst, usualPerS, cores.rentPerS()).clearingPrice(burst.share() * cores.total());
            perCore += tolls[i] / tolls.length;
        }
        double mean = perCore + cores.burstLevel();
        expected = new ArrayList<>();
        for (int period = 1; period <= PERIODS && unscheduledPerS == 0; period++) {
            for (int i = 0; i < tolls.length; i++) {
                Burst burst = cycle.get(i).later(period * schedule.periodS());
                double weight = mean > 0 ? (tolls[i] + cores.burstLevel()) / mean : 1;
                expected.add(new Expected(burst.startS(), burst.lengthS(), schedule.trust() * weight));
            }
        }
        rebate = mean > 0 && !cycle.isEmpty()
                ? rebate(mean, cores.rentPerS(), cycle.get(cycle.size() - 1).startS())
                : 0;
    }

    /** The least with which the recent queries, started all through a period, lose no more work than they may. */
    private double rebate(double tollPerCore, double rentPerCoreS, double fromS) {
        Bids lostWork = new Bids();
        double work = 0;
        for (Ask ask : recent.paying(rentPerCoreS)) {
            double affordable = ask.surplusPerCore(rentPerCoreS) / tollPerCore;
            work += ask.work();
            for (int phase = 0; phase < PHASES; phase++) {
                double overlaps = overlaps(ask.durationS(), fromS + (phase + 0.5) / PHASES * schedule.periodS(), false);
                lostWork.add((overlaps - affordable) / ask.durationS(), ask.work() / PHASES);
            }
        }
        // Where the rent alone refuses much of the work, little more can be spared.
        return lostWork.clearingPrice(MOST_WORK_GIVEN_UP * work * Math.pow(work / recent.usualWork(), 2));
    }

    private double overlaps(double durationS, double nowS, boolean begun) {
        double overlaps = unscheduledPerS * durationS;
        for (int i = 0; i < expected.size() && expected.get(i).startS() - nowS < 3 * (durationS + slackS); i++) {
            Expected burst = expected.get(i);
            double leadS = burst.startS() - nowS;
            if (leadS > (begun ? 1 : -1) * OVERDUE_SLACKS * slackS) {
                // One early and one late moment of it, given that it has not begun.
                double earlyS = Math.max(0.3 * slackS, leadS - 0.7 * slackS) + 0.2 * burst.lengthS();
                double lateS = Math.max(1.2 * slackS, leadS + 0.7 * slackS) + 0.8 * burst.lengthS();
                overlaps += burst.weight() * (outlasts(durationS, earlyS) + outlasts(durationS, lateS)) / 2;
            }
        }
        return overlaps;
    }

    /** The chance that a query runs well past this, if real times miss their plans by about a third. */
    private static double outlasts(double durationS, double seconds) {
        double ratio = seconds / (TELLING_SHARE * durationS);
        return 1 / (1 + ratio * ratio * ratio * ratio * ratio);
    }
}
