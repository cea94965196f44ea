package dev.tollgate.spark.run;

/** When a statement must be done. Times are those of {@link System#nanoTime}. */
record Deadline(double seconds, long startNanos) {
    double leftS(long nowNanos) {
        return seconds - (nowNanos - startNanos) / 1e9;
    }

    /**
     * A stage's part of the time that is left, in proportion to its part of the work that is left. It is never less than
     * the stage needs, so one that starts late still runs if there is room at once.
     */
    double forStage(double durationS, double shareOfWork, long nowNanos) {
        return Math.max(durationS, leftS(nowNanos) * shareOfWork);
    }
}
