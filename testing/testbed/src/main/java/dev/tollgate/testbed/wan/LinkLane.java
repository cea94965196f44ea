package dev.tollgate.testbed.wan;

/** The share of a directed link that one class of traffic has to itself. It sends in order of arrival. */
final class LinkLane {
    private final double bytesPerSecond;
    private long freeAtNanos = Long.MIN_VALUE;
    private long deliveredBytes;

    LinkLane(double bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    /** Returns when the last of these bytes will have left. */
    long send(int bytes, long nowNanos) {
        if (bytes == 0) {
            return nowNanos;
        }
        freeAtNanos = Math.max(freeAtNanos, nowNanos) + (long) Math.ceil(bytes * 1e9 / bytesPerSecond);
        return freeAtNanos;
    }

    void countDelivered(int bytes) {
        deliveredBytes += bytes;
    }

    long deliveredBytes() {
        return deliveredBytes;
    }

    double bytesPerSecond() {
        return bytesPerSecond;
    }
}
