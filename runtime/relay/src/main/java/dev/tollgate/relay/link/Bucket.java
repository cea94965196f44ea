package dev.tollgate.relay.link;

/** A token bucket that is counted in time, so its rate may change. Bytes go first, and are paid for afterwards. */
final class Bucket {
    private final double burstS;
    private double paidUntilS;

    Bucket(double burstS, double paidUntilS) {
        this.burstS = burstS;
        this.paidUntilS = paidUntilS;
    }

    /** More may be sent from then on. */
    double paidUntilS() {
        return paidUntilS;
    }

    void charge(double seconds, double nowS) {
        paidUntilS = Math.max(paidUntilS, nowS - burstS) + seconds;
    }

    /** The same, but what would be owed beyond that time is forgiven. */
    void charge(double seconds, double nowS, double latestS) {
        double owedS = paidUntilS;
        charge(seconds, nowS);
        paidUntilS = Math.max(owedS, Math.min(paidUntilS, latestS));
    }
}
