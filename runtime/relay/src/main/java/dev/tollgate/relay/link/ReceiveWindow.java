package dev.tollgate.relay.link;

/**
 * How far the sender of one read may go. Bytes that the receiver has no room for would wait in the sender's socket, already
 * paced, and cross the link at once when the reader resumes. So only a read that is moving fast may go past that room.
 */
public final class ReceiveWindow {
    /** What the receiver holds for each read, and so how far its sender may go before any word. */
    public static final int ROOM_BYTES = 1 << 20;

    /** A read that is held back by its window doubles it in about a round trip. */
    private static final double GROWTH = 2;

    private long takenBytes;
    private long limitBytes = ROOM_BYTES;
    private double recentBytes;
    private double takenAtS;

    /** The bytes have gone on their way. Word of that takes {@code lagS} to bring more. */
    public void take(int bytes, double lagS, double nowS) {
        recentBytes = bytes + (takenBytes == 0 ? 0 : recentBytes * Math.exp((takenAtS - nowS) / lagS));
        takenAtS = nowS;
        takenBytes += bytes;
        limitBytes = Math.max(limitBytes, takenBytes + (long) Math.max(ROOM_BYTES, GROWTH * recentBytes));
    }

    /** Counted from the read's first byte. It never falls. */
    public long limitBytes() {
        return limitBytes;
    }

    /** Whether a sender that knows only that limit should be told the new one. */
    public boolean isNewsSince(long knownBytes) {
        return limitBytes - knownBytes >= ROOM_BYTES / 8;
    }

    /** Whether it has less than half of its window left. */
    public boolean isUrgentSince(long knownBytes) {
        return limitBytes - knownBytes > knownBytes - takenBytes;
    }
}
