package dev.tollgate.pricing;

/**
 * Guesses what the other cells have done to one resource since their last news. They see the same prices as this cell,
 * so their use has probably changed in the same proportion as its own. Without that, all would rush to a cheap site until
 * the news caught up.
 */
final class Mirror {
    /** This cell's use is compared with its mean over this many times the age of the news. */
    private static final double MEMORY_STALENESSES = 2;

    private double earlierOwnUse = Double.NaN;
    private double gain;

    /**
     * @param unseenLumps how many pieces of the resource change hands before this cell hears of it. With only a few, this
     *     cell's own are too rare to say anything about the others'.
     */
    void fit(long ownUse, long used, double unseenLumps) {
        if (Double.isNaN(earlierOwnUse)) {
            earlierOwnUse = (double) ownUse;
        }
        gain = Math.max(0, Math.min((double) (used - ownUse) / Math.max(1, earlierOwnUse), unseenLumps - 1));
    }

    void follow(long ownUse, double elapsedS, double stalenessS) {
        double memoryS = MEMORY_STALENESSES * stalenessS;
        earlierOwnUse += (elapsedS >= memoryS ? 1 : elapsedS / memoryS) * ((double) ownUse - earlierOwnUse);
    }

    /** For each unit that this cell takes, the others are taken to take this many. */
    double gain() {
        return gain;
    }

    /** To be added to the use that is known. */
    double unseen(long ownUse) {
        return gain == 0 ? 0 : gain * ((double) ownUse - earlierOwnUse);
    }
}
