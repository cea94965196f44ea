package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.deploy.layout.Exposure;
import dev.tollgate.formats.Json;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.wan.LinkTraffic;
import dev.tollgate.transport.ExposedFolder;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A file at d is read at a, on a real cluster with the emulated WAN. With spare off, the reserved rate is a ceiling. */
@Timeout(300)
class RelayIT {
    private static final int BYTES = 2_000_000;

    private final HttpClient http = HttpClient.newHttpClient();

    @ParameterizedTest(name = "spare_up_to: {0}")
    @NullSource
    @ValueSource(doubles = 0)
    void theBytesKeepToTheRouteTheRateAndTheLeaseAndAreBilled(Double spareUpTo, @TempDir Path folder) throws Exception {
        byte[] data = new byte[BYTES];
        new Random(1).nextBytes(data);
        Path exposed = Files.createDirectory(folder.resolve("data"));
        Files.write(exposed.resolve("file"), data);
        Options options = Options.of(Launch.FOUR_SITES)
                .withScale(1)
                .withExposure(new Exposure(
                        List.of(
                                new ExposedFolder("t", "d", exposed.toString(), null, null),
                                new ExposedFolder(
                                        "later", "d", folder.resolve("not-yet").toString(), null, null)),
                        spareUpTo));
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), options)) {
            String agent = cluster.nodes().node("a-agent-1").url() + "/v1/queries/";
            String relay = cluster.nodes().node("a-relay-1").url() + "/v1/queries/";

            call("PUT", agent + "quick", query("quick", 2, 0.002));
            long start = System.nanoTime();
            assertThat(read(relay + "quick").readAllBytes()).isEqualTo(data);
            if (spareUpTo != null) {
                assertThat((System.nanoTime() - start) / 1e9).isGreaterThan(1.8);
            }
            JsonNode traffic = call("GET", relay + "quick/traffic", "");
            assertThat(traffic.get("link_bytes")).hasToString("{\"c>a\":2000000,\"d>c\":2000000}");
            Map<String, Long> carried = cluster.wan().traffic().stream()
                    .filter(link -> link.bulkBytes() > BYTES / 100)
                    .collect(Collectors.toMap(LinkTraffic::name, LinkTraffic::bulkBytes));
            assertThat(carried).containsOnlyKeys("c>a", "d>c");
            assertThat(carried.values()).allMatch(bytes -> bytes >= BYTES && bytes < 1.01 * BYTES);

            assertThat(get(relay + "quick").statusCode())
                    .as("a second copy was not paid for")
                    .isEqualTo(402);
            call("POST", agent + "quick/complete", "{\"actual\": " + traffic + "}");
            assertThat(Launch.onCluster(folder, "usage", "--by", "link", "--csv")
                            .expect(0))
                    .containsPattern("\"d>c\".*,0.002000,.*,0.002000\\s");

            // On spare, only a file that no buffers can hold is sure to be unfinished.
            try (RandomAccessFile file =
                    new RandomAccessFile(exposed.resolve("file").toFile(), "rw")) {
                file.setLength(100L * BYTES);
            }
            call("PUT", agent + "slow", query("slow", 600, 0.2));
            InputStream slow = read(relay + "slow");
            call("POST", agent + "slow/cancel", "");
            long cancelled = System.nanoTime();
            assertThatIOException().isThrownBy(() -> readAtAPace(slow));
            assertThat((System.nanoTime() - cancelled) / 1e9)
                    .as("within a poll or two")
                    .isLessThan(3);
        }
    }

    /** Reads stop about a second after their query ends, and spare could carry the whole file in that time. This takes four. */
    private static void readAtAPace(InputStream file) throws Exception {
        while (file.readNBytes(BYTES).length == BYTES) {
            Thread.sleep(40);
        }
    }

    private static String query(String id, int seconds, double gb) {
        return """
                {"id": "%s", "duration_s": %d, "lease_s": 200, "max_wait_s": 60, "compute_sites": ["a"],
                 "inputs": [{"sites": ["d"], "gb": %s, "cores": 1, "allowed_sites": ["a", "c", "d"]}]}""".formatted(id, seconds, gb);
    }

    private HttpResponse<InputStream> get(String query) throws Exception {
        return http.send(
                HttpRequest.newBuilder(URI.create(query + "/inputs/0/files/t/file"))
                        .build(),
                BodyHandlers.ofInputStream());
    }

    private InputStream read(String query) throws Exception {
        var response = get(query);
        assertThat(response.statusCode()).isEqualTo(200);
        return response.body();
    }

    private JsonNode call(String method, String url, String body) throws Exception {
        var response = http.send(
                HttpRequest.newBuilder(URI.create(url + (method.equals("PUT") ? "?timeout_s=60" : "")))
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .header("Content-Type", "application/json")
                        .build(),
                BodyHandlers.ofByteArray());
        JsonNode answer = Json.parseReply(response.body(), JsonNode.class);
        assertThat(response.statusCode()).as(answer.toString()).isEqualTo(200);
        return answer;
    }
}
