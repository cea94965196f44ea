package dev.tollgate.trino;

import static java.util.Objects.requireNonNull;

import dev.tollgate.client.TollgateException;
import dev.tollgate.model.Decision;
import dev.tollgate.trino.Coordinator.Listed;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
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

    /** After a failure it is left alone this long. It may only be too large, and each try holds up the short one. */
    private static final Duration LONG_LIST_REST = Duration.ofMinutes(1);

    /** A query's event, which has the figures of what it used, gets until the next sweep to arrive. */
    private static final Duration EVENT_WAIT = PERIOD.multipliedBy(3).dividedBy(4);

    /** A long lease is renewed too seldom to hear of its cancellation. */
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(20);

    /** Tollgate's answers that an ID has no lease. */
    private static final Set<Integer> NO_LEASE = Set.of(400, 404, 410);

    private static final Logger LOG = LoggerFactory.getLogger(SiteWatch.class);

    final Coordinator coordinator;
    final Sight sight;
    final RulesCheck rules;
    final Workers workers;
    final ClusterMarks marks;
    private final String site;
    private final RouterLeases leases;
    private final StartGate gate;
    private final Duration startTimeout;
    private final LongSupplier nanos;
    private final Map<String, Run> runs = new LinkedHashMap<>();

    /** The list that is on its way may still show these as running. */
    private final Set<String> endedWhileListing = new HashSet<>();

    /** Heirs go on to other watches, so they are told outside the lock. */
    private final Queue<Runnable> news = new ConcurrentLinkedQueue<>();

    private final UnmarkedFailures unmarked = new UnmarkedFailures();
    private boolean listing;
    private boolean everListed;
    private @Nullable Boolean reachable;
    private long longListNanos;
    private boolean longListFailed;

    SiteWatch(
            RouterConfig.Cluster cluster,
            String authority,
            Coordinator coordinator,
            RouterLeases leases,
            StartGate gate,
            Duration startTimeout,
            LongSupplier nanos) {
        site = cluster.site();
        sight = new Sight(cluster, coordinator, nanos);
        rules = new RulesCheck(site, coordinator, nanos);
        workers = new Workers(cluster, coordinator, nanos.getAsLong());
        marks = new ClusterMarks(cluster, authority, coordinator);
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
        return Boolean.TRUE.equals(reachable);
    }

    synchronized void expect(RouterLeases.Held lease, StartGate.Pass pass, Statement statement) {
        Run run = new Run(lease.decision().id(), statement.user(), nanos.getAsLong());
        run.lease = lease;
        run.pass = pass;
        run.digest = statement.digest();
        run.sqlDigest = Statement.digestOf(statement.sql());
        runs.put(run.id, run);
        killOnPreemption(run, lease);
    }

    /** The next sweep could be too late. */
    private void killOnPreemption(Run run, RouterLeases.Held lease) {
        var unused = lease.preemption().thenAccept(why -> preempted(run, why));
    }

    private synchronized void preempted(Run run, String why) {
        run.preempted = true;
        run.doom = "Tollgate's lease " + run.id + " was cancelled. " + why + " Run it again.";
        if (run.equals(runs.get(run.id))) {
            killIfDoomed(run);
        }
    }

    /**
     * Takes a lease that Tollgate holds here. If it is new to the watch, it counts as just posted, but is renewed only
     * once its query is seen. That may have been running for hours, so a site that is only down does not end it.
     */
    synchronized void adopt(String id, String user) {
        runs.putIfAbsent(id, new Run(id, user, nanos.getAsLong()));
    }

    /**
     * Trino may answer a post with a challenge to sign in, and the client then posts it again. Null if no such post is
     * waiting to start. The future gives that post's ID once it has had its grace, or null if it starts after all.
     */
    synchronized @Nullable CompletableFuture<@Nullable String> inherit(String digest) {
        if (longListFailed) {
            return null;
        }
        for (Run run : runs.values()) {
            if (run.queryId == null && run.heir == null && run.doom == null && digest.equals(run.digest)) {
                run.heir = new CompletableFuture<>();
                return run.heir;
            }
        }
        return null;
    }

    synchronized boolean hasHeirs() {
        return runs.values().stream().anyMatch(run -> run.heir != null);
    }

    /** Call it several times a second, while holding no lock. */
    void tellHeirs() {
        while (!news.isEmpty()) {
            news.remove().run();
        }
    }

    /** Takes a query's completion event, which may be another cluster's. False if the lease is another query's, or must not be completed. */
    synchronized boolean ended(String id, String queryId) {
        Run run = runs.get(id);
        if (run != null && run.queryId != null && !run.queryId.equals(queryId)) {
            return false;
        }
        if (run != null && run.pass != null) {
            run.pass.started();
        }
        if (run != null && run.preempted) {
            release(id);
            return false;
        }
        forget(id);
        return true;
    }

    /** Call it once every {@link #PERIOD}. Kills do not wait for the list, which may be slow. */
    synchronized void sweep() {
        List.copyOf(runs.values()).forEach(this::enforce);
        marks.refresh();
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
        boolean endedToo = longListFailed
                ? isPast(longListNanos, LONG_LIST_REST, askedNanos)
                : !everListed || needsLongList(askedNanos);
        if (endedToo) {
            longListNanos = askedNanos;
        }
        var unused = coordinator.queries(endedToo).whenComplete((queries, fault) -> {
            if (fault == null) {
                reconcile(queries, endedToo, askedNanos);
            } else if (endedToo && !(Faults.cause(fault) instanceof Coordinator.NotRunning)) {
                doWithoutLongList();
            } else {
                unreachable(Faults.cause(fault), askedNanos);
            }
        });
    }

    /** Stops renewing the leases, and leaves them to the next router. */
    synchronized void abandonAll() {
        List.copyOf(runs.keySet()).forEach(this::forget);
    }

    /** Stops renewing the lease, if it is kept here. */
    private void forget(String id) {
        endedWhileListing.add(id);
        Run run = runs.remove(id);
        if (run != null && run.lease != null) {
            run.lease.abandon();
            run.leaveGate();
            tellHeir(run, null);
        }
    }

    private void tellHeir(Run run, @Nullable String id) {
        CompletableFuture<@Nullable String> heir = run.heir;
        run.heir = null;
        if (heir != null) {
            news.add(() -> heir.complete(id));
        }
    }

    /**
     * A query that starts and ends between two sweeps shows only among the ended. One that has left the short list may
     * only be in a state that the filter does not name.
     */
    private boolean needsLongList(long nowNanos) {
        boolean due = isPast(longListNanos, LONG_LIST_PERIOD, nowNanos);
        return runs.values().stream()
                .anyMatch(run ->
                        (run.over && isPast(run.overNanos, EVENT_WAIT, nowNanos) && nowNanos - run.testDueNanos >= 0)
                                || (run.heir != null && isPast(run.sinceNanos, StartGate.GRACE, nowNanos))
                                || (due && run.queryId == null && isPast(run.sinceNanos, LONG_LIST_PERIOD, nowNanos)));
    }

    /** The short list then decides whether the cluster is reachable. It cannot show that a post never started. */
    private synchronized void doWithoutLongList() {
        listing = false;
        longListFailed = true;
        runs.values().forEach(run -> tellHeir(run, null));
        list();
    }

    /** Its queries may still be running, so their leases are kept. One that was never seen is kept while it may have started. */
    private synchronized void unreachable(Throwable fault, long askedNanos) {
        listing = false;
        if (!Boolean.FALSE.equals(reachable)) {
            LOG.warn("Sending nothing to {}, whose queries cannot be listed: {}", site, fault.getMessage());
        }
        reachable = false;
        longListFailed = false;
        workers.unreachable(askedNanos);
        for (Run run : List.copyOf(runs.values())) {
            run.leaveGate();
            tellHeir(run, null);
            boolean dead = fault instanceof Coordinator.NotRunning
                    || (run.lease != null && run.lease.down().contains(site));
            if (dead && run.queryId == null && isPast(run.sinceNanos, startTimeout, askedNanos)) {
                giveUp(run);
            }
        }
    }

    private synchronized void reconcile(List<Listed> queries, boolean endedToo, long askedNanos) {
        listing = false;
        if (!Boolean.TRUE.equals(reachable)) {
            LOG.info("The cluster at {} answers", site);
        }
        reachable = true;
        workers.listed(queries, askedNanos);
        List<Listed> own = queries.stream()
                .filter(query -> LeaseIds.isOwn(query.traceToken()) && !endedWhileListing.contains(query.traceToken()))
                .toList();
        Set<String> running = new HashSet<>();
        for (Listed query : own) {
            if (!query.ended() && seen(query, askedNanos)) {
                running.add(query.traceToken());
            }
        }
        for (Listed query : own) {
            if (query.ended() && runs.containsKey(query.traceToken())) {
                seen(query, askedNanos);
            } else if (query.ended() && !everListed) {
                // The first list also shows what ended while no router was there to hear of it.
                release(query.traceToken());
            }
        }
        if (endedToo) {
            unmarked.blame(queries, runs.values());
        }
        everListed |= endedToo;
        longListFailed &= !endedToo;
        for (Run run : List.copyOf(runs.values())) {
            if (!running.contains(run.id)) {
                missing(run, endedToo, askedNanos);
            }
        }
    }

    /** Returns whether the lease is this query's. Of two posts that were given one lease, only the first to start has it. */
    private boolean seen(Listed query, long askedNanos) {
        String id = query.traceToken();
        Run run = runs.computeIfAbsent(id, key -> new Run(id, query.user(), askedNanos));
        if (run.queryId != null && !run.queryId.equals(query.queryId())) {
            if (!query.ended()) {
                kill(
                        query.queryId(),
                        "Tollgate's lease " + id + " went to a later post of this statement. Run it again.");
            }
            return false;
        }
        boolean first = run.queryId == null;
        run.queryId = query.queryId();
        run.endListed = query.ended();
        run.over &= query.ended();
        tellHeir(run, null);
        if (first && run.pass != null) {
            run.pass.started();
        } else if (first) {
            // It was promised its whole lease when it was posted. It started, or was posted again, within the timeout.
            Duration sure = LeaseIds.leaseOf(id).minus(query.age()).minus(startTimeout.multipliedBy(2));
            run.surelyHeldUntilNanos = askedNanos + sure.toNanos();
            takeOver(run);
        }
        if (!query.user().equals(run.user) && !query.ended() && run.doom == null) {
            run.doom = "Tollgate admitted it for " + run.user + ", but Trino runs it as " + query.user()
                    + ". Ask the platform team to set the router's user_mapping.";
            enforce(run);
        }
        // WITH SESSION or a session property manager may have set a limit that the router was not shown.
        if (run.pass != null && query.maxRunTime() != null && !query.ended() && run.doom == null) {
            run.doom = new RunLimit(LeaseIds.leaseOf(id), startTimeout).objectionTo(query.maxRunTime());
            killIfDoomed(run);
        }
        return true;
    }

    private void takeOver(Run run) {
        run.resuming = true;
        var unused = leases.resume(run.id).whenComplete((lease, fault) -> resumed(run, lease, fault));
    }

    private synchronized void resumed(Run run, RouterLeases.@Nullable Held lease, @Nullable Throwable fault) {
        boolean wanted = run.equals(runs.get(run.id));
        run.resuming = false;
        if (lease != null && wanted && site.equals(siteOf(lease.decision()))) {
            run.lease = lease;
            killOnPreemption(run, lease);
        } else if (lease != null) {
            lease.abandon();
            doom(run);
        } else if (fault != null
                && Faults.cause(fault) instanceof TollgateException refused
                && NO_LEASE.contains(refused.status())) {
            doom(run);
        } else {
            run.resumeFailed = true;
        }
        if (wanted) {
            killIfDoomed(run);
        }
    }

    private void enforce(Run run) {
        killIfDoomed(run);
        long nowNanos = nanos.getAsLong();
        if (run.lease == null && run.queryId != null && run.doom == null && !run.resuming) {
            takeOver(run);
        } else if (run.lease != null && isPast(run.checkedNanos, CHECK_PERIOD, nowNanos)) {
            run.checkedNanos = nowNanos;
            if (run.lease.remaining().compareTo(CHECK_PERIOD.multipliedBy(3)) > 0) {
                run.lease.check();
            }
        }
    }

    private void killIfDoomed(Run run) {
        Duration left = run.lease != null
                ? run.lease.remaining()
                : Duration.ofNanos(run.surelyHeldUntilNanos - nanos.getAsLong());
        if ((run.lease != null || run.resumeFailed)
                && (isRigid(run) ? left.isZero() : left.compareTo(KILL_MARGIN) < 0)) {
            doom(run);
        }
        if (run.doom != null && !run.endListed && run.queryId != null) {
            kill(run.queryId, run.doom);
        }
    }

    /** It is never granted as long as the margin. */
    private static boolean isRigid(Run run) {
        return run.lease != null
                && run.lease.decision() instanceof Decision.Admission admission
                && admission.placement().rigid();
    }

    private static void doom(Run run) {
        if (run.doom == null) {
            run.doom = "Tollgate's lease " + run.id + " has ended, or could not be renewed.";
        }
    }

    private void kill(String queryId, String why) {
        LOG.warn("Killing {} at {}: {}", queryId, site, why);
        coordinator.kill(queryId, why);
    }

    private void missing(Run run, boolean endedToo, long askedNanos) {
        if (run.queryId == null) {
            unstarted(run, endedToo, askedNanos);
        } else if (!run.over) {
            run.over = true;
            run.overNanos = askedNanos;
        } else if (longListFailed && isPast(run.overNanos, EVENT_WAIT, askedNanos)) {
            releaseIf(run, askedNanos, () -> coordinator.hasEnded(requireNonNull(run.queryId)), () -> release(run.id));
        } else if (endedToo && isPast(run.overNanos, EVENT_WAIT, askedNanos)) {
            if (run.endListed) {
                release(run.id);
            } else {
                unlessHidden(run, askedNanos, () -> {
                    if (run.over) {
                        release(run.id);
                    }
                });
            }
        }
    }

    private void unstarted(Run run, boolean endedToo, long askedNanos) {
        boolean hadGrace = isPast(run.sinceNanos, StartGate.GRACE, askedNanos);
        if (run.heir != null) {
            if (hadGrace && endedToo) {
                run.sinceNanos = nanos.getAsLong();
                run.failedUnmarked = false;
                // Otherwise a flood of one statement would keep its place in the gate for good.
                run.digest = null;
                tellHeir(run, run.doom == null ? run.id : null);
            }
        } else if ((hadGrace && (run.failedUnmarked || gate.crowded(site)))
                || isPast(run.sinceNanos, startTimeout, askedNanos)) {
            long postedNanos = run.sinceNanos;
            unlessHidden(run, askedNanos, () -> {
                if (run.queryId == null && run.heir == null && run.sinceNanos == postedNanos) {
                    giveUp(run);
                }
            });
        }
    }

    /** Absence from a list shows that a query is not running only if the cluster shows its user's queries. */
    private void unlessHidden(Run run, long askedNanos, Runnable release) {
        releaseIf(run, askedNanos, () -> sight.shows(run.user, askedNanos), release);
    }

    private void releaseIf(Run run, long askedNanos, Supplier<CompletableFuture<Boolean>> test, Runnable release) {
        if (run.testing || askedNanos - run.testDueNanos < 0) {
            return;
        }
        run.testing = true;
        var unused = test.get().whenComplete((passed, fault) -> tested(run, fault == null && passed, release));
    }

    private synchronized void tested(Run run, boolean passed, Runnable release) {
        run.testing = false;
        if (passed && run.equals(runs.get(run.id))) {
            release.run();
        } else {
            run.testDueNanos = nanos.getAsLong() + LONG_LIST_PERIOD.toNanos();
            run.leaveGate();
        }
    }

    private void giveUp(Run run) {
        LOG.warn("Cancelling {}, which was never seen at {}", run.id, site);
        if (run.pass != null) {
            run.pass.neverStarted();
        }
        forget(run.id);
        leases.cancel(run.id);
    }

    private void release(String id) {
        Run run = runs.get(id);
        forget(id);
        if (run != null && run.preempted) {
            leases.cancel(id);
        } else {
            leases.complete(id, null);
        }
    }

    private static boolean isPast(long sinceNanos, Duration time, long nowNanos) {
        return nowNanos - sinceNanos >= time.toNanos();
    }
}
