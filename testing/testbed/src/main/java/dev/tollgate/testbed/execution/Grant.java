package dev.tollgate.testbed.execution;

import dev.tollgate.client.Reservation;
import dev.tollgate.model.Placement;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What lets a query run: where, for how long and how fast.
 *
 * @param waitedS from its arrival to its admission
 * @param lease how long it may run if no renewal succeeds
 * @param loss why it may not run any more, or null
 * @param onSpeed takes a listener, which any thread may call
 */
record Grant(
        Placement placement,
        double waitedS,
        Supplier<Duration> lease,
        Supplier<@Nullable String> loss,
        Consumer<DoubleConsumer> onSpeed) {
    static Grant of(Reservation reservation, double waitedS) {
        return new Grant(
                reservation.placement(), waitedS, reservation::remaining, () -> lossOf(reservation), listener -> {
                    if (reservation.placement().floor() < 1) {
                        reservation.onSpeed(speed -> listener.accept(speed.speed()));
                    }
                });
    }

    private static @Nullable String lossOf(Reservation reservation) {
        if (reservation.gaveUp()) {
            return "it had too little spare to be on time";
        }
        return reservation.preempted() ? "it was preempted" : reservation.lost().isDone() ? "the lease was lost" : null;
    }

    static Grant atFullSpeed(Placement placement, Supplier<Duration> lease) {
        return new Grant(placement, 0, lease, () -> null, listener -> listener.accept(1));
    }
}
