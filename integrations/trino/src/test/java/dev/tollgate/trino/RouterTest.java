package dev.tollgate.trino;

import static dev.tollgate.trino.Bench.request;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.formats.Documents;
import dev.tollgate.model.Input;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.TenantLimit;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RouterTest {
    private final Bench bench = new Bench();

    @Test
    void tablesBecomeInputsThatShareTheCoresBySize() {
        Router.Route route =
                bench.route(request("Query", "", "hive.sales.orders", "Hive.Sales.Pay", "system.runtime.nodes"));

        Query query = bench.leases.asked.get(0);
        assertThat(query.singleSite()).isTrue();
        assertThat(query.tenant()).isEqualTo("ann");
        assertThat(query.inputs())
                .containsExactly(
                        new Input("hive.sales.orders", List.of("fra"), 30, 6, 0, true, null, null),
                        new Input("hive.sales.pay", List.of("fra"), 10, 2, 0, true, null, List.of("fra")));
        assertThat(route.errors()).isEmpty();
        assertThat(route.routingGroup()).endsWith("fra");
        assertThat(StandardCharsets.ISO_8859_1.newEncoder().canEncode(route.routingGroup()))
                .as("a header could name the group")
                .isFalse();
        assertThat(route.externalHeaders()).containsEntry(Router.TRACE_TOKEN, query.id());
    }

    @ParameterizedTest
    @CsvSource({
        "Query,64",
        "ExplainAnalyze,64",
        "CreateTableAsSelect,64",
        "SomethingNew,64",
        "Explain,0.1",
        "ShowColumns,0.1"
    })
    void aStatementIsChargedForItsTablesUnlessItIsKnownNotToReadThem(String type, double cores) {
        bench.route(request(type, "", "hive.web.clicks"));
        assertThat(bench.leases.asked.get(0).cores()).isEqualTo(cores);
    }

    @Test
    void aStatementGetsAHomeThatAnswers() {
        bench.leases.cellSuffix = ":3";
        bench.restart("site: fra");
        bench.route(request("Query", "SELECT 1"));
        assertThat(bench.leases.asked.get(0).id()).endsWith("@fra:3");
    }

    @Test
    void withNoSiteOfItsOwnTheRouterStillAsksForAHome() {
        bench.leases.cellSuffix = ":3";
        bench.route(request("Query", "", "hive.web.clicks"));
        assertThat(bench.leases.asked.get(0).id()).endsWith("@iad:3");
    }

    @Test
    void aClusterThatIsSwitchedOffInTheGatewayGetsNothing() {
        bench.switchedOff.add("fra");
        assertThat(bench.route(request("Query", "", "hive.sales.orders")).routingGroup())
                .endsWith("iad");
    }

    @Test
    void trinoIsHeldToTheTenantThatWasAdmitted() {
        bench.restart("user_mapping: [{pattern: '(.*)@example.com', case: lower}]");
        ObjectNode post = request("Query", "SELECT 1");
        post.withObject("/trinoRequestUser").put("user", "Ann@example.com");
        assertThat(bench.route(post).externalHeaders())
                .containsEntry("X-Trino-User", "ann")
                .containsEntry("X-Trino-Original-User", "ann");
        assertThat(bench.leases.asked.get(0).tenant()).isEqualTo("ann");
    }

    @Test
    void aLeaseIsNoLongerThanItsTenantMayHave() {
        bench.leases.rules = Map.of("*", TenantLimit.named("*").maxLeaseS(600.0).build());
        bench.route(request("Query", "SELECT 1"));
        assertThat(bench.leases.asked.get(0).leaseS()).isEqualTo(600);
        assertThat(LeaseIds.leaseOf(bench.leases.asked.get(0).id())).hasSeconds(600);
    }

    @Test
    void aRouterThatDoesNotWaitDoesNotAskForTheTenantsDefaultWait() {
        bench.route(request("Query", "SELECT 1"));
        assertThat(bench.leases.asked.get(0).maxWaitS()).isEqualTo(0.001);
    }

    @Test
    void aPostWithNoUserIsNotChargedAndCannotRun() {
        ObjectNode post = request("Query", "", "hive.sales.orders");
        post.withObject("/trinoRequestUser").putNull("user");
        assertThat(bench.route(post).externalHeaders()).containsOnlyKeys("X-Trino-Session");
        assertThat(bench.leases.asked).isEmpty();
    }

    @Test
    void theExampleEndsEveryQueryWithinItsLease() throws IOException {
        Path example = Path.of("../../examples/trino");
        RouterConfig config = Documents.read(example.resolve("router.yaml"), RouterConfig.class);
        Matcher limit = Pattern.compile("(?m)^query.max-run-time=(\\d+)h$")
                .matcher(Files.readString(example.resolve("coordinator/config.properties")));
        assertThat(limit.find()).isTrue();
        for (RouterConfig each : List.of(config, Bench.parse(Bench.CONFIG, RouterConfig.class))) {
            assertThat(each.leaseS()).isGreaterThan(Integer.parseInt(limit.group(1)) * 3600 + 2 * each.startTimeoutS());
        }
    }

    @Test
    void aStatementWithNoTablesIsAdmittedToo() {
        assertThat(bench.route(request("Query", "SELECT 1")).errors()).isEmpty();
        assertThat(bench.leases.asked.get(0).inputs()).containsExactly(Input.of(List.of("fra", "iad"), 0, 0.1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ShowStats", "ShowColumns", "DropTable", "Explain", "ShowCreate"})
    void aStatementAboutATableKeepsToItsAllowedSites(String type) {
        assertThat(bench.route(request(type, "", "hive.us.people")).routingGroup())
                .endsWith("iad");
        assertThat(bench.leases.asked.get(0).computeSites()).containsExactly("iad");
        assertRefused(bench.route(request(type, "", "hive.us.people", "hive.sales.pay")), "allowed_sites");
    }

    @Test
    void aStatementAboutASchemaKeepsToItsAllowedSites() {
        ObjectNode show = request("ShowTables", "SHOW TABLES FROM us");
        show.withObject("/trinoQueryProperties").putArray("catalogSchemas").add("hive.us");
        assertThat(bench.route(show).routingGroup()).endsWith("iad");
    }

    @Test
    void allStatementsOfATransactionMayRunOnlyAtOneCluster() {
        Map<String, String> inside = Map.of("X-Trino-Transaction-Id", "4a1f");
        bench.route(request("StartTransaction", "START TRANSACTION"));
        bench.post(request("Insert", "", "hive.web.clicks"), inside).join();
        bench.post(request("Commit", "COMMIT"), inside).join();
        assertThat(bench.leases.asked)
                .hasSize(3)
                .allMatch(query -> query.computeSites().equals(List.of("fra")));

        bench.fra.answer = CompletableFuture.failedFuture(new IOException("refused"));
        bench.pass(1);
        assertRefused(bench.post(request("Commit", "COMMIT"), inside).join(), "Transactions run at fra");
        assertThat(bench.post(request("Query", "SELECT 1"), Map.of("X-Trino-Transaction-Id", "NONE"))
                        .join()
                        .routingGroup())
                .endsWith("iad");
    }

    @Test
    void aStatementAsksForWhatLikeOnesUsed() {
        String sql = "SELECT * FROM orders WHERE day IN (%s) AND name = '%s'";
        end(sql.formatted("1", "a"), "FAILED", 1, 1);
        assertThat(bench.leases.asked.get(0).cores()).isEqualTo(6);
        end(sql.formatted("1", "a"), "FINISHED", 400, 20);
        assertThat(bench.leases.asked.get(1).cores()).isEqualTo(6);

        bench.route(request("Query", sql.formatted("2, 3", "b").toLowerCase(Locale.ROOT), "hive.sales.orders"));
        Query like = bench.leases.asked.get(2);
        assertThat(like.cores()).isEqualTo(20);
        assertThat(like.durationS()).isEqualTo(20);
        assertThat(like.inputs().get(0).gb()).isEqualTo(3);

        bench.route(request("Query", "SELECT max(day) FROM orders", "hive.sales.orders"));
        assertThat(bench.leases.asked.get(3).cores()).isEqualTo(6);
    }

    @Test
    void aQuickStatementAsksNoMoreOfALinkThanANewOne() {
        end("TABLE orders", "FINISHED", 1, 0.1);
        bench.route(request("Query", "TABLE orders", "hive.sales.orders"));
        Query like = bench.leases.asked.get(1);
        assertThat(like.inputs().get(0).gb() / like.durationS()).isEqualTo(30.0 / 60);
    }

    /** Runs a statement that reads 3 of the table's 30 GB. */
    private void end(String sql, String state, double cpuS, double wallS) {
        String id = bench.route(request("Query", sql, "hive.sales.orders"))
                .externalHeaders()
                .get(Router.TRACE_TOKEN);
        ObjectNode event = Bench.MAPPER.createObjectNode().put("endTime", "2026-01-01T00:00:00Z");
        event.putObject("context").put("traceToken", id);
        event.putObject("metadata").put("queryState", state);
        event.putObject("statistics")
                .put("cpuTime", cpuS)
                .put("wallTime", wallS)
                .put("physicalInputBytes", 3e9);
        bench.router.event(event);
    }

    @Test
    void resultsAreNotSpooled() {
        assertThat(bench.route(request("Query", "SELECT 1")).externalHeaders())
                .containsEntry("X-Trino-Query-Data-Encoding", "none");
    }

    @Test
    void whatIsNotUnderstoodIsRefusedWithoutAsking() {
        ObjectNode unparsed = request("", "SELEC");
        unparsed.withObject("/trinoQueryProperties").put("errorMessage", "mismatched input");
        assertRefused(bench.route(unparsed), "mismatched input");
        assertRefused(bench.route(request("", "")), "too long");
        assertRefused(bench.route(request("Execute", "EXECUTE p")), "prepared statement");
        assertRefused(bench.route(request("Query", "", "hive.hr.pay")), "hive.hr.pay");
        assertRefused(bench.route(request("Update", "UPDATE nope SET a = 1")), "hive.sales.nope");
        assertRefused(bench.route(Bench.MAPPER.createObjectNode()), "analyzeRequest");
        assertRefused(
                bench.post(request("Query", "SELECT 1"), Map.of(Router.TRACE_TOKEN, "mine"))
                        .join(),
                Router.TRACE_TOKEN);
        assertThat(bench.leases.asked).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"/v1/statement/", "/ui/../v1/statement", "/ui/login/../../v1/statement"})
    void everyPostIsAStatement(String path) {
        bench.leases.full = true;
        assertRefused(bench.route(request("Query", "SELECT 1").put("requestURI", path)), "fra is full. (no_capacity");
    }

    @Test
    void pagesAndSignInsNeedNoAdmission() {
        assertThat(bench.route(request("", "").put("method", "GET")).routingGroup())
                .endsWith("fra");
        assertThat(bench.route(request("", "").put("requestURI", "/ui/login")).routingGroup())
                .endsWith("fra");
        assertThat(bench.leases.asked).isEmpty();
    }

    @Test
    void aClusterThatCannotBeWatchedGetsNothing() {
        bench.fra.answer = CompletableFuture.failedFuture(new IOException("refused"));
        bench.pass(1);
        assertThat(bench.route(request("Query", "", "hive.sales.orders")).routingGroup())
                .endsWith("iad");
        bench.iad.answer = bench.fra.answer;
        bench.pass(1);
        assertRefused(bench.route(request("Query", "SELECT 1")), "No Trino cluster answers");
    }

    @Test
    void aSubmitWithNoAnswerIsRefusedAndCancelled() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                TollgateClient client =
                        TollgateClient.connect(ClientOptions.of("http://127.0.0.1:" + silent.getLocalPort())
                                .withPatience(Duration.ofMillis(100)))) {
            bench.leases.fault = (RuntimeException)
                    client.get("q").handle((found, fault) -> fault).join();
        }
        assertRefused(bench.route(request("Query", "SELECT 1")), "cannot be reached");
        assertThat(bench.leases.states.values()).containsExactly(Lease.State.CANCELLED);
    }

    @ParameterizedTest
    @CsvSource({
        "'security: {authority: a, certificate: c, key: k}', '', security",
        "'site: iad', 'site: fra', clusters",
        "'\"http://iad\"', '\"http://iad\", password_file: p', unencrypted",
        "'catalog: catalog.yaml', 'user_mapping: [{pattern: x}]\ncatalog: c', group",
        "'catalog: catalog.yaml', 'lease_s: 5\ncatalog: c', lease_s"
    })
    void aFaultyConfigurationNamesItsFault(String good, String bad, String named) {
        assertThatThrownBy(() -> Bench.parse(Bench.CONFIG.replace(good, bad), RouterConfig.class))
                .hasMessageContaining(named);
    }

    private static void assertRefused(Router.Route route, String why) {
        assertThat(route.routingGroup()).isEmpty();
        assertThat(route.errors()).singleElement().asString().contains(why);
    }
}
