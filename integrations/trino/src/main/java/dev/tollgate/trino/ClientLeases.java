package dev.tollgate.trino;

import dev.tollgate.client.Reservation;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryList;
import dev.tollgate.model.QueryRecord;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Leases through the Java client. */
final class ClientLeases implements RouterLeases {
    /**
     * With a name for its holder, a lease that another caller ends keeps its room until its query has been killed. An
     * earlier release's leases have no name, so the router ends each under the one that passes for any.
     */
    private static final String HOLDER = "trino";

    private static final Duration CAPACITIES_AGE = Duration.ofMinutes(1);
    private static final Logger LOG = LoggerFactory.getLogger(ClientLeases.class);

    private final class Kept implements Held {
        private final Reservation reservation;
        private volatile List<String> down;

        Kept(Reservation reservation) {
            this.reservation = reservation;
            down = reservation.down();
            reservation.onDown(latest -> down = latest);
        }

        @Override
        public List<String> down() {
            return down;
        }

        @Override
        public void check() {
            var unused = client.get(reservation.id()).thenAccept(found -> {
                Lease lease = found.record() == null ? null : found.record().lease();
                if (lease != null && lease.state() != Lease.State.HELD) {
                    reservation.abandon();
                } else if (lease != null) {
                    down = lease.down();
                }
            });
        }

        @Override
        public CompletableFuture<String> preemption() {
            return reservation
                    .lost()
                    .thenCompose(why -> reservation.preempted()
                            ? CompletableFuture.completedFuture(why)
                            : new CompletableFuture<>());
        }

        @Override
        public Decision decision() {
            return reservation.record().decision();
        }

        @Override
        public Duration remaining() {
            return reservation.remaining();
        }

        @Override
        public void abandon() {
            reservation.abandon();
        }
    }

    private final TollgateClient client;
    private final AtomicLong failures = new AtomicLong();
    private @Nullable CompletableFuture<Capacities> capacities;
    private long capacitiesNanos;

    ClientLeases(TollgateClient client) {
        this.client = client;
    }

    @Override
    public synchronized CompletableFuture<Capacities> capacities() {
        if (capacities == null
                || capacities.isCompletedExceptionally()
                || System.nanoTime() - capacitiesNanos > CAPACITIES_AGE.toNanos()) {
            capacities = client.topology().thenApply(view -> Capacities.of(view.topology()));
            capacitiesNanos = System.nanoTime();
        }
        return capacities;
    }

    @Override
    public CompletableFuture<String> idSuffix(String site) {
        return client.idSuffix(site);
    }

    @Override
    public CompletableFuture<Held> reserve(Query query) {
        return client.reserveShared(Holder.named(query, HOLDER)).thenApply(Kept::new);
    }

    @Override
    public CompletableFuture<Held> resume(String id) {
        return client.resumeShared(id).thenApply(Kept::new);
    }

    @Override
    public CompletableFuture<QueryList> running(@Nullable String cursor) {
        String path = "/v1/queries?state=running&limit=1000"
                + (cursor == null ? "" : "&cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8));
        return client.request("GET", path, null, QueryList.class);
    }

    @Override
    public CompletableFuture<Query> query(String id) {
        return client.request("GET", "/v1/queries/" + id + "/query", null, Query.class);
    }

    @Override
    public long failures() {
        return failures.get();
    }

    @Override
    public void complete(String id, @Nullable Actual actual) {
        noteFailure(id, client.completeAs(Holder.NO_NAME, id, actual));
    }

    @Override
    public void cancel(String id) {
        noteFailure(id, client.cancelAs(Holder.NO_NAME, id));
    }

    private void noteFailure(String id, CompletableFuture<QueryRecord> release) {
        var unused = release.whenComplete((record, fault) -> {
            if (fault != null) {
                failures.incrementAndGet();
                LOG.warn("{} was not released, and will be once Tollgate answers: {}", id, fault.getMessage());
            }
        });
    }
}
