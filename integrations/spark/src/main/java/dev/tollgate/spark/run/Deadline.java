package dev.tollgate.spark.run;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.settings.Settings;

/** When a statement must be done. Times are those of {@link System#nanoTime}. */
record Deadline(double seconds, long startNanos) {
    long dueNanos() {
        return startNanos + (long) (seconds * 1e9);
    }

    double leftS(long nowNanos) {
        return seconds - (nowNanos - startNanos) / 1e9;
    }

    /**
     * A stage's part of the time that is left, in proportion to its part of the work that is left. Tollgate takes no deadline
     * below the planned time, and that time is only an estimate, so a stage that looks late still runs if there is room at once.
     */
    double forStage(double durationS, double shareOfWork, long nowNanos) {
        return Math.max(durationS, leftS(nowNanos) * shareOfWork);
    }

    String cannotBeMet() {
        return "It cannot end within " + Settings.PREFIX + "finishWithinSeconds, which is " + seconds + ".";
    }

    PlacementException missed(Throwable cause) {
        return new PlacementException(
                "The query was stopped, since other work left it too little room to end within " + Settings.PREFIX
                        + "finishWithinSeconds, which is " + seconds + ".",
                cause);
    }
}
