package dev.tollgate.relay.hop;

/** A token bucket that holds one flow to its rate on one link. It reads no clock. */
final class Pacer implements Window.Pace {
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

    @Override
    public double bytesPerS() {
        return bytesPerS;
    }

    @Override
    public synchronized void countFrom(double startS, long bytes) {
        paidUntilS = Math.max(paidUntilS, startS - burstS + bytes / bytesPerS);
    }

    /** What {@link #take} would return, without taking. */
    synchronized double waitS(int bytes, double nowS) {
        return Math.max(0, Math.max(paidUntilS, nowS - burstS) + bytes / bytesPerS - nowS);
    }

    /** The seconds for which these bytes must wait. */
    synchronized double take(int bytes, double nowS) {
        paidUntilS = Math.max(paidUntilS, nowS - burstS) + bytes / bytesPerS;
        return Math.max(0, paidUntilS - nowS);
    }
}
