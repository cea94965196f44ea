package dev.tollgate.relay.link;

/**
 * How far one read may go. Bytes that the receiver has no room for would wait in the sender's socket, already
 * paced, and cross the link at once when the reader resumes. So only a read that is moving fast may go past that room.
 */
public final class ReceiveWindow {
    /** What the receiver holds for each read, and so how far its sender may go before any word. */
    public static final int ROOM_BYTES = 1 << 20;

    /** A read that is held back by its window doubles it in about a round trip. */
    private static final double GROWTH = 2;

    /** What the two relays add to the round trip. */
    private static final double HANDLING_S = 0.005;

    /** A floor keeps its rate while a round trip takes this much longer than the least. */
    private static final double LATE_S = 0.05;

    private long takenBytes;
    private long limitBytes = ROOM_BYTES;
    private double recentBytes;
    private double takenAtS = Double.NEGATIVE_INFINITY;

    /** The receiver has passed on that many of the read's bytes in all. */
    public void hearTaken(long bytes, double roundTripS, double nowS) {
        recentBytes = bytes - takenBytes + recentBytes * Math.exp((takenAtS - nowS) / (roundTripS + HANDLING_S));
        takenAtS = nowS;
        takenBytes = bytes;
        limitBytes = Math.max(limitBytes, takenBytes + (long) Math.max(ROOM_BYTES, GROWTH * recentBytes));
    }

    /** Counted from the read's first byte. It never falls. */
    public long limitBytes() {
        return limitBytes;
    }

    /** A floor has its rate from the start, so it may always fill the link. The receiver tells what it takes only in steps. */
    public long floorLimitBytes(double floorBytesPerS, double roundTripS) {
        return Math.max(limitBytes, (long) (takenBytes + ROOM_BYTES / 4.0 + floorBytesPerS * (roundTripS + LATE_S)));
    }
}
