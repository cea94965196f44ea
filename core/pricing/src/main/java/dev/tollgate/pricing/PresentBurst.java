package dev.tollgate.pricing;

import java.util.List;

/** Follows the burst under way, if there is one: whether it matters, and when its toll is solved and lifted. */
final class PresentBurst {
    /** News from other cells is too late to say anything about a burst that is younger than this. */
    private static final double HEARD_AFTER_S = 0.35;
    /** A burst matters if it does not fit, or if it will ask for this share of the estate. */
    private static final double LARGE_SHARE = 0.1;
    /** One that has asked for less than this share is a batch like any other, and is not worth solving for. */
    private static final double SMALL_SHARE = 0.005;
    /** What other cells admit at the end of a burst is known here after this many times the mean age of news. */
    private static final double SETTLING = 2.5;

    private final BurstDetector detector;
    private final BurstCalendar calendar;
    private final BurstToll toll;
    private final Peers peers;

    /** This cell's, of all the cells' arrivals. */
    private double share = 1;

    private double askedCores;
    private boolean matters;
    private boolean settled;

    PresentBurst(BurstDetector detector, BurstCalendar calendar, BurstToll toll, Peers peers) {
        this.detector = detector;
        this.calendar = calendar;
        this.toll = toll;
        this.peers = peers;
    }

    void offered(Ask ask) {
        detector.arrived(share);
        askedCores += detector.isBursting() ? ask.cores() : 0;
    }

    /** There is no burst. */
    void clear() {
        share = peers.usualShare(detector.usualPerS());
        askedCores = 0;
        matters = false;
    }

    boolean matters() {
        return matters;
    }

    /**
     * @param waiting the queries that have come and are not planned yet
     * @param stalenessS the mean age of news from other cells
     */
    void solve(List<Ask> waiting, Cores cores, Scale scale, double stalenessS, double nowS) {
        boolean sizeable = detector.isBursting() && (matters || askedCores > SMALL_SHARE * share * cores.total());
        if (sizeable && detector.isFlowing()) {
            double elapsedS = detector.elapsedS();
            share = elapsedS > HEARD_AFTER_S ? peers.presentShare(detector.perS()) : share;
            double restS = Math.min(scale.turnoverS(), calendar.restS(elapsedS, detector.perS()));
            Burst rest = new Burst(nowS, restS, restS * detector.perS(), share);
            toll.flow(waiting, rest, elapsedS, cores, !calendar.past().isEmpty());
            settled = false;
            weigh(askedCores * (1 + restS / elapsedS), cores);
            if (matters) {
                return;
            }
        } else if (sizeable && !settled && !waiting.isEmpty()) {
            toll.settle(waiting, share, cores, nowS + SETTLING * stalenessS);
            settled = true;
            weigh(askedCores, cores);
        }
        toll.liftIfDue(matters || toll.perCore() > 0 ? nowS : Double.POSITIVE_INFINITY);
    }

    private void weigh(double wantedCores, Cores cores) {
        matters |= toll.perCore() > 0 || wantedCores > LARGE_SHARE * share * cores.total();
    }
}
