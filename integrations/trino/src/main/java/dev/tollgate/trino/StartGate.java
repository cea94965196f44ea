package dev.tollgate.trino;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what statements hold before they start. The gateway asks before Trino checks credentials, so until then a
 * statement may be anybody's.
 */
final class StartGate {
    /** Of each site, apart from the largest such statement there, since one of any size must be able to start. */
    static final double SHARE = 0.1;

    /** A client starts its query with its next request. One that takes longer than this can lose its place. */
    static final Duration GRACE = Duration.ofSeconds(3);

    /** With the router's patience for Tollgate, it stays below the gateway's timeout in the example. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    /** A submit that takes longer is waiting for room, and holds none. */
    private static final Duration DECISION = Duration.ofSeconds(2);

    private static final int MAX_WAITING = 1000;

    /** One statement, from its arrival until it starts or is given up. */
    final class Pass {
        private final CompletableFuture<Pass> granted = new CompletableFuture<>();
        private long sinceNanos = nanos.getAsLong();
        private double share;

        /** Null until it is admitted. It then counts at every site. */
        private @Nullable String site;

        private Pass(double share) {
            this.share = share;
        }

        void admitted(String at, double held) {
            synchronized (StartGate.this) {
                site = at;
                share = held;
                out.add(this);
            }
        }

        void leave() {
            synchronized (StartGate.this) {
                out.remove(this);
            }
        }

        private boolean isOlderThan(Duration age) {
            return nanos.getAsLong() - sinceNanos > age.toNanos();
        }
    }

    private final Collection<String> sites;
    private final LongSupplier nanos;
    private final Set<Pass> out = new HashSet<>();
    private final List<Pass> waiting = new ArrayList<>();

    StartGate(Collection<String> sites, LongSupplier nanos) {
        this.sites = sites;
        this.nanos = nanos;
    }

    /** {@code share} is the most of any site's cores that the statement could hold. */
    synchronized CompletableFuture<Pass> enter(double share) {
        Pass pass = new Pass(share);
        if (tryLetIn(pass)) {
            pass.granted.complete(pass);
        } else if (waiting.size() < MAX_WAITING) {
            waiting.add(pass);
        } else {
            refuse(pass);
        }
        return pass.granted;
    }

    /** Lets in those that now fit. Call it while holding no lock, since they are submitted on this thread. */
    void advance() {
        List<Pass> entering = new ArrayList<>();
        List<Pass> late = new ArrayList<>();
        synchronized (this) {
            out.removeIf(pass -> pass.site == null && pass.isOlderThan(DECISION));
            waiting.removeIf(
                    pass -> tryLetIn(pass) ? entering.add(pass) : pass.isOlderThan(PATIENCE) && late.add(pass));
        }
        late.forEach(StartGate::refuse);
        entering.forEach(pass -> pass.granted.complete(pass));
    }

    synchronized boolean hasQueue() {
        return !waiting.isEmpty();
    }

    /** Whether the statements at that site that have had their grace must make way. */
    synchronized boolean crowded(String site) {
        return hasQueue() || sharesAt(site).getSum() > SHARE;
    }

    private boolean tryLetIn(Pass pass) {
        for (String site : sites) {
            DoubleSummaryStatistics shares = sharesAt(site);
            shares.accept(pass.share);
            if (shares.getSum() - shares.getMax() > SHARE) {
                return false;
            }
        }
        pass.sinceNanos = nanos.getAsLong();
        return out.add(pass);
    }

    private DoubleSummaryStatistics sharesAt(String site) {
        return out.stream()
                .filter(pass -> pass.site == null || pass.site.equals(site))
                .mapToDouble(pass -> pass.share)
                .summaryStatistics();
    }

    private static void refuse(Pass pass) {
        pass.granted.completeExceptionally(new RoutingRefusal(
                "Too many statements were posted and not started. Try again, and tell the platform team if it lasts."));
    }
}
