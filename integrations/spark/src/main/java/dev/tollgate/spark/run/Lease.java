package dev.tollgate.spark.run;

import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Speed;
import dev.tollgate.spark.PlacementException;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An admitted reservation, as the jobs that run under it see it. */
record Lease(Reservation reservation) {
    static final long WATCH_MS = 100;

    private static final Logger LOG = LoggerFactory.getLogger(Lease.class);

    /** Jobs are cancelled this long before the lease runs out. */
    private static final Duration STOP_MARGIN = Duration.ofSeconds(1);

    /** Rigid work is never granted more than 2 s, and the usual margin would stop it for one slow answer. */
    private static final Duration RIGID_STOP_MARGIN = Duration.ofMillis(2 * WATCH_MS);

    /** For its tasks. */
    Duration timeLeft() {
        return timeLeft(reservation.remaining(), reservation.placement());
    }

    static Duration timeLeft(Duration remaining, Placement placement) {
        return remaining.minus(placement.rigid() ? RIGID_STOP_MARGIN : STOP_MARGIN);
    }

    boolean isHeld() {
        return !timeLeft().isNegative();
    }

    /** Those that it may use now. A part of a core counts as a whole one. */
    int coresAt(String site) {
        Speed now = reservation.speed();
        return now.speed() > 0 ? (int) Math.max(1, Math.ceil(now.cores().getOrDefault(site, 0.0) - 1e-6)) : 0;
    }

    void check() {
        if (!isHeld()) {
            throw loss();
        }
    }

    PlacementException loss() {
        return new PlacementException("The query was stopped, since it lost its lease " + reservation.id() + ". "
                + reservation.lost().getNow("Tollgate did not renew it in time, or an executor did not hear of that."));
    }

    /** Only the first release counts. False if Tollgate could not be reached. */
    boolean release(boolean completed, Supplier<@Nullable Actual> used) {
        try {
            BlockingClient.await(completed ? reservation.complete(used.get()) : reservation.cancel());
            return true;
        } catch (TollgateException fault) {
            LOG.warn("A reservation was not released, and will expire: {}", fault.getMessage());
            return fault.status() != 0;
        } finally {
            reservation.abandon();
        }
    }
}
