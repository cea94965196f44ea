package dev.tollgate.trino;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.client.TollgateException;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Catalog;
import dev.tollgate.model.Decision;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Query;
import dev.tollgate.sizing.Sizes;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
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

    static final String USER = "X-Trino-User";
    static final String ORIGINAL_USER = "X-Trino-Original-User";
    static final String SESSION = "X-Trino-Session";
    static final String PREPARED = "X-Trino-Prepared-Statement";

    /**
     * A post that names no user goes on with no lease, so that Trino can challenge it to sign in. If it has credentials that
     * the gateway cannot read, it fails on this property before it runs.
     */
    private static final String NEEDS_A_USER = "tollgate_needs_you_to_send_a_user_name";

    /** So does one that the gate turned away. Its failure shows that Trino took its credentials, which a flood lacks. */
    private static final String POST_AGAIN = "tollgate_is_crowded_so_run_this_statement_again=true";

    private static final String TICKET_PREFIX = "tollgate-crowded-";

    /**
     * And so does one whose credentials Trino has just refused, so that its client gets Trino's own answer. If Trino lets it
     * in some other way, as by the gateway's certificate or by name over plain HTTP, the analyst reads this remedy.
     */
    private static final String NOT_SIGNED_IN = "tollgate_needs_you_to_sign_in_with_a_password_or_token_over_https";

    /** A query may have only so many labels. */
    private static final int MAX_MARKED_SITES = 60;

    private static final Logger LOG = LoggerFactory.getLogger(Router.class);

    /** The gateway's form of an answer. With errors it has no group, so even a gateway that drops them sends nothing. */
    record Route(String routingGroup, List<String> errors, Map<String, String> externalHeaders) {
        static Route to(String site, Map<String, String> headers) {
            return new Route(groupOf(site), List.of(), headers);
        }

        static Route refused(String why) {
            return new Route("", List.of("Tollgate did not admit the query. " + why), Map.of());
        }
    }

    /** A statement on its way to admission. {@code hungUp} completes if the gateway stops waiting for the answer. */
    private record Post(
            Statement statement,
            StatementNames names,
            Residency residency,
            StartGate.Sender sender,
            Analyst analyst,
            String transaction,
            SessionProperties session,
            Map<String, String> headers,
            Deadlines.Budget patience,
            boolean preemptible,
            CompletableFuture<?> hungUp) {
        /** The same for the same statement from the same sender. */
        String ticket() {
            return TICKET_PREFIX + Statement.digestOf(sender.address() + " " + statement.digest());
        }

        boolean ofTransaction() {
            return statement.isOfTransaction(transaction);
        }
    }

    private final RouterConfig config;
    private final Supplier<Catalog> catalog;
    private final RouterLeases leases;
    private final LeaseIds ids;
    private final Learner learner;
    private final Denials denials = new Denials();
    private final SignIns signIns;
    private final Deadlines deadlines;
    private final StartGate gate;
    private final Map<String, SiteWatch> watches;
    private final Predicate<String> switchedOn;
    private volatile Residency residency;

    Router(
            RouterConfig config,
            Supplier<Catalog> catalog,
            RouterLeases leases,
            LeaseIds ids,
            Sizes sizes,
            StartGate gate,
            Map<String, SiteWatch> watches,
            Predicate<String> switchedOn,
            Duration patience,
            LongSupplier nanos) {
        this.config = config;
        this.catalog = catalog;
        this.leases = leases;
        this.ids = ids;
        learner = new Learner(sizes);
        this.gate = gate;
        this.watches = watches;
        this.switchedOn = switchedOn;
        signIns = new SignIns(site -> watch(site).coordinator, nanos);
        deadlines = new Deadlines(patience, nanos);
        residency = Residency.of(catalog.get(), config.residency());
    }

    static String groupOf(String site) {
        return GROUP_PREFIX + site;
    }

    /** Never fails: whatever goes wrong is a refusal. {@code headers} are the client's, by name in any case. {@code withCredentials} says that the gateway passes on a client's {@code Authorization}. */
    CompletableFuture<Route> route(
            JsonNode request, Map<String, String> headers, boolean withCredentials, CompletableFuture<?> hungUp) {
        return CompletableFuture.completedFuture(request)
                .thenCompose(asked -> decide(asked, headers, withCredentials, hungUp))
                .exceptionally(fault -> Route.refused(explain(fault)));
    }

    /** Call it several times a second. While statements wait at the gate, it learns sooner which have started. */
    void hurry() {
        for (SiteWatch watch : watches.values()) {
            if (gate.hasQueue() || watch.hasHeirs()) {
                watch.list();
            }
            watch.tellHeirs();
        }
        deadlines.enforce();
        signIns.turns.advance();
        gate.advance();
    }

    /** Takes an event of Trino's HTTP listener. Only that of a completion has an end time. */
    void event(JsonNode event) {
        String id = event.path("context").path("traceToken").asText();
        String queryId = event.path("metadata").path("queryId").asText();
        if (event.has("endTime")) {
            denials.ended(id, event.at("/failureInfo/failureMessage").asText());
        }
        if (id.startsWith(TICKET_PREFIX)) {
            signIns.turns.vouchFor(id);
            gate.vouchFor(id);
        } else if (event.has("endTime")
                && LeaseIds.isOwn(id)
                && watches.values().stream().allMatch(watch -> watch.ended(id, queryId))) {
            JsonNode statistics = event.path("statistics");
            Actual actual = actual(statistics);
            leases.complete(id, actual);
            if (event.path("metadata").path("updateType").asText().equals("START TRANSACTION")) {
                var unused = watch(transactionSite())
                        .coordinator
                        .transactionStartedBy(queryId)
                        .thenAccept(transaction -> {
                            signIns.turns.vouchForTransaction(transaction);
                            gate.vouchForTransaction(transaction);
                        });
            }
            boolean finished =
                    event.path("metadata").path("queryState").asText().equals("FINISHED");
            learner.ended(id, finished, actual, seconds(statistics.path("wallTime")));
        }
    }

    private CompletableFuture<Route> decide(
            JsonNode request, Map<String, String> headers, boolean withCredentials, CompletableFuture<?> hungUp) {
        List<String> sites = config.clusters().stream()
                .map(RouterConfig.Cluster::site)
                .filter(site -> watch(site).usable() && switchedOn.test(site))
                .toList();
        if (sites.isEmpty()) {
            throw new RoutingRefusal(
                    "No Trino cluster answers the router, and is switched on in the gateway. Try again later.");
        }
        if (!Statement.isIn(request)) {
            return CompletableFuture.completedFuture(Route.to(sites.get(0), Map.of()));
        }
        if (headers.get(TRACE_TOKEN) != null) {
            // The gateway would send both if they differ in case, and Trino would keep the client's.
            throw new RoutingRefusal(
                    "The router needs " + TRACE_TOKEN + " for itself. Use client tags or client info.");
        }
        Statement statement = Statement.of(request, config.userMapping(), headers.get(PREPARED));
        String transaction = requireNonNullElse(headers.get(TRANSACTION), "").strip();
        if (statement.user().isEmpty()) {
            Map<String, String> failing = failingOn(NEEDS_A_USER, statement.isOfTransaction(transaction));
            return fitness().enforcingAmong(sites).thenApply(able -> Route.to(able.get(0), failing));
        }
        Residency rules = residency();
        StatementNames names = StatementNames.of(statement, rules.catalog());
        List<String> allowed =
                names.allowedAmong(statement.isOfTransaction(transaction) ? forTransactions(sites) : sites, rules);
        StartGate.Sender sender =
                new StartGate.Sender(request.path("remoteAddr").asText(), statement.user());
        SessionProperties session = new SessionProperties(requireNonNullElse(headers.get(SESSION), ""));
        Map<String, String> sent = headersFor(statement.user(), headers);
        if (statement.type().matches("(Set|Reset)Session") && session.get(RunLimit.PROPERTY) != null) {
            // It runs under the cluster's limit, or a session whose own is too long could never lower it.
            session = session.without(RunLimit.PROPERTY);
            sent.put(SESSION, session.header());
        }
        Post post = new Post(
                statement,
                names,
                rules,
                sender,
                new Analyst(headers, sent),
                transaction,
                session,
                sent,
                deadlines.newBudget(),
                isTaggedPreemptible(headers.get("X-Trino-Client-Tags")),
                hungUp);
        return fitness().enforcingAmong(allowed).thenCompose(able -> signIn(post, able, withCredentials));
    }

    private CompletableFuture<Route> signIn(Post post, List<String> able, boolean withCredentials) {
        return signIns.takersAmong(able, post.analyst, post.sender, post.ticket(), post.transaction)
                .thenCompose(takers -> takers.isEmpty()
                        ? stillEnforces(able.get(0)).thenApply(yes -> turnAway(post, able.get(0), withCredentials))
                        : inheritOrEnter(post, takers))
                .exceptionallyCompose(fault -> sendToFailIfCrowded(post, able.get(0), fault));
    }

    private static Route turnAway(Post post, String site, boolean withCredentials) {
        if (post.analyst.hasTicket()) {
            return Route.refused("A Kerberos ticket works only once, so the router cannot try it."
                    + " Sign in with a password or a token.");
        }
        if (!withCredentials) {
            return Route.refused("The gateway keeps your credentials from the router. Ask the platform team to"
                    + " copy urlPath and excludeHeaders from examples/trino/gateway.yaml.");
        }
        Map<String, String> headers = new HashMap<>(post.headers);
        headers.putAll(failingOn(NOT_SIGNED_IN, post.ofTransaction()));
        headers.put(TRACE_TOKEN, NOT_SIGNED_IN);
        return Route.to(site, headers);
    }

    /**
     * Trino checks no session property when a transaction starts. An unknown resource has the post itself refused, once
     * Trino has checked its credentials, and that cannot abort a transaction either.
     */
    private static Map<String, String> failingOn(String name, boolean ofTransaction) {
        return ofTransaction
                ? Map.of(SESSION, name + "=true", "X-Trino-Resource-Estimate", name + "=1")
                : Map.of(SESSION, name + "=true");
    }

    private static boolean isTaggedPreemptible(@Nullable String tags) {
        return tags != null
                && Stream.of(tags.split(",", -1)).map(String::strip).anyMatch("tollgate-preemptible"::equals);
    }

    private CompletableFuture<Route> inheritOrEnter(Post post, List<String> able) {
        for (String site : able) {
            CompletableFuture<@Nullable String> earlier = watch(site).inherit(post.statement.digest());
            if (earlier != null) {
                return earlier.thenCompose(id ->
                        id == null ? enter(post, able) : stillEnforces(site).thenApply(yes -> send(post, site, id)));
            }
        }
        return enter(post, able);
    }

    private Fitness fitness() {
        return new Fitness(residency(), this::watch);
    }

    /** A post may have waited long enough for the catalog to change, or the cluster to restart. */
    private CompletableFuture<?> stillEnforces(String site) {
        return CompletableFuture.completedFuture(List.of(site))
                .thenCompose(sites -> fitness().enforcingAmong(sites));
    }

    private Residency residency() {
        Catalog current = catalog.get();
        Residency known = residency;
        if (!known.catalog().equals(current)) {
            known = Residency.of(current, config.residency());
            residency = known;
        }
        return known;
    }

    /**
     * Trino runs the statement as the user in the header, or refuses it. It would put its own mapping of a login in that
     * header's place, unless there is an original user to map instead.
     */
    private Map<String, String> headersFor(String user, Map<String, String> clients) {
        Map<String, String> headers = new HashMap<>(config.sharedSpooling() ? Map.of() : NO_SPOOLING);
        headers.put(USER, user);
        headers.put(USER.toLowerCase(Locale.ROOT), user);
        if (clients.get(ORIGINAL_USER) == null) {
            headers.put(ORIGINAL_USER, user);
        }
        return headers;
    }

    /** Only the cluster that began a transaction knows it, and nothing tells the router which one that was. */
    private String transactionSite() {
        return config.clusters().get(0).site();
    }

    private List<String> forTransactions(List<String> usable) {
        String site = transactionSite();
        if (!usable.contains(site)) {
            throw new RoutingRefusal("Transactions run at " + site + ", whose cluster cannot be used now.");
        }
        return List.of(site);
    }

    private CompletableFuture<Route> enter(Post post, List<String> able) {
        return post.patience
                .bound(leases.capacities(), 0)
                .thenCompose(capacities -> enter(post, able, capacities))
                .exceptionallyCompose(fault -> sendToFailIfCrowded(post, able.get(0), fault));
    }

    private CompletableFuture<Route> sendToFailIfCrowded(Post post, String site, Throwable fault) {
        // A failure at Trino would abort the transaction, and Trino checks no property when one starts.
        return Faults.cause(fault) instanceof StartGate.Crowded && !post.ofTransaction()
                ? stillEnforces(site).thenApply(yes -> sendToFail(post, site))
                : CompletableFuture.failedFuture(fault);
    }

    private static Route sendToFail(Post post, String site) {
        Map<String, String> headers = new HashMap<>(post.headers);
        headers.put(SESSION, POST_AGAIN);
        headers.put(TRACE_TOKEN, post.ticket());
        return Route.to(site, headers);
    }

    private CompletableFuture<Route> enter(Post post, List<String> able, Capacities capacities) {
        double leaseS = leaseS(post.statement.user(), capacities);
        String id = ids.fresh(leaseS);
        StatementDemand demand = new StatementDemand(config, post.residency.catalog(), learner);
        Function<List<String>, Query> at = sites -> demand.query(id, post.statement, post.names, sites)
                .withLeaseS(leaseS)
                .withPreemptible(post.preemptible);
        // The lease is never shorter than LEAST_LEASE_S, though the tenant's max_run_s may end it sooner.
        Duration allowed = Duration.ofSeconds((long) capacities.longestRunS(post.statement.user()));
        RunLimit limit = new RunLimit(Collections.min(List.of(LeaseIds.leaseOf(id), allowed)), config.startTimeout());
        Duration maxWait = Duration.ofMillis((long) (config.maxWaitS() * 1000));
        double cores = at.apply(able).cores();
        return gate.enter(capacities.share(cores, able), post.sender, post.ticket(), post.transaction, maxWait)
                .thenCompose(pass -> CompletableFuture.completedFuture(able)
                        .thenCompose(sites ->
                                fitness().among(sites, post.statement, post.names, post.analyst, post.session, limit))
                        .thenApply(
                                fit -> denials.likelyAmong(fit, id, post.statement.user(), post.names, post.residency))
                        .thenCompose(fit -> admit(withMarks(at.apply(fit), fit), post, pass))
                        .thenCompose(this::cancelUnlessEnforced)
                        .thenApply(lease -> follow(lease, post, cores, capacities, pass))
                        .whenComplete((route, fault) -> {
                            if (fault != null || !route.errors().isEmpty()) {
                                pass.leave();
                            }
                        }));
    }

    /** A longer lease than its tenant may have would be rejected, or would end sooner than its ID tells a later router. */
    private double leaseS(String tenant, Capacities capacities) {
        double allowedS = Math.max(
                RouterConfig.LEAST_LEASE_S, Math.min(capacities.longestLeaseS(tenant), capacities.longestRunS(tenant)));
        return Math.min(allowedS, config.leaseS());
    }

    private CompletableFuture<RouterLeases.Held> admit(Query query, Post post, StartGate.Pass pass) {
        // Some wait is left, since none would mean the tenant's default.
        double waitS = Math.min(
                query.maxWaitS(),
                Math.max(1, query.maxWaitS() - pass.sinceArrival().toSeconds()));
        return post.patience.bound(leases.idSuffix(homeOf(query)), 0).thenCompose(suffix -> {
            String id = query.id() + suffix;
            if (post.hungUp.isDone()) {
                throw new RoutingRefusal("The gateway has stopped waiting.");
            }
            var unused = post.hungUp.thenRun(() -> leases.cancel(id));
            CompletableFuture<RouterLeases.Held> reserved =
                    leases.reserve(query.withId(id).withMaxWaitS(Math.max(Query.NO_WAIT_S, waitS)));
            return post.patience.bound(reserved, waitS).whenComplete((lease, fault) -> {
                if (fault != null && isUnanswered(Faults.cause(fault))) {
                    // It may have been admitted all the same, or may yet be.
                    var unusedToo = reserved.thenAccept(RouterLeases.Held::abandon);
                    leases.cancel(id);
                }
            });
        });
    }

    private static boolean isUnanswered(Throwable cause) {
        return cause instanceof Deadlines.Missed || (cause instanceof TollgateException failed && failed.status() == 0);
    }

    private Query withMarks(Query query, List<String> sites) {
        Map<String, String> labels = new HashMap<>(query.labels());
        sites.stream()
                .map(site -> watch(site).marks)
                .filter(ClusterMarks::areKnown)
                .limit(MAX_MARKED_SITES)
                .forEach(marks -> labels.put(marks.label, marks.text()));
        return query.withLabels(labels);
    }

    private CompletableFuture<RouterLeases.Held> cancelUnlessEnforced(RouterLeases.Held lease) {
        String site = SiteWatch.siteOf(lease.decision());
        if (site == null) {
            return CompletableFuture.completedFuture(lease);
        }
        return stillEnforces(site).thenApply(yes -> lease).whenComplete((kept, fault) -> {
            if (fault != null) {
                lease.abandon();
                leases.cancel(lease.decision().id());
            }
        });
    }

    /** The router's own site, or else one where the query is likely to run. Tollgate then names a cell that is up. */
    private String homeOf(Query query) {
        List<String> able = requireNonNull(query.computeSites());
        return config.site() != null
                ? config.site()
                : query.inputs().stream()
                        .flatMap(input -> input.sites().stream())
                        .filter(able::contains)
                        .findFirst()
                        .orElse(able.get(0));
    }

    private Route follow(RouterLeases.Held lease, Post post, double cores, Capacities capacities, StartGate.Pass pass) {
        Decision decision = lease.decision();
        if (decision instanceof Decision.Rejection no) {
            List<String> absent = watches.keySet().stream()
                    .filter(site -> !watch(site).usable()
                            || !switchedOn.test(site)
                            || watch(site).workers.missing())
                    .sorted()
                    .toList();
            return Route.refused(
                    no.message() + (absent.isEmpty() ? "" : " The clusters at " + absent + " cannot be used.") + " ("
                            + no.reason() + "; tollgate explain " + no.id() + ")");
        }
        if (lease.remaining().isZero()) {
            lease.abandon();
            leases.cancel(decision.id());
            return Route.refused("Its lease " + decision.id() + " ended before it could start. Try again.");
        }
        String site = requireNonNull(SiteWatch.siteOf(decision));
        Placement placement = ((Decision.Admission) decision).placement();
        pass.admitted(
                site,
                placement.rigid() ? capacities.share(cores, List.of(site)) : capacities.share(placement.reserved()));
        watch(site).expect(lease, pass, post.statement);
        return send(post, site, decision.id());
    }

    private static Route send(Post post, String site, String id) {
        Map<String, String> headers = new HashMap<>(post.headers);
        headers.put(TRACE_TOKEN, id);
        // Any statement may read a restricted table, through a view, a row filter or a column mask.
        if (post.residency.restrictedAt().contains(site)) {
            headers.put(SESSION, post.session.withoutPushdowns());
        }
        return Route.to(site, headers);
    }

    private SiteWatch watch(String site) {
        return requireNonNull(watches.get(site));
    }

    private static String explain(Throwable fault) {
        Throwable cause = Faults.cause(fault);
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

    private static Actual actual(JsonNode statistics) {
        JsonNode bytes = statistics.path("physicalInputBytes");
        return new Actual(bytes.isNumber() ? bytes.asDouble() / 1e9 : null, seconds(statistics.path("cpuTime")));
    }

    private static double seconds(JsonNode time) {
        return time.isTextual() ? Duration.parse(time.asText()).toMillis() / 1e3 : time.asDouble();
    }
}
