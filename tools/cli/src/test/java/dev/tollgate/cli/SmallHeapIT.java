package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.testbed.cluster.Lifetime;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cell whose first leader has a large heap, and whose followers have small ones. */
@Timeout(400)
class SmallHeapIT {
    private static final int SMALL_HEAP_MB = 240;
    private static final Map<String, String> BULKY_LABELS =
            IntStream.range(0, Query.MAX_LABELS).boxed().collect(Collectors.toMap(n -> "l" + n, n -> "语".repeat(1000)));

    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    private Path folder;

    private LocalCluster cluster;
    private List<Node> replicas;
    private String agent;

    @BeforeEach
    void start() throws Exception {
        cluster = LocalCluster.prepare(
                folder.resolve("cluster"), Options.of(Launch.THREE_SITES).withWan(false), Lifetime.ATTACHED);
        replicas = cluster.nodes().serving().stream()
                .filter(node -> node.role().equals("replica"))
                .toList();
        for (Node replica : replicas) {
            int heapMb = replica.equals(replicas.get(0)) ? 4 * SMALL_HEAP_MB : SMALL_HEAP_MB;
            cluster.setEnvironment(replica.name(), Map.of("_JAVA_OPTIONS", "-Xms64m -Xmn48m -Xmx" + heapMb + "m"));
        }
        cluster.start(line -> {});
        agent = cluster.nodes().node("b-agent-1").url();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void aCellThatIsFullOfLeasesRefusesNewQueriesAndServesTheRest() throws Exception {
        assertThat(Poll.until(
                        Duration.ofMinutes(1),
                        () -> metric(replicas.get(0), "lease_memory_limit_bytes") <= SMALL_HEAP_MB << 20))
                .as("the leader learns of the smaller heaps")
                .isTrue();
        List<Query> bulky = fill(20, number -> query("bulky" + number, "hog").withLabels(BULKY_LABELS));
        assertThat(bulky).hasSizeBetween(200, 1000);
        assertThat(call("GET", "/v1/events?limit=10000", "").get("events").size())
                .isBetween(1, 100);
        assertThat(act("complete", bulky)).containsOnly(200);

        List<Query> held = fill(2000, number -> query("small" + number, "hog"));
        assertThat(held).hasSizeBetween(20_000, 100_000);
        assertThat(submit(List.of(
                        held.get(0),
                        query("polite", "polite"),
                        query("resized", "hog").withReplaces(held.get(1).id()))))
                .containsOnly(200);

        cluster.kill(replicas.get(0).name());
        assertThat(act("renew", held.subList(2, held.size()))).containsOnly(200);
        assertThat(fill(2000, number -> query("later" + number, "hog"))).hasSizeLessThan(100);
        assertThat(act("complete", held.subList(0, 2000))).containsOnly(200);
        assertThat(submit(List.of(query("last", "hog")))).containsOnly(200);
        assertRunning(replicas.subList(1, 3));
    }

    @Test
    void theUsageOfMoreTenantsThanTheHeapCouldHoldComesWhole() throws Exception {
        int tenants = 120_000;
        String suffix = "-".repeat(200);
        for (int first = 0; first < tenants; first += 2000) {
            List<Query> queries = IntStream.range(first, first + 2000)
                    .mapToObj(number -> query("q" + number, number + suffix).withLeaseS(1))
                    .toList();
            assertThat(Poll.until(Duration.ofMinutes(1), () -> !submit(queries).contains(429)))
                    .isTrue();
        }
        cluster.kill(replicas.get(0).name());
        Launch.onCluster(folder, "usage", "--by", "tenant,tenant-site", "--out", "usage.csv")
                .expect(0);
        assertThat(Files.readAllLines(folder.resolve("usage.csv")).stream()
                        .distinct()
                        .count())
                .isEqualTo(1 + 2 * tenants);
        assertThat(call("GET", "/v1/usage?timeout_s=60", "").path("field").asText())
                .isEqualTo("limit");
        assertRunning(replicas.subList(1, 3));
    }

    /** Submits batches until a few in a row are refused whole, and returns the queries that were admitted. */
    private List<Query> fill(int batchSize, IntFunction<Query> numbered) {
        List<Query> admitted = new ArrayList<>();
        for (int first = 0, refusals = 0; refusals < 3; first += batchSize) {
            List<Query> queries =
                    IntStream.range(first, first + batchSize).mapToObj(numbered).toList();
            List<Integer> statuses = submit(queries);
            assertThat(statuses).isSubsetOf(200, 429);
            IntStream.range(0, batchSize)
                    .filter(index -> statuses.get(index) == 200)
                    .mapToObj(queries::get)
                    .forEach(admitted::add);
            refusals = statuses.contains(200) ? 0 : refusals + 1;
        }
        return admitted;
    }

    private static Query query(String id, String tenant) {
        return Query.of(id + "@a", 600, List.of(Input.of(List.of("a"), 0, 0.001)))
                .withTenant(tenant)
                .withValue(1e9)
                .withMaxWaitS(20)
                .withLeaseS(3600);
    }

    private List<Integer> submit(List<Query> queries) {
        return batch(queries.stream()
                .map(query -> Map.of("op", "submit", "query", query))
                .toList());
    }

    private List<Integer> act(String op, List<Query> queries) {
        List<Integer> statuses = new ArrayList<>();
        for (int first = 0; first < queries.size(); first += 2000) {
            statuses.addAll(batch(queries.stream()
                    .skip(first)
                    .limit(2000)
                    .map(query -> Map.of("op", op, "id", query.id()))
                    .toList()));
        }
        return statuses;
    }

    private List<Integer> batch(List<?> ops) {
        return call("POST", "/v1/batch?timeout_s=60", Json.text(Map.of("ops", ops)))
                .required("results")
                .valueStream()
                .map(result -> result.get("status").asInt())
                .toList();
    }

    private JsonNode call(String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(agent + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return Json.parseReply(
                http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
                        .join()
                        .body(),
                JsonNode.class);
    }

    private double metric(Node node, String name) {
        HttpRequest request =
                HttpRequest.newBuilder(URI.create(node.url() + "/metrics")).build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofLines())
                .join()
                .body()
                .filter(line -> line.startsWith("tollgate_" + name + " "))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
    }

    private void assertRunning(List<Node> nodes) throws IOException {
        for (Node node : nodes) {
            assertThat(cluster.running(node.name())).as(node.name()).isTrue();
        }
    }
}
