package dev.tollgate.trino;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Catalog;
import dev.tollgate.sizing.Sizes;
import dev.tollgate.trino.Coordinator.Listed;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A router with fakes on both sides, and a clock that the test moves. */
final class Bench {
    static final ObjectMapper MAPPER = new ObjectMapper();
    static final String CONFIG = """
            listen: 127.0.0.1:7450
            security: {authority: a, certificate: c, key: k}
            catalog: catalog.yaml
            clusters: [{site: fra, url: "http://fra"}, {site: iad, url: "http://iad"}]
            """;
    private static final Catalog CATALOG = parse("""
            tables:
              - {name: hive.sales.orders, sites: [fra], gb: 30}
              - {name: hive.sales.pay, sites: [fra], gb: 10, allowed_sites: [fra]}
              - {name: hive.us.*, sites: [iad], gb: 5, allowed_sites: [iad]}
              - {name: hive.web.*, sites: [iad], gb: 1000}
            """, Catalog.class);

    static final class FakeCoordinator implements Coordinator {
        final Map<String, Listed> queries = new HashMap<>(Map.of("old", new Listed("old", "bob", "", true)));
        final Set<String> hiddenUsers = new HashSet<>();
        final Set<String> inUnknownState = new HashSet<>();
        final List<String> killed = new ArrayList<>();

        /** Answers wait for it. */
        CompletableFuture<Boolean> answer = CompletableFuture.completedFuture(true);

        void run(String queryId, String token) {
            queries.put(queryId, new Listed(queryId, "ann", token, false));
        }

        void end(String queryId) {
            queries.put(queryId, new Listed(queryId, "ann", queries.get(queryId).traceToken(), true));
        }

        @Override
        public CompletableFuture<List<Listed>> queries(boolean endedToo) {
            List<Listed> now = queries.values().stream()
                    .filter(query -> endedToo || !(query.ended() || inUnknownState.contains(query.queryId())))
                    .filter(query -> !hiddenUsers.contains(query.user()))
                    .toList();
            return answer.thenApply(go -> now);
        }

        @Override
        public void kill(String queryId, String why) {
            killed.add(queryId);
        }
    }

    final FakeLeases leases = new FakeLeases();
    final FakeCoordinator fra = new FakeCoordinator();
    final FakeCoordinator iad = new FakeCoordinator();
    Router router;
    private Map<String, SiteWatch> watches;
    private StartGate gate;
    private long nanos;

    Bench() {
        restart();
    }

    static <T> T parse(String yaml, Class<T> type) {
        return Documents.parse(yaml.getBytes(StandardCharsets.UTF_8), type);
    }

    /** What the gateway posts for a statement in the schema hive.sales. */
    static ObjectNode request(String type, String sql, String... tables) {
        ObjectNode request = MAPPER.createObjectNode().put("method", "POST").put("requestURI", "/v1/statement");
        request.putObject("trinoRequestUser").put("user", "ann");
        request.putObject("trinoQueryProperties")
                .put("body", sql)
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
        router = new Router(
                parse(CONFIG + moreConfig, RouterConfig.class), () -> CATALOG, leases, new Sizes(null), gate, watches);
        pass(1);
    }

    void pass(int seconds) {
        for (int i = 0; i < seconds; i++) {
            nanos += SiteWatch.PERIOD.toNanos();
            watches.values().forEach(SiteWatch::sweep);
            router.hurry();
        }
    }

    Router.Route route(ObjectNode request) {
        return post(request, Map.of()).join();
    }

    CompletableFuture<Router.Route> post(ObjectNode request, Map<String, String> headers) {
        return router.route(request, headers::get);
    }

    /** Has a query admitted at fra, and returns its ID. */
    String admit() {
        return route(request("Query", "", "hive.sales.orders"))
                .externalHeaders()
                .get(Router.TRACE_TOKEN);
    }

    private SiteWatch watch(String site, Coordinator coordinator) {
        RouterConfig.Cluster cluster = parse(CONFIG, RouterConfig.class).clusters().stream()
                .filter(each -> each.site().equals(site))
                .findAny()
                .orElseThrow();
        return new SiteWatch(cluster, coordinator, leases, gate, Duration.ofSeconds(30), () -> nanos);
    }
}
