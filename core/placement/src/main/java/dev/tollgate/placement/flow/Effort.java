package dev.tollgate.placement.flow;

/** Bounds the time of one search by counting its steps, each a few nanoseconds, so that results never rest on a clock. */
final class Effort {
    private long left;

    void allow(long steps) {
        left = steps;
    }

    void spend(long steps) {
        left -= steps;
    }

    long left() {
        return left;
    }

    boolean isSpent() {
        return left <= 0;
    }
}
