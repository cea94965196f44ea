package dev.tollgate.trino;

import dev.tollgate.model.Decision;
import dev.tollgate.trino.Coordinator.Listed;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one cluster's queries and their leases in step: a query without a lease is killed, and a lease without a query
 * is released. The coordinator's list is the truth, so lost events and restarts need nothing of their own.
 */
final class SiteWatch {
    static final Duration PERIOD = Duration.ofSeconds(1);

    /** A query is killed this long before its lease runs out, which leaves time for a second try. */
    private static final Duration KILL_MARGIN = PERIOD.multipliedBy(3);

    /** The long list, with ended queries, is read at most this often. */
    private static final Duration LONG_LIST_PERIOD = Duration.ofSeconds(5);

    /** A query's event, which has the figures of what it used, gets until the next sweep to arrive. */
    private static final Duration EVENT_WAIT = PERIOD.multipliedBy(3).dividedBy(4);

    private static final int MAX_GIVEN_UP = 10_000;
    private static final Logger LOG = LoggerFactory.getLogger(SiteWatch.class);

    private static final class Run {
        final long sinceNanos;

        /** Null while it is being taken over, or if that failed. */
        RouterLeases.@Nullable Held lease;

        /** Trino's ID, once the query has been seen. */
        @Nullable
        String queryId;

        /** Null for one that was taken over. */
        StartGate.@Nullable Pass pass;

        boolean doomed;

        /** Whether it would have been cancelled, had the list been proven. */
        boolean overdue;

        /** Whether it was missing from the last list, and since when. */
        boolean over;

        long overNanos;

        Run(long sinceNanos) {
            this.sinceNanos = sinceNanos;
        }

        void leaveGate() {
            if (pass != null) {
                pass.leave();
            }
        }
    }

    private final String site;
    private final Coordinator coordinator;
    private final Sight sight;
    private final RouterLeases leases;
    private final StartGate gate;
    private final Duration startTimeout;
    private final LongSupplier nanos;
    private final Map<String, Run> runs = new LinkedHashMap<>();

    /** The list that is on its way may still show these as running. */
    private final Set<String> endedWhileListing = new HashSet<>();

    /** The latest that were cancelled as never started. The end of one shows that it ran. */
    private final Set<String> givenUp = new LinkedHashSet<>();

    private boolean listing;
    private boolean everListed;
    private @Nullable Boolean reachable;
    private long longListNanos;

    SiteWatch(
            RouterConfig.Cluster cluster,
            Coordinator coordinator,
            RouterLeases leases,
            StartGate gate,
            Duration startTimeout,
            LongSupplier nanos) {
        site = cluster.site();
        sight = new Sight(cluster);
        this.coordinator = coordinator;
        this.leases = leases;
        this.gate = gate;
        this.startTimeout = startTimeout;
        this.nanos = nanos;
    }

    /** The site of a query that was admitted with {@code single_site}, or null for a rejection. */
    static @Nullable String siteOf(Decision decision) {
        return decision instanceof Decision.Admission admission
                ? admission.placement().parts().get(0).site()
                : null;
    }

    /** Nothing is sent to a cluster at which it could not be killed. */
    synchronized boolean usable() {
        return Boolean.TRUE.equals(reachable) && !sight.blind();
    }

    /** What to tell an analyst if the cluster hides queries, and otherwise nothing. */
    synchronized String complaint() {
        return sight.blind() ? " " + sight.cure() : "";
    }

    synchronized void expect(RouterLeases.Held lease, StartGate.Pass pass) {
        Run run = new Run(nanos.getAsLong());
        run.lease = lease;
        run.pass = pass;
        runs.put(lease.decision().id(), run);
    }

    /** Takes a query's completion event, which may be another cluster's. */
    synchronized void ended(String id, String user) {
        Run run = runs.get(id);
        if (givenUp.remove(id) || (run != null && run.queryId == null)) {
            sight.endedUnlisted(user, nanos.getAsLong());
        }
        forget(id);
    }

    /** Stops renewing the lease, if it is kept here. */
    private void forget(String id) {
        endedWhileListing.add(id);
        Run run = runs.remove(id);
        if (run != null && run.lease != null) {
            run.lease.abandon();
            run.leaveGate();
        }
    }

    /** Call it once every {@link #PERIOD}. Kills do not wait for the list, which may be slow. */
    synchronized void sweep() {
        runs.forEach(this::enforce);
        list();
    }

    /** Call it sooner than the next sweep to learn which statements have started. */
    synchronized void list() {
        if (listing) {
            return;
        }
        listing = true;
        endedWhileListing.clear();
        long askedNanos = nanos.getAsLong();
        boolean endedToo = !everListed || needsLongList(askedNanos);
        if (endedToo) {
            longListNanos = askedNanos;
        }
        var unused = coordinator.queries(endedToo).whenComplete((queries, fault) -> {
            if (fault == null) {
                reconcile(queries, endedToo, askedNanos);
            } else {
                unreachable(fault);
            }
        });
    }

    /**
     * A query that starts and ends between two sweeps shows only among the ended. One that has left the short list may
     * only be in a state that the filter does not name.
     */
    private boolean needsLongList(long nowNanos) {
        if (runs.values().stream().anyMatch(run -> run.over && nowNanos - run.overNanos >= EVENT_WAIT.toNanos())) {
            return true;
        }
        long dueNanos = nowNanos - LONG_LIST_PERIOD.toNanos();
        return longListNanos - dueNanos <= 0
                && (sight.needsLongList()
                        || runs.values().stream()
                                .anyMatch(run -> run.queryId == null && run.sinceNanos - dueNanos <= 0));
    }

    /** Its queries may still be running, so their leases are kept. */
    private synchronized void unreachable(Throwable fault) {
        listing = false;
        if (!Boolean.FALSE.equals(reachable)) {
            LOG.warn("Sending nothing to {}, whose queries cannot be listed: {}", site, fault.getMessage());
        }
        reachable = false;
        sight.dropDoubts();
    }

    private synchronized void reconcile(List<Listed> queries, boolean endedToo, long askedNanos) {
        listing = false;
        if (!Boolean.TRUE.equals(reachable)) {
            LOG.info("The cluster at {} answers", site);
        }
        reachable = true;
        sight.listed(queries, endedToo, askedNanos);
        Set<String> running = new HashSet<>();
        for (Listed query : queries) {
            String id = query.traceToken();
            if (!Router.isOwnId(id) || endedWhileListing.contains(id)) {
                continue;
            }
            if (!query.ended()) {
                running.add(id);
                seen(id, query.queryId()).over = false;
            } else if (runs.containsKey(id)) {
                seen(id, query.queryId());
            } else if (!everListed) {
                // The first list also shows what ended while no router was there to hear of it.
                complete(id);
            }
        }
        everListed = true;
        new LinkedHashMap<>(runs).forEach((id, run) -> {
            if (!running.contains(id)) {
                missing(id, run, endedToo, askedNanos);
            }
        });
    }

    private Run seen(String id, String queryId) {
        boolean known = runs.containsKey(id);
        Run run = runs.computeIfAbsent(id, key -> new Run(nanos.getAsLong()));
        run.queryId = queryId;
        run.leaveGate();
        if (!known) {
            var unused = leases.resume(id).whenComplete((lease, fault) -> resumed(id, run, lease));
        }
        return run;
    }

    private synchronized void resumed(String id, Run run, RouterLeases.@Nullable Held lease) {
        boolean wanted = run.equals(runs.get(id));
        if (lease != null && wanted && site.equals(siteOf(lease.decision()))) {
            run.lease = lease;
        } else {
            if (lease != null) {
                lease.abandon();
            }
            run.doomed = true;
        }
        if (wanted) {
            enforce(id, run);
        }
    }

    private void enforce(String id, Run run) {
        run.doomed |= run.lease != null && run.lease.remaining().compareTo(KILL_MARGIN) < 0;
        if (run.doomed && !run.over && run.queryId != null) {
            LOG.warn("Killing {} at {}: the lease of {} is not held", run.queryId, site, id);
            coordinator.kill(run.queryId, "Tollgate's lease " + id + " has ended, or could not be renewed.");
        }
    }

    private void missing(String id, Run run, boolean endedToo, long askedNanos) {
        if (run.over) {
            if (endedToo && askedNanos - run.overNanos >= EVENT_WAIT.toNanos()) {
                complete(id);
            }
        } else if (run.queryId != null) {
            run.over = true;
            run.overNanos = askedNanos;
        } else {
            unstarted(id, run, Duration.ofNanos(askedNanos - run.sinceNanos));
        }
    }

    private void unstarted(String id, Run run, Duration age) {
        boolean inTheWay = age.compareTo(StartGate.GRACE) > 0 && gate.crowded(site);
        if (sight.proven()) {
            if (inTheWay || run.overdue || age.compareTo(startTimeout) > 0) {
                giveUp(id);
            }
        } else if (inTheWay && gate.hasQueue()) {
            // It may be running unseen. Only a statement that starts can show otherwise, so one must get through.
            run.overdue = true;
            run.leaveGate();
        }
    }

    private void giveUp(String id) {
        LOG.warn("Cancelling {}, which was never seen at {}", id, site);
        forget(id);
        leases.cancel(id);
        givenUp.add(id);
        if (givenUp.size() > MAX_GIVEN_UP) {
            givenUp.remove(givenUp.iterator().next());
        }
    }

    private void complete(String id) {
        forget(id);
        leases.complete(id, null);
    }
}
