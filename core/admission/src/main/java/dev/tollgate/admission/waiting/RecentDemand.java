package dev.tollgate.admission.waiting;

/** What this cell's queries have lately asked of one resource, whether they got it or not. Older ones count for less. */
public final class RecentDemand {
    private static final double MEMORY_S = 60;

    private double queries;
    private double value;
    private double amount;
    private double durationS;
    private double watchedS;

    public void add(double itsValue, long itsAmount, double itsDurationS) {
        queries++;
        value += itsValue;
        amount += itsAmount;
        durationS += itsDurationS;
    }

    /** Call it once a second. */
    public void age() {
        double kept = 1 - 1 / MEMORY_S;
        queries *= kept;
        value *= kept;
        amount *= kept;
        durationS *= kept;
        watchedS = kept * (watchedS + 1);
    }

    double valuePerS() {
        return value / Math.max(1, watchedS);
    }

    double meanAmount() {
        return queries > 0 ? amount / queries : 0;
    }

    double meanDurationS() {
        return queries > 0 ? durationS / queries : 0;
    }
}
