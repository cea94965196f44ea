package dev.tollgate.relay.hop;

/** A token bucket that holds one flow to its rate on one link. It reads no clock. */
final class Pacer {
    /** So that a small read is not spread over the whole of its query's time. */
    static final int LEAST_BURST_BYTES = 64 << 10;

    /** Makes up for late timers. */
    private static final double BURST_S = 0.1;

    private static final int LEAST_CHUNK_BYTES = 1 << 10;
    private static final double CHUNK_S = 0.02;

    private final double bytesPerS;
    private final double burstS;
    private double paidUntilS = Double.NEGATIVE_INFINITY;

    Pacer(double bytesPerS) {
        this.bytesPerS = bytesPerS;
        burstS = Math.max(BURST_S, LEAST_BURST_BYTES / bytesPerS);
    }

    int chunkBytes() {
        return (int) Math.max(LEAST_CHUNK_BYTES, Math.min(Pump.MOST_CHUNK_BYTES, bytesPerS * CHUNK_S));
    }

    double burstBytes() {
        return bytesIn(burstS);
    }

    double bytesIn(double seconds) {
        return bytesPerS * seconds;
    }

    /** The last bytes that were taken did not begin to cross the link before that time. */
    synchronized void countFrom(double startS, long bytes) {
        paidUntilS = Math.max(paidUntilS, startS - burstS + bytes / bytesPerS);
    }

    /** The seconds for which these bytes must wait. */
    synchronized double take(int bytes, double nowS) {
        paidUntilS = Math.max(paidUntilS, nowS - burstS) + bytes / bytesPerS;
        return Math.max(0, paidUntilS - nowS);
    }
}
