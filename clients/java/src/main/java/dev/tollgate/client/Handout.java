package dev.tollgate.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/**
 * The future of a reservation. A caller whose {@code get} gives up seldom cancels it, and the lease would then be renewed
 * for nobody. So this one notices whether its reservation is ever taken.
 */
final class Handout extends CompletableFuture<Reservation> {
    /** A caller that polls is back within this. */
    private static final long TAKEN_WITHIN_US = 5_000_000;

    private static final String UNTAKEN = "The caller had stopped waiting for the reservation, so it was cancelled.";

    /** Completes when this one does, in any way. */
    final CompletableFuture<?> settled;

    /** Completes, with the reason, if an admission was cancelled since nobody took it. */
    final CompletableFuture<String> dropped = new CompletableFuture<>();

    private final Loop loop;
    private final Consumer<Reservation> beforeTheCaller;
    private final CompletableFuture<Boolean> callerLeft = new CompletableFuture<>();
    private volatile boolean taken;
    private volatile boolean given;

    Handout(Loop loop, Consumer<Reservation> beforeTheCaller) {
        this.loop = loop;
        this.beforeTheCaller = beforeTheCaller;
        settled = handle((reservation, fault) -> true);
        taken = false;
    }

    /** Only the client's thread calls it. */
    void give(Reservation reservation) {
        given = true;
        beforeTheCaller.accept(reservation);
        if (!complete(reservation)) {
            drop(reservation);
            return;
        }
        var unused = callerLeft.thenRunAsync(
                () -> loop.after(TAKEN_WITHIN_US, () -> {
                    if (!taken) {
                        drop(reservation);
                    }
                }),
                loop);
    }

    void fail(Throwable fault) {
        given = true;
        completeExceptionally(fault);
    }

    /**
     * Runs the action if the caller cancels or completes this future before it has an answer. Any thread that waits for
     * this future may be the one to run it. The result completes once it has run, or is not needed.
     */
    CompletableFuture<?> ifCalledOff(Runnable action) {
        return settled.thenRun(() -> {
            if (!given) {
                action.run();
            }
        });
    }

    @Override
    public Reservation get() throws InterruptedException, ExecutionException {
        try {
            return take(super.get());
        } catch (InterruptedException interrupted) {
            callerLeft.complete(true);
            throw interrupted;
        }
    }

    @Override
    public Reservation get(long timeout, TimeUnit unit)
            throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return take(super.get(timeout, unit));
        } catch (InterruptedException | TimeoutException gaveUp) {
            callerLeft.complete(true);
            throw gaveUp;
        }
    }

    @Override
    public Reservation join() {
        return take(super.join());
    }

    @Override
    public Reservation getNow(Reservation ifAbsent) {
        return isDone() ? join() : ifAbsent;
    }

    /** Every dependent stage is made here. */
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        taken = true;
        return new CompletableFuture<>();
    }

    private Reservation take(Reservation reservation) {
        taken = true;
        return reservation;
    }

    private void drop(Reservation reservation) {
        if (reservation.kept()) {
            var unused = reservation.giveUp(UNTAKEN);
            dropped.complete(UNTAKEN);
        }
    }
}
