package dev.tollgate.planner.prices;

import dev.tollgate.model.Estate;
import dev.tollgate.planner.Room;
import dev.tollgate.planner.prices.RecentQueries.Crowd;

/**
 * A price on each core that is held during a burst. Levels are too slow for a crowd that fills the estate in a second,
 * so the toll is solved for: it is the price at which the rest of the crowd would just fit into the whole estate.
 */
final class BurstToll {
    private static final double FILL_IN_BURST = 0.99;
    /** A burst whose length is known is held back by each resource's pace too, so the toll need do less. */
    private static final double FILL_IF_PACED = 1.4;
    /** Low, since room that was cleared ahead is not all where the burst wants it. */
    private static final double FILL_FORESEEN = 0.85;
    /** A burst of unknown length is taken to go on for this many times as long as it has. */
    private static final double GUESSED_REST = 3;
    /** Room is cleared for this share of the time between bursts or for a turnover, which bounds the work given up. */
    private static final double NOTICE = 0.2;

    private static final double NOTICE_TURNOVERS = 1;
    /** News from other cells is too late to say anything about a burst that is younger than this. */
    private static final double HEARD_AFTER_S = 0.35;
    /** A burst matters if it does not fit, or if it asks for this share of the estate. */
    private static final double LARGE_SHARE = 0.1;
    /** One that asks for less than this share is a batch like any other, and is not worth solving for. */
    private static final double SMALL_SHARE = 0.02;

    /** A burst that comes over this many times as fast as the last is taken to end sooner. */
    private static final double FASTER = 1.5;

    private static final double FEWEST_REMEMBERED = 20;
    private static final double SOLVE_AT_GROWTH = 1.25;

    private final BurstDetector detector = new BurstDetector();
    private final BurstCalendar calendar;
    private final RecentQueries recent = new RecentQueries();
    private final Curves curves;
    private final BurstCurves burstCurves;
    private final Peers peers;
    private final boolean charges;
    private final boolean foresees;

    private double nowS;
    private double cores;
    private double usedCores;
    private double rentPerCoreS;
    /** This cell's, of all the cells' arrivals. */
    private double share = 1;

    private double burstCores;
    private double solveInQueries;
    private boolean matters;

    private boolean charging;
    private double perCore;
    // The stretch of time for which it is charged.
    private double fromS;
    private double lengthS = 1;

    BurstToll(
            Curves curves,
            BurstCurves burstCurves,
            Peers peers,
            BurstCalendar calendar,
            boolean charges,
            boolean foresees) {
        this.curves = curves;
        this.burstCurves = burstCurves;
        this.peers = peers;
        this.calendar = calendar;
        this.charges = charges;
        this.foresees = foresees;
    }

    void offered(double queryCores, double durationS, double value, double atS) {
        recent.add(queryCores, durationS, value);
        moveTo(atS);
        detector.arrived(share);
        if (detector.isBursting()) {
            burstCores += queryCores;
            if (--solveInQueries <= 0 && isSizeable()) {
                solveInQueries = detector.queries() * (SOLVE_AT_GROWTH - 1);
                solve(0);
            }
        }
    }

    /** @param waiting queries that have been offered, and are about to be planned */
    void update(Estate estate, Room room, int waiting, double atS) {
        if (detector.isBursting()) {
            burstCurves.notePeaks(room);
        } else {
            burstCurves.noteCalm(room);
            share = peers.usualShare(detector.usualPerS());
        }
        moveTo(atS);
        survey(estate, room);
        solve(waiting);
    }

    double perCore() {
        return perCore;
    }

    /** How much of the burst a query that starts now is likely to be there for, from 0 to 1. */
    double exposure(double durationS) {
        if (!charging) {
            return 0;
        }
        if (matters) {
            return Math.min(1, durationS / lengthS);
        }
        double leadS = Math.max(0, fromS - nowS);
        return (outlasts(durationS, leadS + 0.2 * lengthS) + outlasts(durationS, leadS + 0.8 * lengthS)) / 2;
    }

    /** The share of the present burst that is yet to come, or 0 if that is not known. */
    double shareToCome() {
        return matters && charging ? expectedRest() : 0;
    }

    boolean isCrowded() {
        return matters;
    }

    double usualPerS() {
        return detector.usualPerS();
    }

    double perS() {
        return detector.perS();
    }

    private void survey(Estate estate, Room room) {
        cores = 0;
        usedCores = 0;
        double levels = 0;
        for (int site = 0; site < estate.siteCount(); site++) {
            int resource = estate.compute(site);
            if (room.reachable(resource)) {
                cores += room.capacity(resource) / 1e3;
                usedCores += Math.min(room.used(resource), room.capacity(resource)) / 1e3;
                levels += curves.get(resource).level;
            }
        }
        rentPerCoreS = cores > 0 ? levels / cores : 0;
    }

    private void moveTo(double atS) {
        nowS = atS;
        boolean wasBursting = detector.isBursting();
        boolean ended = detector.moveTo(atS, curves.scale());
        if (wasBursting && !detector.isBursting()) {
            boolean remembered = ended && matters && detector.queries() >= FEWEST_REMEMBERED;
            if (remembered) {
                calendar.add(detector.burst());
            }
            burstCurves.closeBurst(remembered);
            matters = false;
            charging = false;
            burstCores = 0;
            solveInQueries = 0;
        }
    }

    private void solve(int waiting) {
        Burst next = foresees ? calendar.next(nowS) : null;
        if (isSizeable() && charges) {
            solvePresent(waiting, next != null && next.startS() - nowS < calendar.slackS());
        } else if (next != null && next.startS() - nowS < noticeS()) {
            charging = true;
            fromS = next.startS();
            lengthS = next.lengthS();
            Crowd crowd = new Crowd(0, next.queries() / lengthS, lengthS, detector.usualPerS());
            perCore = recent.clearingToll(crowd, next.share() * FILL_FORESEEN * cores, rentPerCoreS);
        } else {
            charging = false;
        }
    }

    private void solvePresent(int waiting, boolean foreseen) {
        boolean flowing = detector.isFlowing();
        if (flowing && detector.elapsedS() > HEARD_AFTER_S) {
            share = peers.presentShare(detector.perS());
        }
        lengthS = flowing ? restS() : Double.MIN_NORMAL;
        double fill = expectedRest() > 0 ? FILL_IF_PACED : FILL_IN_BURST;
        double free = fill * cores - usedCores * recent.stillHeldAfter(lengthS, rentPerCoreS);
        Crowd crowd = new Crowd(waiting, flowing ? detector.perS() : 0, lengthS, 0);
        perCore = flowing || waiting > 0 ? recent.clearingToll(crowd, share * free, rentPerCoreS) : 0;
        matters |= foreseen || perCore > 0 || burstCores > LARGE_SHARE * share * cores;
        charging = matters && (flowing || waiting > 0);
    }

    private boolean isSizeable() {
        return detector.isBursting() && (matters || burstCores > SMALL_SHARE * share * cores);
    }

    private double noticeS() {
        return Math.max(
                NOTICE * calendar.gapS(), NOTICE_TURNOVERS * curves.scale().turnoverS());
    }

    /** By the earlier burst that this one is like. It may come faster than that did. */
    private double expectedRest() {
        Burst like = detector.isFlowing() ? calendar.like(nowS - detector.elapsedS()) : null;
        return like == null
                ? 0
                : Math.max(
                        0,
                        1
                                - Math.max(
                                        detector.elapsedS() / like.lengthS(),
                                        detector.queries() / like.queries() / FASTER));
    }

    private double restS() {
        double elapsedS = detector.elapsedS();
        Burst like = calendar.like(nowS - elapsedS);
        double knownS = like == null ? 0 : like.lengthS();
        double restS = elapsedS < 1.3 * knownS ? knownS - elapsedS : GUESSED_REST * (elapsedS - knownS);
        return Math.min(curves.scale().turnoverS(), Math.max(restS, 0.1 * knownS));
    }

    /** The chance that a query runs for longer than this, if real times miss their plans by about a third. */
    private static double outlasts(double durationS, double seconds) {
        return 1 / (1 + Math.pow(seconds / durationS, 5));
    }
}
