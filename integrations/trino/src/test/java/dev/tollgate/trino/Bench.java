package dev.tollgate.trino;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Catalog;
import dev.tollgate.sizing.Sizes;
import dev.tollgate.trino.Coordinator.Listed;
import dev.tollgate.trino.plugin.Handshake;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** A router with fakes on both sides, and a clock that the test moves. */
final class Bench {
    static final ObjectMapper MAPPER = new ObjectMapper();
    static final String CONFIG = """
            listen: 127.0.0.1:7450
            security: {authority: a, certificate: c, key: k}
            catalog: catalog.yaml
            clusters: [{site: fra, url: "http://fra"}, {site: iad, url: "http://iad"}]
            residency: {metastores: [[hive, ice], [pg]], own_storage: [hive.*, pg.*]}
            start_timeout_s: 30
            """;
    static final Catalog CATALOG = parse("""
            tables:
              - {name: hive.sales.orders, sites: [fra], gb: 30}
              - {name: hive.sales.pay, sites: [fra], gb: 10, allowed_sites: [fra]}
              - {name: hive.us.*, sites: [iad], gb: 5, allowed_sites: [iad]}
              - {name: hive.scratch.*, sites: [fra], gb: 1}
              - {name: pg.*, sites: [iad], gb: 1, allowed_sites: [iad]}
              - {name: ice.*, sites: [fra], gb: 1}
              - {name: ice.mixed.*, sites: [iad], gb: 1, allowed_sites: [iad]}
              - {name: ice.mixed.open, sites: [fra], gb: 1}
              - {name: ice.us.*, sites: [iad], gb: 1, allowed_sites: [iad]}
              - {name: hive.web.*, sites: [iad], gb: 1000}
            """, Catalog.class);

    static final Map<String, String> WRONG_PASSWORD = Map.of("Authorization", "Basic wrong");

    private static final AtomicInteger STATEMENTS = new AtomicInteger();

    static final class FakeCoordinator implements Coordinator {
        final Map<String, Listed> queries = new LinkedHashMap<>();
        final Set<String> hiddenUsers = new HashSet<>();
        final Set<String> inUnknownState = new HashSet<>();

        /** Views of tables that its rules deny. */
        final Set<String> deniedViews = new HashSet<>();

        /** Users whose row filters read such a table. */
        final Set<String> filteredUsers = new HashSet<>();

        /** Its tables cannot be analyzed without an analyst's extra credential. */
        boolean needsExtraCredential;

        /** It takes any other credentials, and none. */
        final Set<String> badCredentials = new HashSet<>(Set.of(WRONG_PASSWORD.get("Authorization")));

        /** Each check of credentials waits for one. */
        Supplier<CompletableFuture<Boolean>> directory = () -> CompletableFuture.completedFuture(true);

        int probesAsAnalysts;
        Node node;

        /** What it says when it is asked for its rules. */
        CompletableFuture<String> rules;

        CompletableFuture<Boolean> worker = CompletableFuture.completedFuture(true);
        String maxRunTime = "1.00s";
        String sessionsMaxRunTime;
        boolean historyIsTooLong;
        final List<String> killed = new ArrayList<>();

        /** Answers wait for it. */
        CompletableFuture<Boolean> answer = CompletableFuture.completedFuture(true);

        FakeCoordinator(String site) {
            node = new Node("test", "id of " + site, "address of " + site);
            enforce(site, CATALOG);
        }

        /** It now refuses a post that has no credentials. */
        void requireSignIn() {
            badCredentials.add(null);
        }

        void enforce(String site, Catalog catalog) {
            String digest = Residency.of(
                            catalog, parse(CONFIG, RouterConfig.class).residency())
                    .digest();
            rules = CompletableFuture.completedFuture(
                    "Access Denied: " + Handshake.DENIAL + Handshake.answer(site, digest));
        }

        void run(String queryId, String token) {
            list(queryId, "ann", token, "RUNNING", 0, "");
        }

        void list(String queryId, String user, String token, String state, int ageS, String sql) {
            queries.put(
                    queryId,
                    new Listed(queryId, user, token, state, Duration.ofSeconds(ageS), sql, sessionsMaxRunTime));
        }

        void end(String queryId) {
            list(queryId, "ann", queries.get(queryId).traceToken(), "FINISHED", 0, "");
        }

        @Override
        public CompletableFuture<List<Listed>> queries(boolean endedToo) {
            if (endedToo && historyIsTooLong) {
                return CompletableFuture.failedFuture(new TimeoutException());
            }
            List<Listed> now = queries.values().stream()
                    .filter(query -> endedToo || !(query.ended() || inUnknownState.contains(query.queryId())))
                    .filter(query -> !hiddenUsers.contains(query.user()))
                    .toList();
            return answer.thenApply(go -> now);
        }

        @Override
        public CompletableFuture<Boolean> hasEnded(String queryId) {
            return answer.thenApply(
                    go -> !queries.containsKey(queryId) || queries.get(queryId).ended());
        }

        @Override
        public void kill(String queryId, String why) {
            killed.add(queryId);
        }

        @Override
        public CompletableFuture<String> transactionStartedBy(String queryId) {
            return answer.thenApply(go -> "begun-by-" + queryId);
        }

        @Override
        public CompletableFuture<Boolean> shows(String user) {
            return answer.thenApply(go -> !hiddenUsers.contains(user));
        }

        @Override
        public CompletableFuture<String> rulesInForce() {
            return rules;
        }

        @Override
        public CompletableFuture<Boolean> deniesReading(String name) {
            return answer.thenApply(go -> deniedViews.contains(name));
        }

        @Override
        public CompletableFuture<Boolean> deniesRunning(Statement statement, Analyst analyst) {
            probesAsAnalysts++;
            if (needsExtraCredential && !analyst.headers().containsKey("X-Trino-Extra-Credential")) {
                return answer.thenApply(go -> false);
            }
            return answer.thenApply(go -> deniedViews.contains(statement.sql())
                    || filteredUsers.contains(analyst.headers().get(Router.USER)));
        }

        @Override
        public CompletableFuture<Boolean> takes(Analyst analyst) {
            return answer.thenCompose(go -> directory.get())
                    .thenApply(go -> !badCredentials.contains(analyst.headers().get("Authorization")));
        }

        @Override
        public CompletableFuture<Node> node() {
            return answer.thenApply(go -> node);
        }

        @Override
        public CompletableFuture<String> maxRunTime() {
            return worker.thenApply(go -> maxRunTime);
        }
    }

    final FakeLeases leases = new FakeLeases();
    final FakeCoordinator fra = new FakeCoordinator("fra");
    final FakeCoordinator iad = new FakeCoordinator("iad");
    final Set<String> switchedOff = new HashSet<>();
    CompletableFuture<Boolean> hungUp = new CompletableFuture<>();
    Catalog catalog = CATALOG;
    String identity = "ours";
    boolean gatewayPassesCredentials = true;
    String urlOfFra = "http://fra";
    Router router;
    private Map<String, SiteWatch> watches;
    private StrayLeases strays;
    private StartGate gate;
    private long nanos;

    Bench() {
        restart();
    }

    static <T> T parse(String yaml, Class<T> type) {
        return Documents.parse(yaml.getBytes(StandardCharsets.UTF_8), type);
    }

    /** What the gateway posts for a statement in the schema hive.sales. Empty SQL stands for some that is new. */
    static ObjectNode request(String type, String sql, String... tables) {
        ObjectNode request = MAPPER.createObjectNode().put("method", "POST").put("requestURI", "/v1/statement");
        request.putObject("trinoRequestUser").put("user", "ann");
        request.putObject("trinoQueryProperties")
                .put("body", sql.isEmpty() ? "SELECT " + STATEMENTS.incrementAndGet() : sql)
                .put("queryType", type)
                .put("defaultCatalog", "hive")
                .put("defaultSchema", "sales")
                .set("tables", MAPPER.valueToTree(tables));
        return request;
    }

    void restart() {
        restart("");
    }

    void restart(String moreConfig) {
        leases.renewed.clear();
        gate = new StartGate(List.of("fra", "iad"), () -> nanos);
        watches = Map.of("fra", watch("fra", fra), "iad", watch("iad", iad));
        LeaseIds ids = new LeaseIds(urlOfFra + " " + identity);
        strays = new StrayLeases(leases, ids, watches, () -> nanos);
        router = new Router(
                parse(CONFIG + moreConfig, RouterConfig.class),
                () -> catalog,
                leases,
                ids,
                new Sizes(null),
                gate,
                watches,
                site -> !switchedOff.contains(site),
                Duration.ofSeconds(10),
                () -> nanos);
        pass(1);
    }

    void pass(int seconds) {
        for (int i = 0; i < seconds; i++) {
            nanos += SiteWatch.PERIOD.toNanos();
            watches.values().forEach(SiteWatch::sweep);
            strays.look();
            router.hurry();
        }
    }

    Router.Route route(ObjectNode request) {
        CompletableFuture<Router.Route> route = post(request, Map.of());
        return requireNonNull(route.getNow(null), "The post waits.");
    }

    CompletableFuture<Router.Route> post(ObjectNode request, Map<String, String> headers) {
        return router.route(request, headers, gatewayPassesCredentials, hungUp);
    }

    /** Has a query admitted at fra, and returns its ID. */
    String admit() {
        return route(request("Query", "", "hive.sales.orders"))
                .externalHeaders()
                .get(Router.TRACE_TOKEN);
    }

    private SiteWatch watch(String site, Coordinator coordinator) {
        RouterConfig.Cluster cluster =
                parse(CONFIG.replace("http://fra", urlOfFra), RouterConfig.class).clusters().stream()
                        .filter(each -> each.site().equals(site))
                        .findAny()
                        .orElseThrow();
        return new SiteWatch(cluster, identity, coordinator, leases, gate, Duration.ofSeconds(30), () -> nanos);
    }
}
