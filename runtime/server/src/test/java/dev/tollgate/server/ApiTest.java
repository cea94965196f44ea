package dev.tollgate.server;

import static dev.tollgate.server.Calls.op;
import static dev.tollgate.server.Calls.query;
import static dev.tollgate.server.Nodes.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.formats.Json;
import dev.tollgate.server.Calls.Reply;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The public interface, on two real cells of one replica each. */
@Timeout(60)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ApiTest {
    private static Nodes nodes;
    private static Calls fra;
    private static Calls iad;
    private static Calls eu;

    @BeforeAll
    @Timeout(90)
    static void start(@TempDir Path folder) throws Exception {
        nodes = new Nodes(folder).agent("fra", "fra").agent("iad", "iad");
        nodes.replica("eu", "fra", "eu").replica("us", "iad", "us");
        nodes.start(nodes.deciding(), "fra", "iad", "eu", "us");
        fra = new Calls(nodes.url("fra"));
        iad = new Calls(nodes.url("iad"));
        eu = new Calls(nodes.url("eu"));
        await(() -> fra.get("/health").status() == 200 && iad.get("/health").status() == 200);
    }

    @AfterAll
    static void stop() {
        nodes.close();
    }

    @Test
    void aQueryLivesItsLifeAtAnyNode() {
        String path = "/v1/queries/life+1@fra";
        assertThat(iad.get(path).status()).isEqualTo(404);
        Reply admitted = iad.put(path, query(""));
        assertThat(admitted.at("/decision")).isEqualTo("admit");
        assertThat(admitted.at("/id")).isEqualTo("life+1@fra");
        assertThat(eu.put("/v1/queries/life%2B1%40fra", query("life+1@fra"))
                        .json()
                        .get("placement"))
                .isEqualTo(admitted.json().get("placement"));
        Reply conflict = fra.put(path, query("").replace("60", "61"));
        assertThat(conflict.status()).isEqualTo(409);
        assertThat(conflict.at("/decision")).isEqualTo("admit");
        assertThat(fra.post(path + "/renew", "").at("/lease/state")).isEqualTo("held");
        assertThat(fra.post(path + "/complete", "{\"actual\": {\"gb\": 2}}").at("/may_run"))
                .isEqualTo("false");
        assertThat(fra.post(path + "/complete", "").status()).isEqualTo(200);
        assertThat(iad.post(path + "/cancel", "").at("/lease/state")).isEqualTo("completed");
        assertThat(iad.post(path + "/renew", "").status()).isEqualTo(409);
    }

    @Test
    void aGroupIsRenewedAtAnyNode() {
        String path = "/v1/groups/g+1@fra/renew";
        for (int member = 0; member < 3; member++) {
            assertThat(fra.put("/v1/queries/member" + member + "@fra", query(""))
                            .at("/decision"))
                    .isEqualTo("admit");
        }
        Reply first = iad.post(path, "{\"round\": 1, \"add\": [\"member0@fra\", \"member1@fra\", \"member2@fra\"]}");
        assertThat(first.json().get("remaining_s").asDouble()).isGreaterThan(29);
        assertThat(first.json().get("not_renewed")).isEmpty();
        fra.post("/v1/queries/member0@fra/cancel", "");
        assertThat(eu.post(path, "{\"round\": 2}").at("/not_renewed/0")).isEqualTo("member0@fra");
        assertThat(iad.post(path, "{\"round\": 4}").status()).isEqualTo(409);
        assertThat(fra.post(path, "{}").status()).isEqualTo(400);
        assertThat(fra.post(path, "{\"round\": 3, \"drop\": [null]}").status()).isEqualTo(400);
        assertThat(fra.post(path, "{\"round\": 3, \"add\": [\"a b\"]}").at("/field"))
                .isEqualTo("add");
        assertThat(fra.post("/v1/groups/g@nowhere/renew", "{\"round\": 1}").status())
                .isEqualTo(400);
        fra.post("/v1/queries/member1@fra/cancel", "");
        fra.post("/v1/queries/member2@fra/cancel", "");
    }

    @Test
    void aSitesAllowanceGoesToOneRunOfItsRelayAtAnyNode() {
        String path = "/v1/queries/claimed@fra";
        String claim = "{\"site\": \"iad\", \"run\": -9007199254740993, \"scale\": 1}";
        assertThat(iad.post(path + "/allowance", claim).status()).isEqualTo(409);
        assertThat(iad.put(path, query("").replace("60,", "60, \"compute_sites\": [\"iad\"], \"max_wait_s\": 20,"))
                        .at("/decision"))
                .isEqualTo("admit");

        Reply won = iad.post(path + "/allowance", claim);

        assertThat(won.json().get("usd").asDouble()).isEqualTo(0.002503);
        assertThat(eu.post(path + "/allowance", claim).json()).isEqualTo(won.json());
        assertThat(fra.post(path + "/allowance", claim.replace("993", "992")).status())
                .isEqualTo(402);
        assertThat(fra.post(path + "/allowance", claim.replace(": 1}", ": 0}")).at("/field"))
                .isEqualTo("scale");
        String route = fra.get(path)
                .json()
                .at("/placement/parts/0/route")
                .valueStream()
                .map(JsonNode::asText)
                .limit(2)
                .collect(Collectors.joining(">"));
        String resent = claim.replace("}", ", \"resent_bytes\": {\"" + route + "\": 1000000000}}");
        assertThat(eu.post(path + "/allowance", resent).json()).isEqualTo(won.json());
        assertThat(fra.get(path).json().at("/lease/claimed_usd").asDouble()).isGreaterThan(0.01);
        assertThat(fra.post(path + "/allowance", resent.replace(": 1000", ": -1000"))
                        .at("/field"))
                .isEqualTo("resent_bytes");
        assertThat(fra.post(path + "/allowance", "{}").status()).isEqualTo(400);
        fra.post(path + "/complete", "");
        assertThat(iad.post(path + "/allowance", claim).status()).isEqualTo(409);
    }

    @Test
    void aQueryThatWaitsIsPendingUntilItIsCancelled() {
        String large = query("")
                .replace("4}", "70}")
                .replace("60,", "60, \"compute_sites\": [\"fra\"], \"max_wait_s\": 99, \"value\": 1e9,");
        assertThat(fra.put("/v1/queries/first@fra", large).at("/decision")).isEqualTo("admit");
        assertThat(fra.put("/v1/queries/second@fra?timeout_s=0.2", large).status())
                .isEqualTo(202);
        assertThat(iad.get("/v1/queries/second@fra").at("/decision")).isEqualTo("pending");
        assertThat(iad.post("/v1/queries/second@fra/cancel", "").at("/reason")).isEqualTo("cancelled");
        fra.post("/v1/queries/first@fra/complete", "");
    }

    @Test
    void queriesAreListedAndCountedAcrossCells() {
        String own = query("").replace("60,", "60, \"tenant\": \"listed\", \"lease_s\": 600,");
        String large = own.replace("4}", "70}").replace("60,", "60, \"compute_sites\": [\"fra\"], \"value\": 1e9,");
        assertThat(fra.put("/v1/queries/l1@iad", large).at("/decision")).isEqualTo("admit");
        assertThat(fra.put("/v1/queries/l2@fra", own.replace("\"fra\"", "\"iad\""))
                        .at("/decision"))
                .isEqualTo("admit");
        assertThat(fra.put("/v1/queries/l3@fra", large).at("/reason")).isEqualTo("no_capacity");
        assertThat(fra.put("/v1/queries/l4@iad", large.replace("70}", "700}")).at("/reason"))
                .isEqualTo("never_fits");
        String patient = large.replace("60,", "60, \"max_wait_s\": 99,");
        assertThat(fra.put("/v1/queries/l5@fra?timeout_s=1", patient).status()).isEqualTo(202);

        assertThat(listed("state=running")).containsExactly("l1@iad", "l2@fra");
        assertThat(listed("site=iad")).containsExactly("l2@fra");
        assertThat(listed("state=refused")).containsExactly("l4@iad", "l3@fra");
        assertThat(listed("state=refused&reason=no_capacity&site=fra")).containsExactly("l3@fra");
        assertThat(listed("state=refused&to=" + Instant.now().minus(Duration.ofHours(1))))
                .isEmpty();
        assertThat(listed("state=waiting&reason=no_capacity")).containsExactly("l5@fra");
        assertThat(iad.get("/v1/queries/l4@iad/query").at("/inputs/0/cores")).isEqualTo("700.0");
        assertThat(iad.get("/v1/queries/l5@fra/query").at("/max_wait_s")).isEqualTo("99.0");
        assertThat(iad.get("/v1/queries/l6@fra/query").status()).isEqualTo(404);
        Reply day = iad.get("/v1/activity?tenant=listed");
        assertThat(day.at("/tenants/0/millicores")).isEqualTo("74000");
        assertThat(day.json().at("/tenants/0/refused").toString()).isEqualTo("{\"never_fits\":1,\"no_capacity\":1}");
        for (String fault : List.of("state=done", "site=frx", "reason=congested", "cursor=x", "from=noon", "limit=0")) {
            assertThat(iad.get("/v1/queries?" + fault).at("/field")).isEqualTo(fault.split("=", -1)[0]);
        }
        fra.batch(op("cancel", "l5@fra"), op("cancel", "l2@fra"));
        fra.batch(op("cancel", "l1@iad"));
    }

    /** One to a page, so that the cursor is tried too. */
    private static List<String> listed(String filter) {
        List<String> ids = new ArrayList<>();
        String cursor = "";
        do {
            Reply page = iad.get("/v1/queries?tenant=listed&limit=1&" + filter + cursor);
            assertThat(page.json().get("missing_cells")).as(page.text()).isEmpty();
            ids.addAll(page.json().findValuesAsText("id"));
            cursor = page.json().has("next") ? "&cursor=" + page.at("/next") : "";
        } while (!cursor.isEmpty());
        return ids;
    }

    @Test
    void aQueryAtTheLimitOfSizeIsStoredAndReadBack() {
        String large = IntStream.range(0, 256)
                .mapToObj(number -> """
                        {"name": "%d%s", "group": "%s", "sites": ["fra"], "gb": 0, "cores": 0.01}""".formatted(number, "语".repeat(1000), "é".repeat(500)))
                .collect(Collectors.joining(",", "{\"duration_s\": 1, \"inputs\": [", "]}"));
        assertThat(fra.put("/v1/queries/large@iad", large).at("/decision")).isEqualTo("admit");
        assertThat(fra.post("/v1/queries/large@iad/complete", "").status()).isEqualTo(200);
        assertThat(fra.put("/v1/queries/large@iad", large).at("/lease/state")).isEqualTo("completed");
        assertThat(fra.get("/v1/events?cell=us").text()).contains("255语语");
    }

    @Test
    void badInputNamesItsFieldAndIsNotRecorded() {
        String path = "/v1/queries/bad";
        assertThat(fra.put(path, query("other")).at("/field")).isEqualTo("id");
        assertThat(fra.put(path, query("").replace("cores", "cpus")).at("/field"))
                .isEqualTo("inputs[0].cpus");
        assertThat(fra.put(path, query("").replace("fra", "xyz")).at("/field")).isEqualTo("inputs[0].sites");
        assertThat(fra.put(path + "@xyz", query("")).at("/detail")).contains("unknown site 'xyz'");
        assertThat(fra.put(path + "?timeout_s=NaN", query("")).at("/field")).isEqualTo("timeout_s");
        assertThat(fra.post(path + "/complete", "{\"actual\": {\"gb\": -1}}").at("/field"))
                .isEqualTo("actual.gb");
        for (String ending : List.of("/complete", "/cancel")) {
            assertThat(fra.post(path + ending, "{\"holder\": \"job-\\ud83d\"}").at("/field"))
                    .isEqualTo("holder");
        }
        for (String body : List.of("", "null", "[]", "7", "{", query("") + "{}", "{\"id\": NaN}", "[".repeat(9999))) {
            Reply reply = fra.put(path, body);
            assertThat(reply.status()).as(body).isEqualTo(400);
            assertThat(reply.text()).doesNotContain("dev.tollgate", "Feature");
        }
        assertThat(fra.get("/v1/queries/a%20b").status()).isEqualTo(400);
        assertThat(fra.post(path, "").header("Allow")).isEqualTo("PUT, GET");
        assertThat(fra.get("/v1/events?cell=xx").at("/detail")).contains("eu, us");
        assertThat(fra.get(path).status()).isEqualTo(404);
    }

    @Test
    void inABatchEachOpStandsAloneAndAnIdKeepsItsOrder() {
        Reply reply = iad.batch(
                op("get", "b1"),
                op("submit", "b1"),
                "7",
                "{\"op\": \"get\", \"id\": \"x\", \"id\": \"y\"}",
                op("explode", "b1"),
                op("renew", "b1"),
                op("complete", "b1"),
                op("renew", "b1"),
                op("cancel", "b2@iad"),
                op("submit", "b2@iad"));
        assertThat(reply.statuses()).containsExactly(404, 200, 400, 400, 400, 200, 200, 409, 200, 200);
        assertThat(reply.at("/results/9/body/reason")).isEqualTo("cancelled");
        assertThat(iad.batch("{\"\\ud800x\": 1}", op("get", "b1")).statuses()).containsExactly(400, 200);
        assertThat(iad.batch().statuses()).isEmpty();
        assertThat(iad.post("/v1/batch", "{\"op\": []}").status()).isEqualTo(400);
    }

    @Test
    void theHistoryHoldsWhatWasAnsweredAndAQuoteLeavesNoTrace() {
        long before = fra.get("/v1/capacity").json().at("/cells/0/seq").asLong();
        assertThat(iad.post("/v1/quote", query("quoted@fra")).at("/decision")).isEqualTo("admit");
        assertThat(iad.post("/v1/quote", query("")).at("/decision")).isEqualTo("admit");
        iad.batch(op("submit", "told@fra"), op("complete", "told@fra"));
        String page = iad.get("/v1/events?cell=eu&after=" + before).text();
        assertThat(page).contains("\"admit\"", "\"release\"", "told@fra").doesNotContain("quoted");
        assertThat(iad.get("/v1/events?cell=eu&limit=1").json().get("events")).hasSize(1);
        assertThat(iad.get("/v1/events?cell=eu&after=999999").json().get("events"))
                .isEmpty();
    }

    @Test
    void everyNodeLearnsOfANewSite() throws Exception {
        String edited = Json.text(Nodes.TOPOLOGY)
                .replace(
                        "\"sites\":[",
                        "\"sites\":[{\"name\":\"ams\",\"region\":\"eu\",\"servers\":1,\"cores_per_server\":8},");
        assertThat(fra.put("/v1/topology?base_version=7", edited).status()).isEqualTo(409);
        assertThat(fra.put("/v1/topology?base_version=1", edited).at("/version"))
                .isEqualTo("2");
        assertThat(fra.put("/v1/topology?base_version=1", edited).at("/version"))
                .isEqualTo("2");
        assertThat(iad.post("/v1/queries/new@ams/cancel", "").at("/reason")).isEqualTo("cancelled");
        assertThat(eu.get("/v1/topology").at("/topology/sites/2/name")).isEqualTo("ams");
        assertThat(eu.get("/v1/capacity").json().findValuesAsText("name")).contains("ams");
        String yaml = "sites: [{name: fra, region: eu, servers: 1, cores_per_server: 1}]";
        assertThat(fra.put("/v1/topology?base_version=2", yaml).at("/detail")).contains("leaves out 'iad'");
    }

    @Test
    void anOutsizedYamlValueIsRefusedUnread() {
        Reply refused = fra.put("/v1/topology", "sites: " + "x".repeat(15 << 20));
        assertThat(refused.status()).isEqualTo(400);
        assertThat(refused.at("/detail")).contains("over 16384 characters");
        assertThat(fra.get("/health").status()).isEqualTo(200);
    }

    @Test
    void onlyALeaderExportsItsCellsMetrics() {
        fra.batch(op("submit", "counted"), op("cancel", "counted"));
        String agent = fra.get("/metrics").text();
        assertThat(agent)
                .contains("tollgate_decisions_total{decision=\"admit\"")
                .doesNotContain("tollgate_cell_");
        String leader = eu.get("/metrics").text();
        assertThat(leader).contains("tollgate_resource_capacity{cell=\"eu\",resource=\"fra\"} 100000");
        assertThat(leader).contains("tollgate_resource_configured{cell=\"eu\",resource=\"fra\"} 100000");
        assertThat(leader).containsPattern("(?m)^tollgate_disk_free_bytes [1-9]");
        assertThat((agent + leader).lines()).allMatch(line -> line.startsWith("#") || line.startsWith("tollgate_"));
    }

    @Test
    void thePageComesWithAStrictPolicyAndNoOtherFileIsServed() {
        assertThat(fra.get("/").header("Content-Security-Policy")).startsWith("default-src 'none'");
        assertThat(fra.get("/openapi.json").json()).isEqualTo(Contract.served());
        assertThat(fra.get("/web/..%2Fweb%2Findex.html").status()).isEqualTo(404);
    }

    @Test
    void theContractCatchesAFieldOrAStatusThatItLacks() {
        // Only a replica that is ready answers with 200 and a leader.
        Reply health = Stream.generate(() -> eu.get("/health"))
                .filter(reply -> reply.status() == 200 && reply.json().has("leader"))
                .findFirst()
                .orElseThrow();
        for (List<String> gap : List.of(
                List.of("/components/schemas/Health/properties", "leader"),
                List.of("/paths/~1health/get/responses", "200"))) {
            JsonNode document = Contract.served();
            ((ObjectNode) document.at(gap.get(0))).remove(gap.get(1));
            assertThatThrownBy(() -> new Contract(document).check("GET", "/health", health))
                    .isInstanceOf(AssertionError.class);
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void theFirstCellCanBeFencedAndTheRestGoOn() throws Exception {
        nodes.stop("eu");
        assertThat(fra.get("/health").status()).isEqualTo(503);
        assertThat(fra.post("/v1/cells/eu/fence", "").status()).isEqualTo(428);
        assertThat(fra.post("/v1/cells/eu/fence?seen=other", "").status()).isEqualTo(409);
        assertThat(fra.fence("eu").at("/fenced_cells/0")).isEqualTo("eu");
        await(() -> iad.get("/v1/queries/any@fra?timeout_s=0").status() == 410);
        assertThat(iad.get("/v1/topology").at("/latest")).isEqualTo("true");
        assertThat(iad.get("/v1/capacity").at("/cells/0/fenced")).isEqualTo("true");
        assertThat(fra.get("/health").status()).isEqualTo(200);
    }
}
