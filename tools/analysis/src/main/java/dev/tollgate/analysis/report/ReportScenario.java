package dev.tollgate.analysis.report;

import dev.tollgate.analysis.advice.Copying;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An estate to replay a trace on, and the edits that a user can make to it.
 *
 * @param catalog if given, it says where the inputs can be read, and its copies' feeds take from the links
 * @param maxWaitS if given, every query waits so long for room
 */
public record ReportScenario(
        Topology topology,
        ReplayOptions options,
        @Nullable Catalog catalog,
        @Nullable Double maxWaitS) {
    public static ReportScenario of(Topology topology, ReplayOptions options) {
        return new ReportScenario(topology, options, null, null);
    }

    public ReportScenario withTopology(Topology other) {
        return new ReportScenario(other, options, catalog, maxWaitS);
    }

    public ReportScenario withOptions(ReplayOptions other) {
        return new ReportScenario(topology, other, catalog, maxWaitS);
    }

    public ReportScenario withCatalog(Catalog other) {
        return new ReportScenario(topology, options, other, maxWaitS);
    }

    public ReportScenario withMaxWaitS(double seconds) {
        return new ReportScenario(topology, options, catalog, seconds);
    }

    public ReportScenario withServers(String name, int servers) {
        List<Site> sites = edited(
                topology.sites(),
                site -> site.name().equals(name),
                site -> new Site(name, site.region(), servers, site.coresPerServer(), site.state()),
                "There is no site '" + name + "'.");
        return withTopology(new Topology(sites, topology.links(), topology.tenants(), topology.admissionUsd()));
    }

    public ReportScenario withGbps(String a, String b, double gbps) {
        List<Link> links = edited(
                topology.links(),
                link -> !a.equals(b) && Set.of(link.a(), link.b()).equals(Set.of(a, b)),
                link -> new Link(link.a(), link.b(), gbps, link.usdPerGb(), link.usdPerGbBack(), link.rttMs()),
                "No link joins '" + a + "' and '" + b + "'.");
        return withTopology(new Topology(topology.sites(), links, topology.tenants(), topology.admissionUsd()));
    }

    public ReportScenario withMaxCores(String tenant, double cores) {
        return withLimit(tenant, limit -> limit.withMaxCores(cores));
    }

    public ReportScenario withMaxGbps(String tenant, double gbps) {
        return withLimit(tenant, limit -> limit.withMaxGbps(gbps));
    }

    /** What the feeds of the catalog's copies cost. */
    public double upkeepUsdPerDay() {
        return catalog == null ? 0 : Copying.upkeepUsdPerDay(Estate.of(topology), catalog);
    }

    ReplaySummary replay(List<TraceLine> trace, ReplayObserver observer) {
        Iterable<TraceLine> lines = () -> trace.stream().map(this::applyTo).iterator();
        return Replay.run(catalog == null ? topology : Copying.lessFeeds(topology, catalog), lines, options, observer);
    }

    private TraceLine applyTo(TraceLine line) {
        TraceLine placed = catalog == null ? line : Copying.applyTo(line, catalog);
        return maxWaitS == null
                ? placed
                : new TraceLine(line.atS(), line.runsS(), placed.query().withMaxWaitS(maxWaitS));
    }

    private ReportScenario withLimit(String tenant, UnaryOperator<TenantLimit> edit) {
        List<TenantLimit> limits = new ArrayList<>(topology.tenants());
        if (limits.stream().noneMatch(limit -> limit.name().equals(tenant))) {
            limits.add(new TenantLimit(tenant, null, null, null));
        }
        limits.replaceAll(limit -> limit.name().equals(tenant) ? edit.apply(limit) : limit);
        return withTopology(new Topology(topology.sites(), topology.links(), limits, topology.admissionUsd()));
    }

    private static <T> List<T> edited(List<T> all, Predicate<T> wanted, UnaryOperator<T> edit, String ifAbsent) {
        if (all.stream().noneMatch(wanted)) {
            throw new InvalidInputException("", ifAbsent + " Check the name, or add it in a file for --edited.");
        }
        return all.stream().map(one -> wanted.test(one) ? edit.apply(one) : one).toList();
    }
}
