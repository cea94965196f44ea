package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.deploy.Target;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Input;
import dev.tollgate.model.Link;
import dev.tollgate.model.Query;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** With nothing configured, a tenant that floods a node or a cell gets no other tenant refused. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class NoisyNeighbourIT {
    private static final String SHED = "\"status\":429";
    private static final List<String> SITES = List.of("a", "b", "c", "d");
    private static final HttpClient HTTP =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static URI node;

    @BeforeAll
    @Timeout(300)
    static void start() throws Exception {
        Topology ring = new Topology(
                SITES.stream().map(name -> new Site(name, "r", 10, 10)).toList(),
                IntStream.range(0, 4)
                        .mapToObj(i -> new Link(SITES.get(i), SITES.get((i + 1) % 4), 1, 0.02, 1))
                        .toList());
        cluster = LocalCluster.up(folder.resolve("cluster"), Options.of(ring).withWan(false));
        node = Target.urls(Target.of(cluster.nodes())).get(0);
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    @Order(1)
    void aFloodOfWideQueriesAndQuotesShedsOnlyItsOwnTenant() throws Exception {
        Random random = new Random(1);
        List<CompletableFuture<HttpResponse<String>>> flood = new ArrayList<>();
        List<CompletableFuture<HttpResponse<String>>> light = new ArrayList<>();
        Queue<Long> waitsMs = new ConcurrentLinkedQueue<>();
        // However quick the planner is, the flood grows until it is more than the cell can plan.
        for (int step = 0, first = 0; step < 100 || (step < 500 && !wasShed(flood)); step++) {
            int size = 20 * (1 + step / 100);
            flood.add(batch(IntStream.range(first, first + size)
                    .mapToObj(i -> wide("wide" + i, random))
                    .toList()));
            first += size;
            flood.add(send("POST", "/v1/quote", wide("quote", random)));
            long sentAt = System.nanoTime();
            light.add(submit(small("light" + step, "light"))
                    .whenComplete((reply, fault) -> waitsMs.add((System.nanoTime() - sentAt) / 1_000_000)));
            Thread.sleep(40);
        }

        assertThat(light).allSatisfy(one -> assertThat(one.join().statusCode()).isEqualTo(200));
        List<Long> sorted = waitsMs.stream().sorted().toList();
        System.out.println(
                "The light tenant waited " + sorted.get(49) + " ms at p50, and " + sorted.get(94) + " ms at p95.");
        assertThat(flood.stream().map(one -> one.join().body()).toList())
                .as("the flood was more than the cell could plan")
                .anyMatch(body -> body.contains(SHED));
    }

    @Test
    @Order(2)
    void waitingQueriesCannotTakeAllOfANodesSlots() throws Exception {
        Input all = new Input("", List.of("d"), 0, 90, 0, false, null, List.of("d"));
        Query large = Query.of("full", 600, List.of(all)).withTenant("hog").withLeaseS(600);
        assertThat(submit(large.withValue(1e9).withMaxWaitS(60)).join().body()).contains("\"admit\"");
        Query patient = large.withMaxWaitS(600);
        int[] sent = {0};
        Poll.await(Duration.ofMinutes(2), () -> {
            CompletableFuture<?> unused = batch(IntStream.range(0, 2000)
                    .mapToObj(i -> patient.withId("wait" + sent[0]++))
                    .toList());
            return sent[0] > 50_000
                    && send("PUT", "/v1/queries/full?timeout_s=1", patient)
                            .join()
                            .body()
                            .contains("at this node");
        });

        assertThat(submit(small("prompt", "other")).join().statusCode()).isEqualTo(200);
        assertThat(submit(small("patient", "other").withMaxWaitS(60)).join().statusCode())
                .isEqualTo(200);
    }

    private static boolean wasShed(List<CompletableFuture<HttpResponse<String>>> flood) {
        return flood.stream().anyMatch(one -> one.isDone() && one.join().body().contains(SHED));
    }

    private static Query small(String id, String tenant) {
        return Query.of(id, 1, List.of(Input.of(List.of("a"), 0, 0.001)))
                .withTenant(tenant)
                .withValue(1e6);
    }

    /** 256 inputs in 64 joins, which nearly fill the estate. */
    private static Query wide(String id, Random random) {
        List<Input> inputs = IntStream.range(0, Query.MAX_INPUTS)
                .mapToObj(i -> new Input(
                        "",
                        List.of(SITES.get(random.nextInt(4))),
                        random.nextDouble() / 2,
                        2.5 * random.nextDouble(),
                        0,
                        false,
                        "j" + i / 4,
                        null))
                .toList();
        return Query.of(id, 60, inputs).withTenant("flood").withLeaseS(1);
    }

    private static CompletableFuture<HttpResponse<String>> submit(Query query) {
        return send("PUT", "/v1/queries/" + query.id() + "?timeout_s=60", query);
    }

    private static CompletableFuture<HttpResponse<String>> batch(List<Query> queries) {
        List<?> ops = queries.stream()
                .map(query -> Map.of("op", "submit", "query", query))
                .toList();
        return send("POST", "/v1/batch?timeout_s=120", Map.of("ops", ops));
    }

    private static CompletableFuture<HttpResponse<String>> send(String method, String path, Object body) {
        HttpRequest request = HttpRequest.newBuilder(node.resolve(path))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(Json.bytes(body)))
                .build();
        return HTTP.sendAsync(request, HttpResponse.BodyHandlers.ofString());
    }
}
