package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.client.BlockingClient;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.formats.Json;
import dev.tollgate.model.CapacityView.ResourceView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.cluster.Poll;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three sites of 100 cores. The site a has two workers, and the others one each. */
@Timeout(300)
class WorkersIT {
    @TempDir
    static Path folder;

    private static LocalCluster cluster;
    private static BlockingClient client;

    @BeforeAll
    static void up() throws Exception {
        cluster = LocalCluster.up(
                folder.resolve("cluster"), Options.of(Launch.THREE_SITES).withWorkers(4));
        client = TollgateClient.connect(
                        ClientOptions.of(cluster.nodes().node("b-agent-1").url()))
                .blocking();
    }

    @AfterAll
    static void down() throws Exception {
        client.close();
        cluster.close();
    }

    @Test
    void aLostWorkerLowersItsSitesCoresAndWhatRunsIsStillReleasedOnce() throws Exception {
        assertThat(client.submit(atA("running", 70).withMaxWaitS(60)).mayRun()).isTrue();

        cluster.kill("a-worker-2");
        assertThat(client.submit(atA("too-much", 10)).decision())
                .as("the very next query, which would have fitted")
                .isInstanceOf(Decision.Rejection.class);
        assertThat(siteA().healthy()).isEqualTo(50_000);
        assertThat(Launch.onCluster(folder, "status").expect(0))
                .contains("The site a has lost workers: 50 of 100 cores are healthy.");
        client.complete("running", null);
        client.complete("running", null);
        assertThat(siteA().reserved()).isZero();
        assertThat(client.events("all", 0))
                .filteredOn(event ->
                        event instanceof Event.Release release && release.id().equals("running"))
                .hasSize(1);
        assertThat(client.submit(atA("over-half", 51)).mayRun()).isFalse();
        assertThat(client.submit(atA("half", 50).withMaxWaitS(60)).mayRun()).isTrue();
        client.cancel("half");

        cluster.restart("a-worker-2");
        awaitHealthy(100_000);
        cluster.pause("a-worker-1");
        awaitHealthy(50_000);
        cluster.kill("a-agent-1");
        cluster.restart("a-agent-1");
        assertThat(client.submit(atA("new-agent", 51)).mayRun()).isFalse();
        cluster.resume("a-worker-1");
        awaitHealthy(100_000);
    }

    @Test
    void aLoadRunsOnTheWorkersAndItsLinksCarryWhatWasPlanned() throws Exception {
        JsonNode report = execute("clean", 1, 60);
        assertThat(report.get("admitted").asInt()).isEqualTo(6);
        assertThat(report.get("bytes_moved").asLong()).isCloseTo(6 * 110_000, within(60L));
        assertThat(report.has("on_time_percent")).isTrue();
        assertThat(report.at("/execution/failed")).isEmpty();
        assertThat(report.at("/execution/links"))
                .isNotEmpty()
                .allSatisfy(link -> assertThat(link.get("carried_bytes").asLong())
                        .isCloseTo(link.get("planned_bytes").asLong(), withinPercentage(2)));
    }

    @Test
    void withEverythingLetInAFullSiteMakesAllLate() throws Exception {
        assertThat(execute("chosen", 90, 0).get("rejected").asInt()).isPositive();
        assertThat(execute("all", 90, 0, "--let-all-in").get("late").asInt()).isEqualTo(6);
    }

    /** Six queries at once, which read at c, work at b, and send their results to a. */
    private static JsonNode execute(String name, double cores, double maxWaitS, String... options) throws Exception {
        Input input = new Input("", List.of("c"), 0.1, cores, 0.01, true, null, null);
        Files.write(
                folder.resolve(name + ".jsonl"),
                IntStream.range(0, 6)
                        .mapToObj(i -> Query.builder(name + i, 1, List.of(input))
                                .value(1e9)
                                .tenant("t")
                                .resultSite("a")
                                .computeSites(List.of("b"))
                                .build()
                                .withMaxWaitS(maxWaitS))
                        .map(query -> new String(Json.bytes(new TraceLine(0, 1, query)), StandardCharsets.UTF_8))
                        .toList());
        Stream<String> command = Stream.of(
                "load", "--dir=cluster", "--execute", "--trace=" + name + ".jsonl", "--report=" + name + ".json");
        Launch.tollgate(folder, Stream.concat(command, Stream.of(options)).toArray())
                .expect(0);
        return Json.STRICT.readTree(folder.resolve(name + ".json").toFile());
    }

    private static void awaitHealthy(long millicores) throws Exception {
        Poll.await(Duration.ofMinutes(1), () -> siteA().healthy() == millicores && siteA().reachable());
        assertThat(siteA().healthy()).isEqualTo(millicores);
    }

    private static ResourceView siteA() {
        return client.capacity().resources().stream()
                .filter(resource -> resource.name().equals("a"))
                .findFirst()
                .orElseThrow();
    }

    private static Query atA(String id, double cores) {
        Input input = new Input("", List.of("a"), 1, cores, 0, true, null, List.of("a"));
        return Query.builder(id, 60, List.of(input))
                .value(1e9)
                .tenant("t")
                .leaseS(600)
                .build();
    }
}
