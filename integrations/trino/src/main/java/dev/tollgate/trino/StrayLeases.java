package dev.tollgate.trino;

import dev.tollgate.model.QueryList;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the router's leases that no watch knows, in Tollgate's own list, and hands them to their sites' watches. They
 * are left by a release or a submit that got no answer, and by an earlier router whose queries Trino does not list.
 */
final class StrayLeases {
    private static final Duration RETRY = Duration.ofSeconds(5);

    /** The list has every engine's queries, so it is read seldom unless a call has failed. */
    private static final Duration PERIOD = Duration.ofMinutes(10);

    private static final Logger LOG = LoggerFactory.getLogger(StrayLeases.class);

    private final RouterLeases leases;
    private final LeaseIds ids;
    private final Map<String, SiteWatch> watches;
    private final LongSupplier nanos;
    private boolean reading;
    private long readNanos;

    /** How many calls had failed when the last list was asked for, or -1 if that list was not whole. */
    private long failuresCovered = -1;

    StrayLeases(RouterLeases leases, LeaseIds ids, Map<String, SiteWatch> watches, LongSupplier nanos) {
        this.leases = leases;
        this.ids = ids;
        this.watches = watches;
        this.nanos = nanos;
        readNanos = nanos.getAsLong() - RETRY.toNanos();
    }

    /** Call it once a second. */
    void look() {
        long failures = leases.failures();
        if (begin(failures)) {
            read(null, failures);
        }
    }

    private synchronized boolean begin(long failures) {
        if (reading || nanos.getAsLong() - readNanos < (failures == failuresCovered ? PERIOD : RETRY).toNanos()) {
            return false;
        }
        reading = true;
        return true;
    }

    private void read(@Nullable String cursor, long failures) {
        var unused = leases.running(cursor)
                .thenCompose(page -> handOver(page).thenAccept(all -> {
                    long covered = all ? failures : -1;
                    if (page.next() == null) {
                        end(covered);
                    } else {
                        read(page.next(), covered);
                    }
                }))
                .exceptionally(fault -> {
                    LOG.warn(
                            "Cannot list Tollgate's leases: {}",
                            Faults.cause(fault).getMessage());
                    end(-1);
                    return null;
                });
    }

    /** Gives whether the page is whole, and the owner of each lease known. */
    private CompletableFuture<Boolean> handOver(QueryList page) {
        return page.queries().stream()
                .map(this::handOver)
                .reduce(
                        CompletableFuture.completedFuture(true),
                        (all, one) -> all.thenCombine(one, Boolean::logicalAnd))
                .thenApply(known -> known && page.missingCells().isEmpty());
    }

    private CompletableFuture<Boolean> handOver(QueryList.Row lease) {
        SiteWatch watch = LeaseIds.isOwn(lease.id()) ? watches.get(lease.sites().get(0)) : null;
        if (watch == null) {
            return CompletableFuture.completedFuture(true);
        }
        if (ids.isOfThisRouter(lease.id())) {
            watch.adopt(lease.id(), lease.tenant());
            return CompletableFuture.completedFuture(true);
        }
        if (!watch.marks.areKnown()) {
            return CompletableFuture.completedFuture(false);
        }
        return leases.query(lease.id()).handle((query, fault) -> {
            if (fault == null && watch.marks.anyAmong(query.labels())) {
                watch.adopt(lease.id(), lease.tenant());
            }
            return fault == null;
        });
    }

    private synchronized void end(long covered) {
        reading = false;
        readNanos = nanos.getAsLong();
        failuresCovered = covered;
    }
}
