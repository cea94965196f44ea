package dev.tollgate.analysis.report;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.analysis.advice.Copying;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Copy;
import dev.tollgate.model.Estate;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.TenantTree;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replay.ReplaySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An estate to replay a trace on, and the edits that a user can make to it.
 *
 * @param catalog if given, it says where the inputs can be read, and its copies' feeds take from the links
 * @param firstCatalog the catalog before any edit, from which the trace is taken to have its allowed sites
 * @param maxWaitS if given, every query waits so long for room
 * @param leastWaitS a query that may wait less waits so long
 * @param deadline if given, every query must finish within so many times its planned time
 */
public record ReportScenario(
        Topology topology,
        ReplayOptions options,
        @Nullable Catalog catalog,
        @Nullable Catalog firstCatalog,
        @Nullable Double maxWaitS,
        double leastWaitS,
        @Nullable Double deadline) {
    private static final String GUARANTEED = "guaranteed_cores";
    private static final String RESOURCES = "max_resources";
    private static final List<String> SHARED_BY_OTHERS = List.of(
            "max_cores",
            "max_gbps",
            "max_running",
            "max_daily_usd",
            "max_daily_core_hours",
            "max_monthly_usd",
            RESOURCES,
            GUARANTEED);

    public static ReportScenario of(Topology topology, ReplayOptions options) {
        return new ReportScenario(topology, options, null, null, null, 0, null);
    }

    public ReportScenario withTopology(Topology other) {
        return new ReportScenario(other, options, catalog, firstCatalog, maxWaitS, leastWaitS, deadline);
    }

    public ReportScenario withOptions(ReplayOptions other) {
        return new ReportScenario(topology, other, catalog, firstCatalog, maxWaitS, leastWaitS, deadline);
    }

    public ReportScenario withCatalog(Catalog other) {
        return new ReportScenario(
                topology, options, other, firstCatalog == null ? other : firstCatalog, maxWaitS, leastWaitS, deadline);
    }

    /** Takes all of the trace's allowed sites for the queries' own. */
    public ReportScenario keepingEveryRule() {
        return new ReportScenario(topology, options, catalog, null, maxWaitS, leastWaitS, deadline);
    }

    /** How many of the queries lose a rule because it equals the first catalog's. */
    public long liftedQueries(List<TraceLine> trace) {
        return trace.stream()
                .filter(line ->
                        catalog != null && firstCatalog != null && Copying.hasLiftedRule(line, firstCatalog, catalog))
                .count();
    }

    public ReportScenario withMaxWaitS(double seconds) {
        return new ReportScenario(topology, options, catalog, firstCatalog, seconds, leastWaitS, deadline);
    }

    public ReportScenario withDeadline(double times) {
        return new ReportScenario(topology, options, catalog, firstCatalog, maxWaitS, leastWaitS, times);
    }

    ReportScenario withLeastWaitS(double seconds) {
        return new ReportScenario(topology, options, catalog, firstCatalog, maxWaitS, seconds, deadline);
    }

    public ReportScenario withServers(String name, int servers) {
        List<Site> sites = edited(
                topology.sites(),
                site -> site.name().equals(name),
                site -> new Site(name, site.region(), servers, site.coresPerServer(), site.state(), site.resources()),
                "There is no site '" + name + "'.");
        return withTopology(topology.withSites(sites));
    }

    /** Sets a site's total of a named resource. */
    public ReportScenario withResource(String name, String resource, double amount) {
        return withTopology(topology.withSites(edited(
                topology.sites(),
                site -> site.name().equals(name),
                site -> {
                    Map<String, Double> resources = new TreeMap<>(site.resources());
                    resources.put(resource, amount);
                    return site.withResources(resources);
                },
                "There is no site '" + name + "'.")));
    }

    public ReportScenario withGbps(String a, String b, double gbps) {
        List<Link> links = edited(
                topology.links(),
                link -> !a.equals(b) && Set.of(link.a(), link.b()).equals(Set.of(a, b)),
                link -> new Link(link.a(), link.b(), gbps, link.usdPerGb(), link.usdPerGbBack(), link.rttMs()),
                "No link joins '" + a + "' and '" + b + "'.");
        return withTopology(topology.withLinks(links));
    }

    /** Sets one field of a tenant's limits, by its name in the topology. */
    public ReportScenario withLimit(String tenant, String field, double value) {
        if (field.startsWith(RESOURCES + ".")) {
            return withLimits(
                    tenant,
                    RESOURCES,
                    limits -> limits.withObjectProperty(RESOURCES).put(field.substring(RESOURCES.length() + 1), value));
        }
        return withLimits(tenant, field, limits -> {
            // A count such as max_running must be written without a point.
            if (value == (long) value) {
                limits.put(field, (long) value);
            } else {
                limits.put(field, value);
            }
        });
    }

    ReportScenario withoutLimit(String tenant, String field) {
        return withLimits(tenant, field, limits -> limits.remove(field));
    }

    ReportScenario withGuarantee(String tenant, String site, double cores) {
        return withLimits(
                tenant,
                GUARANTEED,
                limits -> limits.withObjectProperty(GUARANTEED).put(site, cores));
    }

    /** What the feeds of the catalog's copies cost. */
    public double upkeepUsdPerDay() {
        return catalog == null ? 0 : Copying.upkeepUsdPerDay(Estate.of(topology), catalog);
    }

    /** Throws an {@link InvalidInputException} if its links cannot keep its copies current. */
    public void checkFeeds() {
        if (catalog != null) {
            Copying.checkFeeds(Estate.of(topology), catalog);
        }
    }

    /** Those whose upkeep is unknown. */
    public Set<Copy> unsizedCopies() {
        return catalog == null ? Set.of() : Set.copyOf(Copying.unsized(catalog));
    }

    /** How many of the queries have allowed sites of their own that are fewer than the catalog's. */
    public long stricterQueries(List<TraceLine> trace) {
        return trace.stream()
                .filter(line -> catalog != null && Copying.isStricterThan(withOwnRules(line), catalog))
                .count();
    }

    public boolean hasDeadlines(List<TraceLine> trace) {
        Estate estate = Estate.of(topology);
        return deadline != null
                || trace.stream()
                        .map(TraceLine::query)
                        .anyMatch(query -> estate.rulesOf(query.tenant()).finishWithinS(query) != null);
    }

    ReplaySummary replay(List<TraceLine> trace, ReplayObserver observer) {
        Estate estate = Estate.of(topology);
        Iterable<TraceLine> lines = () -> trace.stream()
                .map(line -> catalog == null ? line : Copying.applyTo(withOwnRules(line), catalog))
                .map(this::withItsDeadline)
                .map(line -> withWait(line, estate.rulesOf(line.query().tenant())))
                .iterator();
        return Replay.run(catalog == null ? topology : Copying.lessFeeds(topology, catalog), lines, options, observer);
    }

    private TraceLine withOwnRules(TraceLine line) {
        return firstCatalog == null ? line : Copying.withoutRulesOf(line, firstCatalog);
    }

    private TraceLine withItsDeadline(TraceLine line) {
        Query query = line.query();
        return deadline == null
                ? line
                : line.withQuery(
                        query.withFinishWithinS(Math.min(Query.MAX_FINISH_WITHIN_S, deadline * query.durationS())));
    }

    /** No wait outlasts a deadline. */
    private TraceLine withWait(TraceLine line, TenantLimit rules) {
        double ownS = rules.longestWaitS(line.query());
        double waitS = Math.max(maxWaitS == null ? ownS : maxWaitS, leastWaitS);
        if (waitS == ownS) {
            return line;
        }
        Query patient = line.query().withMaxWaitS(Math.max(Query.NO_WAIT_S, waitS));
        return rules.longestWaitS(patient) == ownS ? line : line.withQuery(patient);
    }

    private ReportScenario withLimits(String tenant, String field, Consumer<ObjectNode> edit) {
        TenantLimit old = new TenantTree(topology).of(tenant).levels().get(0);
        ObjectNode fields = Json.STRICT.valueToTree(old);
        List<TenantLimit> limits = new ArrayList<>(topology.tenants());
        int place = limits.indexOf(old);
        if (place < 0 || !old.name().equals(tenant)) {
            checkSharesOnly(field, fields, tenant);
            place = limits.size();
            limits.add(old);
        }
        edit.accept(fields.put("name", tenant));
        limits.set(place, Json.parse(Json.bytes(fields), TenantLimit.class));
        return withTopology(topology.withTenants(limits));
    }

    /** A tenant that gets an entry of its own keeps the rules of {@code *}, but cannot take its part of what they share. */
    private static void checkSharesOnly(String edited, ObjectNode others, String tenant) {
        for (String field : SHARED_BY_OTHERS) {
            if (!field.equals(edited) && others.hasNonNull(field)) {
                throw new InvalidInputException(
                        "",
                        "The tenant '" + tenant + "' shares the " + field + " of *, and would leave it. Edit * instead,"
                                + " or list the tenant with all its limits in a file for --edited.");
            }
        }
    }

    private static <T> List<T> edited(List<T> all, Predicate<T> wanted, UnaryOperator<T> edit, String ifAbsent) {
        if (all.stream().noneMatch(wanted)) {
            throw new InvalidInputException("", ifAbsent + " Check the name, or add it in a file for --edited.");
        }
        return all.stream().map(one -> wanted.test(one) ? edit.apply(one) : one).toList();
    }
}
