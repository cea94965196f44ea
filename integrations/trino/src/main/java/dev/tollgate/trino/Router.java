package dev.tollgate.trino;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Decision;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Query;
import dev.tollgate.sizing.Sizes;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the gateway's questions, and the coordinators' events. */
final class Router {
    /** It carries a query's ID in Tollgate through Trino, and into its list of queries and its events. */
    static final String TRACE_TOKEN = "X-Trino-Trace-Token";

    /**
     * When a router fails, the gateway takes the group that the client names in a header. It reads headers as Latin-1,
     * which has no arrow, so no client can name these groups.
     */
    private static final String GROUP_PREFIX = "tollgate\u2192";

    private static final String TRANSACTION = "X-Trino-Transaction-Id";

    /**
     * A spooled segment's address names no query, so the gateway could not tell which cluster has it. Trino sends the rows
     * inline if it knows none of the client's encodings. The gateway replaces a header only if the case matches.
     */
    private static final Map<String, String> NO_SPOOLING =
            Map.of("X-Trino-Query-Data-Encoding", "none", "x-trino-query-data-encoding", "none");

    private static final Pattern OWN_ID = Pattern.compile("trino-[0-9a-f-]{36}(@[\\w.-]{1,63}(:\\d+)?)?");
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);

    /** The gateway's form of an answer. With errors it has no group, so even a gateway that drops them sends nothing. */
    record Route(String routingGroup, List<String> errors, Map<String, String> externalHeaders) {
        static Route to(String site, Map<String, String> headers) {
            return new Route(GROUP_PREFIX + site, List.of(), headers);
        }

        static Route refused(String why) {
            return new Route("", List.of("Tollgate did not admit the query. " + why), Map.of());
        }
    }

    private final RouterConfig config;
    private final Supplier<Catalog> catalog;
    private final RouterLeases leases;
    private final Learner learner;
    private final StartGate gate;
    private final Map<String, SiteWatch> watches;

    Router(
            RouterConfig config,
            Supplier<Catalog> catalog,
            RouterLeases leases,
            Sizes sizes,
            StartGate gate,
            Map<String, SiteWatch> watches) {
        this.config = config;
        this.catalog = catalog;
        this.leases = leases;
        learner = new Learner(sizes);
        this.gate = gate;
        this.watches = watches;
    }

    static boolean isOwnId(String traceToken) {
        return OWN_ID.matcher(traceToken).matches();
    }

    /** Never fails: whatever goes wrong is a refusal. {@code headers} gives the client's, by name in any case. */
    CompletableFuture<Route> route(JsonNode request, Function<String, @Nullable String> headers) {
        return CompletableFuture.completedFuture(request)
                .thenCompose(asked -> decide(asked, headers))
                .exceptionally(fault -> Route.refused(explain(fault)));
    }

    /** Call it several times a second. While statements wait at the gate, it learns sooner which have started. */
    void hurry() {
        if (gate.hasQueue()) {
            watches.values().forEach(SiteWatch::list);
        }
        gate.advance();
    }

    /** Takes an event of Trino's HTTP listener. Only that of a completion has an end time. */
    void event(JsonNode event) {
        String id = event.path("context").path("traceToken").asText();
        if (event.has("endTime") && isOwnId(id)) {
            String user = event.path("context").path("user").asText();
            watches.values().forEach(watch -> watch.ended(id, user));
            JsonNode statistics = event.path("statistics");
            Actual actual = actual(statistics);
            leases.complete(id, actual);
            boolean finished =
                    event.path("metadata").path("queryState").asText().equals("FINISHED");
            learner.ended(id, finished, actual, seconds(statistics.path("wallTime")));
        }
    }

    private CompletableFuture<Route> decide(JsonNode request, Function<String, @Nullable String> headers) {
        List<String> sites = config.clusters().stream()
                .map(RouterConfig.Cluster::site)
                .filter(site -> watch(site).usable())
                .toList();
        if (sites.isEmpty()) {
            throw new RoutingRefusal(
                    complaints().isEmpty()
                            ? "No Trino cluster answers the router. Try again later."
                            : complaints().strip());
        }
        if (!Statement.isIn(request)) {
            return CompletableFuture.completedFuture(Route.to(sites.get(0), Map.of()));
        }
        if (headers.apply(TRACE_TOKEN) != null) {
            // The gateway would send both if they differ in case, and Trino would keep the client's.
            throw new RoutingRefusal(
                    "The router needs " + TRACE_TOKEN + " for itself. Use client tags or client info.");
        }
        String id = "trino-" + UUID.randomUUID();
        Statement statement = Statement.of(request);
        List<String> able = statement.isOfTransaction(headers.apply(TRANSACTION)) ? transactionSite(sites) : sites;
        Query query = new StatementDemand(config, catalog.get(), learner).query(id, statement, able);
        String site = config.site();
        return (site == null ? CompletableFuture.completedFuture("") : leases.idSuffix(site))
                .thenCompose(suffix -> leases.capacities()
                        .thenCompose(capacities -> gate.enter(capacities.share(query.cores(), able))
                                .thenCompose(pass -> admit(query.withId(id + suffix), sites, capacities, pass))));
    }

    /** Only the cluster that began a transaction knows it, and nothing tells the router which one that was. */
    private List<String> transactionSite(List<String> usable) {
        String site = config.clusters().get(0).site();
        if (!usable.contains(site)) {
            throw new RoutingRefusal(
                    "Transactions run at " + site + ", whose cluster cannot be used now." + complaints());
        }
        return List.of(site);
    }

    private CompletableFuture<Route> admit(
            Query query, List<String> usable, Capacities capacities, StartGate.Pass pass) {
        return leases.reserve(query)
                .whenComplete((lease, fault) -> {
                    if (fault != null && cause(fault) instanceof TollgateException failed && failed.status() == 0) {
                        leases.cancel(query.id()); // It may have been admitted all the same.
                    }
                })
                .thenApply(lease -> follow(lease, usable, capacities, pass))
                .whenComplete((route, fault) -> {
                    if (fault != null || !route.errors().isEmpty()) {
                        pass.leave();
                    }
                });
    }

    private Route follow(RouterLeases.Held lease, List<String> sites, Capacities capacities, StartGate.Pass pass) {
        Decision decision = lease.decision();
        if (decision instanceof Decision.Rejection no) {
            String absent =
                    sites.size() < watches.size() ? " Only the clusters at " + sites + " answer." + complaints() : "";
            return Route.refused(no.message() + absent + " (" + no.reason() + "; tollgate explain " + no.id() + ")");
        }
        if (lease.remaining().isZero()) {
            return Route.refused("Its lease " + decision.id() + " ended before it could start. Try again.");
        }
        String site = requireNonNull(SiteWatch.siteOf(decision));
        pass.admitted(
                site,
                capacities.share(((Decision.Admission) decision).placement().reserved()));
        watch(site).expect(lease, pass);
        Map<String, String> headers = new HashMap<>(config.sharedSpooling() ? Map.of() : NO_SPOOLING);
        headers.put(TRACE_TOKEN, decision.id());
        return Route.to(site, headers);
    }

    private String complaints() {
        return watches.values().stream().map(SiteWatch::complaint).collect(Collectors.joining());
    }

    private SiteWatch watch(String site) {
        return requireNonNull(watches.get(site));
    }

    private static String explain(Throwable fault) {
        Throwable cause = cause(fault);
        if (cause instanceof RoutingRefusal || cause instanceof InvalidInputException) {
            return String.valueOf(cause.getMessage());
        }
        if (cause instanceof TollgateException failed) {
            LOG.warn("Refusing a query: {}", failed.getMessage());
            return failed.status() == 0
                    ? "Tollgate cannot be reached. Try again later."
                    : "Tell the platform team that Tollgate answered: " + failed.getMessage();
        }
        LOG.error("Refusing a query", cause);
        return "The router failed. Tell the platform team.";
    }

    private static Throwable cause(Throwable fault) {
        return fault instanceof CompletionException && fault.getCause() != null ? fault.getCause() : fault;
    }

    private static Actual actual(JsonNode statistics) {
        JsonNode bytes = statistics.path("physicalInputBytes");
        return new Actual(bytes.isNumber() ? bytes.asDouble() / 1e9 : null, seconds(statistics.path("cpuTime")));
    }

    private static double seconds(JsonNode time) {
        return time.isTextual() ? Duration.parse(time.asText()).toMillis() / 1e3 : time.asDouble();
    }
}
