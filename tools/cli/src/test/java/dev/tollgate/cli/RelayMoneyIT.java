package dev.tollgate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.deploy.layout.Exposure;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.TenantLimit;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.transport.ExposedFolder;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * On a real cluster, a tenant reads no more through relays than it is billed for. The data is at a, and a MB costs $1 to b or
 * to c. Each query plans for an hour, and reads at once on spare bandwidth.
 */
@Timeout(300)
class RelayMoneyIT {
    private static final int MB = 1_000_000;
    private static final HttpClient HTTP = HttpClient.newHttpClient();

    @TempDir
    static Path folder;

    private static LocalCluster cluster;

    @BeforeAll
    static void start() throws Exception {
        Path exposed = Files.createDirectory(folder.resolve("data"));
        Files.write(exposed.resolve("file"), new byte[10 * MB]);
        Topology topology = new Topology(
                Stream.of("a", "b", "c")
                        .map(name -> new Site(name, "r", 10, 10))
                        .toList(),
                List.of(
                        new Link("a", "b", 10, 1000, 2),
                        new Link("a", "c", 10, 1000, 2),
                        new Link("b", "c", 10, 1000, 2)),
                List.of(
                        TenantLimit.named("small").maxMonthlyUsd(1.0).build(),
                        TenantLimit.named("again").maxMonthlyUsd(7.0).build()));
        cluster = LocalCluster.up(
                folder.resolve("cluster"),
                Options.of(topology)
                        .withScale(1)
                        .withExposure(new Exposure(
                                List.of(new ExposedFolder("t", "a", exposed.toString(), null, null)), null)));
    }

    @AfterAll
    static void stop() throws Exception {
        try {
            Launch.onCluster(folder, "audit").expect(0);
        } finally {
            cluster.close();
        }
    }

    @Test
    void theSlackOfManySmallQueriesFitsTheirBudget() throws Exception {
        double bytes = 0;
        for (int count = 0; count < 16; count++) {
            String id = "small:q" + count;
            if (submit(id, null, input("b", 1000))) {
                bytes += read("b", id, 0, 250_000) == 206 ? 250_000 : 0;
            }
        }

        assertThat(bytes).isEqualTo(750_000);
        assertThat(billedUsd("small")).isCloseTo(1, within(1e-3));
    }

    @Test
    void aRestartOfTheRoutesRelaysGivesNoNewAllowanceAndAReplacementReadsOn() throws Exception {
        assertThat(submit("restart:q", null, input("b", 4 * MB))).isTrue();
        assertThat(read("b", "restart:q", 0, 4 * MB)).isEqualTo(206);
        cluster.kill("a-relay-1", "b-relay-1");
        cluster.restart("a-relay-1", "b-relay-1");

        assertThat(read("b", "restart:q", 0, 4 * MB)).isEqualTo(402);
        assertThat(submit("restart:next", "restart:q", input("b", 4 * MB))).isTrue();
        assertThat(read("b", "restart:next", 0, 4 * MB)).isEqualTo(206);
        assertThat(billedUsd("restart")).isCloseTo(2 * 5.262144, within(1e-3));
    }

    @Test
    void aQueryThatIsMovedFromALostRelayPaysAgain() throws Exception {
        assertThat(submit("lost:q", null, input("b", 4 * MB))).isTrue();
        assertThat(read("b", "lost:q", 0, 4 * MB)).isEqualTo(206);
        cluster.kill("b-relay-1");
        try {
            assertThat(submit("lost:moved", "lost:q", input("c", 4 * MB))).isTrue();
            assertThat(read("c", "lost:moved", 0, 4 * MB)).isEqualTo(206);
        } finally {
            cluster.restart("b-relay-1");
        }

        assertThat(billedUsd("lost")).isCloseTo(2 * 5.262144, within(1e-3));
    }

    @Test
    void aReplacementAtSeveralSitesPaysForEach() throws Exception {
        assertThat(submit("split:q", null, input("b", 10 * MB))).isTrue();
        assertThat(read("b", "split:q", 0, 8 * MB)).isEqualTo(206);
        assertThat(submit("split:next", "split:q", input("b", 5 * MB) + "," + input("c", 5 * MB)))
                .isTrue();
        assertThat(read("b", "split:next", 0, 4 * MB)).isEqualTo(206);
        assertThat(read("c", "split:next", 1, 4 * MB)).isEqualTo(206);

        assertThat(billedUsd("split")).isCloseTo(25 + 3 * 0.262144, within(1e-3));
    }

    @Test
    void bytesThatAreSentAgainAreBilledAsFarAsTheBudgetGoes() throws Exception {
        assertThat(submit("again:q", null, input("b", 4 * MB))).isTrue();
        assertThat(read("b", "again:q", 0, 4 * MB)).isEqualTo(206);

        assertThat(read("b", "again:q", 0, 1, 4 * MB)).isEqualTo(402);
        assertThat(read("b", "again:q", 0, 2 * MB, 4 * MB)).isEqualTo(206);
        assertThat(billedUsd("again")).isCloseTo(6, within(1e-3));
    }

    /** A GB in 0.6 s is too much for one link, so a part of it goes by way of c. */
    @Test
    void theMarginOnSplitRoutesIsAQuarterOfTheBill() throws Exception {
        String query = """
                {"tenant": "routes", "duration_s": 0.6, "lease_s": 300, "value": 1e6, "max_wait_s": 20, "compute_sites": ["b"],
                 "inputs": [{"sites": ["a"], "gb": 1, "cores": 1, "splittable": true}]}""";
        HttpResponse<byte[]> response = send(HttpRequest.newBuilder(url("a-agent-1", "queries/routes:q"))
                .PUT(HttpRequest.BodyPublishers.ofString(query))
                .header("Content-Type", "application/json"));
        JsonNode placement = Json.parseReply(response.body(), JsonNode.class).path("placement");
        assertThat(placement.path("parts"))
                .as(new String(response.body(), UTF_8))
                .hasSize(2);

        assertThat(read("b", "routes:q", 0, MB)).isEqualTo(206);
        assertThat(billedUsd("routes")).isCloseTo(1.25 * placement.get("usd").asDouble() + 3 * 0.262144, within(1e-3));
        send(HttpRequest.newBuilder(url("a-agent-1", "queries/routes:q/complete"))
                .POST(HttpRequest.BodyPublishers.noBody()));
    }

    private static String input(String site, int bytes) {
        return """
                {"sites": ["a"], "gb": %s, "cores": 1, "allowed_sites": ["a", "%s"]}""".formatted(bytes / 1e9, site);
    }

    /** Whether it is admitted. */
    private static boolean submit(String id, String replaces, String inputs) throws Exception {
        String query = """
                {"id": "%s", "tenant": "%s", %s "duration_s": 3600, "lease_s": 300, "value": 100, "compute_sites": ["b", "c"], "inputs": [%s]}""".formatted(
                        id,
                        id.substring(0, id.indexOf(':')),
                        replaces == null ? "" : "\"replaces\": \"" + replaces + "\",",
                        inputs);
        HttpResponse<byte[]> response = send(HttpRequest.newBuilder(url("a-agent-1", "queries/" + id))
                .PUT(HttpRequest.BodyPublishers.ofString(query))
                .header("Content-Type", "application/json"));
        JsonNode record = Json.parseReply(response.body(), JsonNode.class);
        assertThat(response.statusCode()).as(record.toString()).isEqualTo(200);
        return record.get("decision").asText().equals("admit");
    }

    private static int read(String site, String id, int input, int bytes) throws Exception {
        return read(site, id, input, 0, bytes);
    }

    private static int read(String site, String id, int input, int from, int to) throws Exception {
        return send(HttpRequest.newBuilder(
                                url(site + "-relay-1", "queries/" + id + "/inputs/" + input + "/files/t/file"))
                        .header("Range", "bytes=" + from + "-" + (to - 1)))
                .statusCode();
    }

    private static double billedUsd(String tenant) throws Exception {
        byte[] usage = send(HttpRequest.newBuilder(url("a-agent-1", "usage"))).body();
        return Json.parseReply(usage, JsonNode.class)
                .get("rows")
                .valueStream()
                .filter(row -> row.path("tenant").asText().equals(tenant))
                .mapToDouble(row -> row.get("usd").asDouble())
                .sum();
    }

    /** As any client does, it repeats a request that a relay's dead connection or a busy node has failed. */
    private static HttpResponse<byte[]> send(HttpRequest.Builder request) throws Exception {
        while (true) {
            HttpResponse<byte[]> response = HTTP.send(request.build(), BodyHandlers.ofByteArray());
            if (!List.of(429, 502, 503).contains(response.statusCode())) {
                return response;
            }
        }
    }

    private static URI url(String node, String path) throws Exception {
        return URI.create(cluster.nodes().node(node).url() + "/v1/" + path);
    }
}
