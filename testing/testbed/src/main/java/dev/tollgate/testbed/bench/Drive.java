package dev.tollgate.testbed.bench;

import dev.tollgate.analysis.workload.Mix;
import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.load.Load;
import dev.tollgate.testbed.load.LoadOptions;
import dev.tollgate.testbed.load.LoadReport;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** Sends a trial's traffic to a cluster. */
final class Drive {
    /** While the compilers warm up, the cluster sets the pace, so that no backlog reaches into the timed part. */
    private static final int WARM_UP_WINDOW = 2000;
    /** Lets the warm-up's queries end before a burst. */
    private static final double CALM_S = 3;
    /** A burst is this many seconds of the usual traffic, as in the shape "storm". */
    private static final double BURST_WORTH_S = 150;

    private Drive() {}

    static LoadReport run(Trial trial, Venue venue, long storedEvents, Consumer<String> progress) throws IOException {
        Venue.Layout layout = venue.layout();
        if (trial.mixed && !layout.topology().sites().stream().allMatch(Drive::hasMemory)) {
            throw new InvalidInputException(
                    "--mix",
                    "needs memory_gb at every site. Start the cluster with the mix's topology, or leave out --dir and --url.");
        }
        Set<String> sites = Set.copyOf(trial.share.sites(layout.cells()));
        int window = trial.window == null ? Integer.MAX_VALUE : trial.window;
        int warmUpWindow = Math.max(trial.window == null ? WARM_UP_WINDOW : window, trial.wan ? (int) trial.rate : 0);
        LoadOptions options = new LoadOptions(venue.targets(), trial.warmUpS + trial.seconds)
                .client(venue.client().withBatching(trial.batching).withRetryBusy(trial.retryBusy))
                .warmUpS(trial.warmUpS)
                .window(warmUpWindow, window)
                .auditedCells(trial.share.of() == 1 ? null : trial.share.homes(layout.cells()))
                .skippedEvents(storedEvents)
                .startAt(trial.startAt)
                .outages(trial.outages)
                .idTag("")
                .mix(trial.mixed ? new Mix(trial.seed) : null)
                .progress(progress);
        Stream<TraceLine> trace = trace(trial, layout.topology(), sites);
        if (trial.listedTenants || trial.mixed) {
            List<String> names =
                    layout.topology().tenants().stream().map(TenantLimit::name).toList();
            trace = trace.map(new ListedTenants(names, layout.cells(), trial.seed + trial.share.number())::assign);
        }
        return new Load(options).run((trial.longLeases ? trace.map(Drive::withLongLease) : trace).iterator());
    }

    private static boolean hasMemory(Site site) {
        return site.resources().containsKey(NamedResources.MEMORY_GB);
    }

    private static TraceLine withLongLease(TraceLine line) {
        Query query = line.query();
        double leaseS = Math.min(Query.MAX_LEASE_S, Math.max(query.leaseS(), Math.ceil(query.durationS())));
        return new TraceLine(line.atS(), line.runsS(), query.withLeaseS(leaseS));
    }

    private static Stream<TraceLine> trace(Trial trial, Topology topology, Set<String> sites) {
        String prefix = Long.toString(ThreadLocalRandom.current().nextLong(1L << 40), Character.MAX_RADIX);
        Stream<TraceLine> steady =
                stream(trial.workload(topology).withIdPrefix(prefix + "-").sentFrom(sites));
        if (trial.burst == 0) {
            return steady;
        }
        List<TraceLine> burst = stream(Workload.of("day", trial.seed)
                        .on(topology)
                        .withPerMinute(60 * trial.burst / BURST_WORTH_S)
                        .withIdPrefix(prefix + "+"))
                .limit(trial.burst)
                .filter(line -> sites.contains(QueryId.siteOf(line.query().id())))
                .map(line -> new TraceLine(trial.warmUpS, line.runsS(), line.query()))
                .toList();
        return Stream.concat(steady.takeWhile(line -> line.atS() < trial.warmUpS - CALM_S), burst.stream());
    }

    static Stream<TraceLine> stream(Iterable<TraceLine> workload) {
        return StreamSupport.stream(workload.spliterator(), false);
    }
}
