package dev.tollgate.sizing;

/**
 * What one run of a statement, or of one step of it, used.
 *
 * @param seconds how long it ran
 * @param movedGb the bytes that could have crossed a link, such as its output
 */
public record Usage(double coreS, double seconds, double movedGb) {
    boolean isValid() {
        return Double.isFinite(coreS + seconds + movedGb) && coreS >= 0 && seconds >= 0 && movedGb >= 0;
    }
}
