package dev.tollgate.pricing;

import java.util.List;

/**
 * A price on each core that is held during the present burst. Levels are too slow for a crowd that fills the estate in a
 * second, so the toll is solved for: it is the price at which the rest of the crowd would just fit.
 */
final class BurstToll {
    /** Hot sites and links turn queries away too, so early in a burst the toll lets in this share of the estate more. */
    private static final double OVERBOOKING = 0.25;

    // A query is marginal if it would pay between these multiples of its value. The toll can move that far in a moment.
    private static final double SURE = 0.6;
    private static final double HOPELESS = 3;
    /** With the burst over, little is unknown. */
    private static final double SURE_WHILE_SETTLING = 0.8;

    private enum Phase {
        NONE,
        FLOWING,
        /** The last queries have come. Until it hears what the others did with theirs, a cell keeps to its share. */
        SETTLING
    }

    private final RecentQueries recent;
    private Phase phase = Phase.NONE;
    private double perCore;
    private double restS;
    private double shareToCome;
    private double untilS;

    BurstToll(RecentQueries recent) {
        this.recent = recent;
    }

    /**
     * @param waiting the queries that have come and are not planned yet
     * @param rest the burst from now on
     * @param paced whether earlier bursts have shown which resources are hot
     */
    void flow(List<Ask> waiting, Burst rest, double elapsedS, Cores cores, boolean paced) {
        phase = Phase.FLOWING;
        restS = rest.lengthS();
        shareToCome = restS / (restS + elapsedS);
        untilS = rest.startS();
        double fill = paced ? 1 + OVERBOOKING * Math.sqrt(shareToCome) : 1;
        double free = fill * cores.total() - cores.used() * recent.stillHeldAfter(restS, cores.rentPerS());
        clear(recent.bids(rest, cores.rentPerS()), waiting, rest.share() * free, cores);
    }

    void settle(List<Ask> waiting, double share, Cores cores, double heardAtS) {
        phase = Phase.SETTLING;
        restS = 0;
        shareToCome = 0;
        untilS = heardAtS;
        clear(new Bids(), waiting, share * (cores.total() - cores.used()), cores);
    }

    void liftIfDue(double nowS) {
        if (nowS >= untilS) {
            phase = Phase.NONE;
            perCore = 0;
            shareToCome = 0;
        }
    }

    boolean isSettling() {
        return phase == Phase.SETTLING;
    }

    double perCore() {
        return perCore;
    }

    /** The sites' own prices turn queries away too. With their mean taken off, a cold site is cheaper and a hot one dearer. */
    double beyond(double meanLevelPerCore) {
        return Math.max(0, perCore - meanLevelPerCore);
    }

    double shareToCome() {
        return shareToCome;
    }

    /** How much of the rest of the burst a query that starts now is there for, from 0 to 1. */
    double exposure(double durationS) {
        return phase == Phase.NONE ? 0 : durationS >= restS ? 1 : durationS / restS;
    }

    /** @param wallsPerCore about what the hot resources add to the toll */
    boolean isMarginal(Ask ask, double wallsPerCore) {
        double cost = exposure(ask.durationS()) * ask.cores() * (perCore + (isSettling() ? 0 : wallsPerCore));
        return cost > (isSettling() ? SURE_WHILE_SETTLING : SURE) * ask.value() && cost < HOPELESS * ask.value();
    }

    private void clear(Bids bids, List<Ask> waiting, double freeCores, Cores cores) {
        for (Ask ask : waiting) {
            if (ask.durationS() > restS) {
                bids.add(ask.surplusPerCore(cores.rentPerS()), ask.cores());
            }
        }
        perCore = bids.clearingPrice(freeCores);
    }
}
