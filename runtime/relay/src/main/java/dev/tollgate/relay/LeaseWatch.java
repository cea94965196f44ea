package dev.tollgate.relay;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Placement;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.Future;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows one query's lease for one token, and stops that token's reads when the lease ends. */
final class LeaseWatch {
    /** How long after a completion, a cancellation or a revoked token the bytes may still flow. */
    static final long REFRESH_MS = 1000;

    /** Reads that come in bursts should not each wait for the cluster. */
    private static final long FOLLOW_IDLE_MS = 10_000;

    private final Supplier<Future<QueryRecord>> ask;
    private final Function<Placement, Permit> permits;
    private final Set<Runnable> openReads = new HashSet<>();
    private @Nullable Future<Permit> asking;
    private @Nullable Permit permit;
    private long askedAtMs;
    private long usedAtMs = Monotonic.millis();
    private long heldUntilMs = Long.MIN_VALUE;

    LeaseWatch(Supplier<Future<QueryRecord>> ask, Function<Placement, Permit> permits) {
        this.ask = ask;
        this.permits = permits;
    }

    /** Fails unless the lease is held. */
    synchronized Future<Permit> permit() {
        return permit != null && isHeld() ? Future.succeededFuture(permit) : refresh();
    }

    private Future<Permit> refresh() {
        if (asking == null || asking.isComplete()) {
            long sentMs = Monotonic.millis();
            askedAtMs = sentMs;
            asking = ask.get().map(record -> hear(record, sentMs)).recover(this::fail);
        }
        return asking;
    }

    private synchronized Permit hear(QueryRecord record, long sentMs) {
        Lease lease = record.lease();
        if (!(record.decision() instanceof Decision.Admission admission) || lease == null) {
            throw new ReadRefusal(409, record.id() + " was rejected.");
        }
        if (!record.mayRun()) {
            throw new ReadRefusal(
                    409,
                    "The lease of " + record.id() + " is "
                            + lease.state().name().toLowerCase(Locale.ROOT) + ".");
        }
        heldUntilMs = sentMs + (long) (1000 * lease.remainingS());
        permit = permits.apply(admission.placement());
        return permit;
    }

    /** A cluster that does not answer takes nothing from the time that it has promised. */
    private synchronized Future<Permit> fail(Throwable fault) {
        if (fault instanceof ReadRefusal) {
            heldUntilMs = Long.MIN_VALUE;
            return Future.failedFuture(fault);
        }
        return Future.failedFuture(
                new ReadRefusal(503, "The cluster does not confirm the lease: " + fault.getMessage()));
    }

    synchronized void opened(Runnable stop) {
        openReads.add(stop);
    }

    synchronized void closed(Runnable stop) {
        openReads.remove(stop);
        usedAtMs = Monotonic.millis();
    }

    synchronized boolean isHeld() {
        return Monotonic.millis() < heldUntilMs;
    }

    synchronized boolean isIdle() {
        return openReads.isEmpty() && (!isHeld() || Monotonic.millis() - usedAtMs > FOLLOW_IDLE_MS);
    }

    /** Called many times a second. */
    void step() {
        List<Runnable> stops;
        synchronized (this) {
            long now = Monotonic.millis();
            if (isHeld() && now - askedAtMs >= Math.min(REFRESH_MS, heldUntilMs - now)) {
                refresh();
            }
            stops = isHeld() ? List.of() : List.copyOf(openReads);
        }
        stops.forEach(Runnable::run);
    }
}
