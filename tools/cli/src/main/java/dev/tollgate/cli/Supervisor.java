package dev.tollgate.cli;

import com.sun.jna.LastErrorException;
import dev.tollgate.client.Reservation;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a command, and sees that nothing which it starts outlives the lease or outruns its speed. */
final class Supervisor {
    private static final long WATCH_MS = 50;
    private static final int TURNS_PER_LISTING = 10;
    private static final long LONGEST_GRACE_MS = 5000;
    /** A rigid query is never granted more than 2 s, and a longer notice would stop it for one slow answer. */
    private static final Duration RIGID_NOTICE = Duration.ofMillis(300);

    private static final Duration GRACE_AFTER_LOSS = Duration.ofSeconds(1);

    /**
     * How the command ended.
     *
     * @param finished whether it ran, and ended by itself
     * @param runsOn whether some of its work could not be stopped
     */
    record Ending(int status, boolean finished, boolean runsOn) {
        static Ending notStarted(int status) {
            return new Ending(status, false, false);
        }
    }

    private final Reservation reservation;
    private final JobSpeed speed;
    private final Duration grace;
    private final CompletableFuture<?> interrupted;
    private final Consumer<String> tell;
    private final long mark = ProcessFamily.newMark();
    private final ProcessFamily family = new ProcessFamily(mark);
    private List<String> toldDown = List.of();
    private @Nullable Orphans orphans;
    private boolean overItsMemory;

    /** {@code tell} must not block. {@code followsSpeed} is whether the command slows its work by itself. */
    Supervisor(
            Reservation reservation,
            double leaseS,
            boolean followsSpeed,
            CompletableFuture<?> interrupted,
            Consumer<String> tell) {
        this.reservation = reservation;
        this.interrupted = interrupted;
        this.tell = tell;
        speed = new JobSpeed(reservation, followsSpeed);
        grace = Duration.ofMillis(Math.min(LONGEST_GRACE_MS, (long) (leaseS * 1000 / 5)));
    }

    Ending run(List<byte[]> command) throws IOException, InterruptedException {
        if (JobShell.isWaiting()) {
            adoptOrphans();
        }
        try (JobFolder folder = JobFolder.create();
                Watchdog watchdog = Watchdog.start(mark, folder, orphans != null);
                GroupSignals signals = new GroupSignals()) {
            // Only now, so that the watchdog is not taken for one of the command's processes.
            if (orphans != null) {
                family.includeOrphansOf(ProcessHandle.current());
            }
            folder.tellDown(toldDown);
            passOnDown(folder);
            if (!mayGoOn(watchdog)) {
                tell.accept(whyNot() + " The command was not started.");
                return Ending.notStarted(0);
            }
            speed.write(folder);
            folder.describe(command, reservation.id(), reservation.placement());
            try (JobShell shell = JobShell.start(folder, mark)) {
                boolean finished = false;
                boolean stopped;
                try {
                    watchdog.watch(shell.process());
                    family.add(shell.process());
                    speed.passOn(watchdog, folder);
                    finished = awaitEnd(shell, watchdog, folder, signals);
                } finally {
                    watchdog.unpause();
                    stopped = stopAll(finished);
                }
                boolean runsOn = !stopped && !outwait(watchdog);
                JobShell.Exit exit = shell.exit();
                return new Ending(exit.status(), finished && exit.ran() && !runsOn, runsOn);
            }
        }
    }

    private void adoptOrphans() throws IOException {
        try {
            orphans = new Orphans();
        } catch (LinkageError | LastErrorException fault) {
            String cure = " Put -Djna.tmpdir=FOLDER, where programs may run, in TOLLGATE_JAVA_OPTIONS. ("
                    + fault.getMessage() + ")";
            if (!ProcessFamily.canBeMarked()) {
                throw new IOException(
                        "The command was not started, since its background work could not be found under this limit on file locks."
                                + cure,
                        fault);
            }
            tell.accept("Background work that the command starts through sudo will not be found or stopped." + cure);
        }
    }

    /** Returns whether the command ended by itself. */
    private boolean awaitEnd(JobShell shell, Watchdog watchdog, JobFolder folder, GroupSignals signals)
            throws IOException, InterruptedException {
        for (int turn = 0; !shell.awaitEnd(WATCH_MS); turn++) {
            if (!mayGoOn(watchdog)) {
                tell.accept(whyNot() + " Stopping the command.");
                return false;
            }
            if (turn % TURNS_PER_LISTING == 0) {
                family.refresh();
                if (speed.needsPauses() && family.anyIsOutOfReach()) {
                    tell.accept(
                            "A process of the command is another user's, and cannot be paused. Stopping the command."
                                    + " Give the query can_slow: false.");
                    return false;
                }
            }
            String excess = JobMemory.excess(family, JobMemory.reservedGb(reservation.placement()));
            if (excess != null) {
                tell.accept(excess + " Killing the command.");
                overItsMemory = true;
                return false;
            }
            if (lacksItsPauser(watchdog)) {
                break;
            }
            if (orphans != null) {
                orphans.reap();
            }
            speed.passOn(watchdog, folder);
            passOnDown(folder);
        }
        if (watchdog.hasStoppedTheCommand()) {
            tell.accept(what() + " could not be renewed in time, so the command was stopped.");
            return false;
        }
        if (lacksItsPauser(watchdog)) {
            tell.accept("The process that keeps the command to its speed was killed. Stopping the command.");
            return false;
        }
        return !signals.anyCame() && !interrupted.isDone();
    }

    private boolean lacksItsPauser(Watchdog watchdog) {
        return speed.mayPause() && !watchdog.isAlive();
    }

    /** The command is asked to stop early enough to be gone when the lease is. */
    private boolean mayGoOn(Watchdog watchdog) {
        long nowMs = Watchdog.nowMs();
        Duration left = reservation.remaining();
        if (interrupted.isDone() || left.compareTo(reservation.placement().rigid() ? RIGID_NOTICE : grace) < 0) {
            return false;
        }
        watchdog.allow(nowMs, left);
        return true;
    }

    private String whyNot() {
        if (interrupted.isDone()) {
            return "Interrupted.";
        }
        // The reason comes a moment after the lease has ended.
        return reservation
                .lost()
                .completeOnTimeout(
                        what() + " is running out, and cannot be renewed.",
                        reservation.mayRun() ? 0 : 4 * WATCH_MS,
                        TimeUnit.MILLISECONDS)
                .join();
    }

    private String what() {
        return reservation.placement().rigid() ? "The grant of spare capacity" : "The lease";
    }

    /** Returns whether all are gone. */
    private boolean stopAll(boolean commandHasEnded) throws InterruptedException {
        if (commandHasEnded && family.anyLives()) {
            tell.accept("The command has ended. Stopping the processes that it left running.");
        }
        Duration left = reservation.remaining();
        Duration allowed = left.isZero() ? GRACE_AFTER_LOSS : left.minusMillis(WATCH_MS);
        // A grace period would let it go on taking what belongs to others.
        return family.stop(overItsMemory ? Duration.ZERO : Collections.min(List.of(grace, allowed)));
    }

    /** Work that cannot be killed still uses its room. Returns whether it ended while the lease could be kept. */
    private boolean outwait(Watchdog watchdog) throws InterruptedException {
        tell.accept("The command's processes " + family.pids() + " could not be killed. They may be another user's."
                + (mayGoOn(watchdog) ? " Keeping the lease until they end." : ""));
        while (family.anyLives()) {
            if (!mayGoOn(watchdog)) {
                return false;
            }
            Thread.sleep(WATCH_MS * TURNS_PER_LISTING);
        }
        return true;
    }

    private void passOnDown(JobFolder folder) {
        List<String> down = reservation.down();
        if (down.equals(toldDown) || !reservation.mayRun()) {
            return;
        }
        toldDown = down;
        tell.accept(
                down.isEmpty()
                        ? "All of the placement answers again."
                        : "Down in the placement: " + String.join(", ", down));
        try {
            folder.tellDown(down);
        } catch (IOException fault) {
            tell.accept("Cannot tell the command: " + fault.getMessage());
        }
    }
}
