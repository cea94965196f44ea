package dev.tollgate.relay;

import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.model.TenantTree;
import dev.tollgate.relay.hop.Pump;
import dev.tollgate.relay.hop.ReadRefusal;
import dev.tollgate.spare.Rank;
import dev.tollgate.transport.Monotonic;
import io.vertx.core.Future;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows one query's lease for one token until it ends, and then stops that token's reads. */
final class LeaseWatch {
    /** How long after a completion, a cancellation or a revoked token the bytes may still flow. */
    private static final long REFRESH_MS = 1000;

    /** Reads that come in bursts should not each wait for the cluster. */
    static final long FOLLOW_IDLE_MS = 10_000;

    /** A query whose promised time has run out is asked about only to learn when its traffic may be forgotten. */
    private static final long DORMANT_REFRESH_MS = 30_000;

    private final Records.Holder holder;
    private final Records records;
    private final Topologies topologies;
    private final Permits permits;
    private final Set<Pump> openReads = new HashSet<>();
    private @Nullable Future<Permit> asking;
    private @Nullable Permit permit;
    private boolean awaitsAnswer;
    private boolean refused;
    private long askedAtMs;
    private long usedAtMs = Monotonic.millis();
    private long heldUntilMs = Long.MIN_VALUE;

    LeaseWatch(Records.Holder holder, Records records, Topologies topologies, Permits permits) {
        this.holder = holder;
        this.records = records;
        this.topologies = topologies;
        this.permits = permits;
    }

    /** Fails unless the lease is held. */
    synchronized Future<Permit> permit() {
        return permit != null && isFollowed()
                ? Future.succeededFuture(permit)
                : refresh().recover(this::whilePromised);
    }

    private synchronized Future<Permit> whilePromised(Throwable fault) {
        return permit != null && isHeld() ? Future.succeededFuture(permit) : Future.failedFuture(fault);
    }

    /** Completes once the permit may fetch from other sites. */
    Future<?> claim(Permit permit) {
        return permit.traffic.claim.await(run -> records.claim(holder, permit.site, run, permit.scale, Map.of()));
    }

    /** Completes once so many bytes in all are paid for on each link, beyond the allowance. */
    Future<?> claimResent(Permit permit, Map<String, Long> bytes) {
        return permit.traffic.claim.raise(run -> records.claim(holder, permit.site, run, permit.scale, bytes));
    }

    /** The read is stopped when the lease ends. */
    synchronized void guard(Pump read) {
        openReads.add(read);
        read.over().onComplete(over -> forget(read));
        if (!isHeld()) {
            read.abort(endOfLease());
        }
    }

    /** Whether the lease is held, by recent news. */
    synchronized boolean isFollowed() {
        return isHeld() && (!openReads.isEmpty() || Monotonic.millis() - usedAtMs <= FOLLOW_IDLE_MS);
    }

    /** Called many times a second, until it returns false. */
    synchronized boolean step() {
        long now = Monotonic.millis();
        if (!isHeld()) {
            openReads.forEach(read -> read.abort(endOfLease()));
        }
        if (!awaitsAnswer && (refused || permit == null)) {
            if (permit != null) {
                permits.retire(permit);
            }
            return false;
        }
        if (now - askedAtMs >= (isHeld() ? Math.min(REFRESH_MS, heldUntilMs - now) : DORMANT_REFRESH_MS)) {
            refresh();
        }
        return true;
    }

    private Future<Permit> refresh() {
        if (asking == null || !awaitsAnswer) {
            long sentMs = Monotonic.millis();
            askedAtMs = sentMs;
            awaitsAnswer = true;
            Future<Query> query = permit == null ? records.query(holder) : Future.succeededFuture();
            asking = records.record(holder)
                    .compose(record -> {
                        Held held = held(record);
                        topologies.refresh(holder.authorization());
                        return query.map(asked -> hear(held, asked, sentMs));
                    })
                    .recover(this::fail);
        }
        return asking;
    }

    private record Held(Decision.Admission admission, Lease lease) {}

    private static Held held(QueryRecord record) {
        Lease lease = record.lease();
        if (!(record.decision() instanceof Decision.Admission admission) || lease == null) {
            throw new ReadRefusal(409, record.id() + " was rejected.");
        }
        if (lease.state() != Lease.State.HELD) {
            throw new ReadRefusal(
                    409,
                    "The lease of " + record.id() + " is "
                            + lease.state().name().toLowerCase(Locale.ROOT) + ".");
        }
        return new Held(admission, lease);
    }

    private synchronized Permit hear(Held held, Query query, long sentMs) {
        if (permit == null) {
            permit = permits.issue(
                    query,
                    held.admission.placement(),
                    Rank.of(query, held.admission, topologies.estate()),
                    held.lease.line() != null);
        }
        TenantTree tenants = topologies.estate().tenants();
        permit.weights = tenants.hasWeights() ? tenants.weightsOf(query.tenant()) : null;
        heldUntilMs = sentMs + (long) (1000 * held.lease.remainingS());
        awaitsAnswer = false;
        refused = false;
        return permit;
    }

    /** A cluster that does not answer takes nothing from the time that it has promised. */
    private synchronized Future<Permit> fail(Throwable fault) {
        awaitsAnswer = false;
        if (fault instanceof ReadRefusal) {
            heldUntilMs = Long.MIN_VALUE;
            refused = true;
            return Future.failedFuture(fault);
        }
        return Future.failedFuture(
                new ReadRefusal(503, "The cluster does not confirm the lease: " + fault.getMessage()));
    }

    private synchronized void forget(Pump read) {
        openReads.remove(read);
        usedAtMs = Monotonic.millis();
    }

    private String endOfLease() {
        return refused ? "its lease has ended" : "the cluster has not confirmed its lease in time";
    }

    private boolean isHeld() {
        return Monotonic.millis() < heldUntilMs;
    }
}
