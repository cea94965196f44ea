package dev.tollgate.testbed.load;

import dev.tollgate.client.ClientClock;
import dev.tollgate.client.Reservation;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Speed;
import dev.tollgate.model.TraceLine;
import dev.tollgate.spare.Progress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A query that does no work. It ends once its speeds add up to the trace's {@code runs_s}. */
final class TimedWork {
    private final CompletableFuture<Optional<Actual>> done = new CompletableFuture<>();
    private final double runsS;
    private final Progress progress;
    private CompletableFuture<Boolean> timer = new CompletableFuture<>();

    private TimedWork(double runsS, Progress progress) {
        this.runsS = runsS;
        this.progress = progress;
    }

    static CompletableFuture<Optional<Actual>> start(TraceLine line, Reservation reservation) {
        if (reservation.placement().floor() == 1) {
            return new CompletableFuture<Optional<Actual>>()
                    .completeOnTimeout(Optional.empty(), (long) (line.runsS() * 1e6), TimeUnit.MICROSECONDS);
        }
        TimedWork work = new TimedWork(line.runsS(), new Progress(reservation.placement(), nowS(), nowS()));
        reservation.onSpeed(work::follow);
        var unused = work.done.whenComplete((actual, cutShort) -> work.stopTimer());
        return work.done;
    }

    private synchronized void follow(Speed speed) {
        stopTimer();
        double nowS = nowS();
        progress.setSpeed(speed.speed(), nowS);
        double leftS = progress.reachesAtS(runsS) - nowS;
        if (Double.isFinite(leftS) && !done.isDone()) {
            timer = new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, (long) (leftS * 1e6), TimeUnit.MICROSECONDS);
            var unused = timer.thenRun(() -> done.complete(Optional.empty()));
        }
    }

    private synchronized void stopTimer() {
        timer.cancel(false);
    }

    private static double nowS() {
        return ClientClock.micros() / 1e6;
    }
}
