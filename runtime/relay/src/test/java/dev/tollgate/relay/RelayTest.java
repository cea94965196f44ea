package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import dev.tollgate.transport.ExposedFolder;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class RelayTest {
    private static final byte[] DATA = new byte[3_000_000];
    private static final String FILE = "/inputs/0/files/open/day%3D1/a%20b.parquet";

    /** A read of 80 kbit/s gets more on spare than on its floor, and still takes two minutes. */
    private static final long SLOW_LINK_KBPS = 200;

    private static ThreeRelays rig;
    private static HttpClient http;
    private static List<ExposedFolder> folders;

    @BeforeAll
    static void start(@TempDir Path root) throws Exception {
        new Random(1).nextBytes(DATA);
        Path data = Files.createDirectories(root.resolve("data/day=1")).getParent();
        Files.write(data.resolve("day=1/a b.parquet"), DATA);
        Files.writeString(data.resolve("small"), "small");
        folders = List.of(
                new ExposedFolder("open", "a", data.toString(), null, null),
                new ExposedFolder("open", "c", data.toString(), null, null));
        rig = new ThreeRelays(root, folders, 64);
        http = rig.http;
        rig.admit("far", FAST_KBPS, 60, "abc");
        rig.admit("unreserved", 0, 60, "ac");
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @Test
    void aFileCrossesEachLinkOfItsRouteAndIsCountedThere() throws Exception {
        rig.admit("whole", FAST_KBPS, 60, "abc");
        assertThat(rig.get("c", "whole" + FILE).body()).isEqualTo(DATA);
        assertThat(linkBytes("c", "whole")).hasToString("{\"a>b\":3000000,\"b>c\":3000000}");

        assertThat(rig.get("a", "whole/outputs/0/c/files/open/small").body())
                .asString(UTF_8)
                .isEqualTo("small");
        rig.complete("whole");
        assertThat(linkBytes("a", "whole")).hasToString("{\"b>a\":5,\"c>b\":5}");
    }

    @ParameterizedTest
    @CsvSource({
        "bytes=5-9, 206, 5, 10",
        "bytes=2999990-, 206, 2999990, 3000000",
        "bytes=-8, 206, 2999992, 3000000",
        "bytes=2999999-99999999999999999999999, 206, 2999999, 3000000",
        "bytes=3000000-, 416, 0, 0",
        "bytes=9-5, 200, 0, 3000000",
        "'bytes=0-1,5-6', 200, 0, 3000000"
    })
    void aRangeIsAnsweredAsHttpSays(String range, int status, int from, int to) throws Exception {
        HttpResponse<byte[]> response =
                http.send(rig.request("c", "far" + FILE).header("Range", range).build(), BodyHandlers.ofByteArray());
        assertThat(response.statusCode()).isEqualTo(status);
        assertThat(response.body()).isEqualTo(Arrays.copyOfRange(DATA, from, to));
        assertThat(response.headers().firstValue("Content-Range").orElse(""))
                .isEqualTo(status == 200 ? "" : "bytes " + (status == 416 ? "*" : from + "-" + (to - 1)) + "/3000000");
    }

    @Test
    void headGivesTheSizeAndMovesNothing() throws Exception {
        rig.admit("head", FAST_KBPS, 60, "abc");
        HttpRequest head = rig.request("c", "head" + FILE)
                .method("HEAD", HttpRequest.BodyPublishers.noBody())
                .build();
        assertThat(http.send(head, BodyHandlers.discarding()).headers().firstValue("Content-Length"))
                .hasValue("3000000");
        assertThat(linkBytes("c", "head")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "c, far/inputs/1/files/open/small, 403, brings no such input 1 to c",
        "b, far/inputs/0/files/open/small, 403, brings no such input 0 to b",
        "c, unreserved/inputs/0/files/open/small, 403, has reserved nothing on a>c",
        "c, unknown/inputs/0/files/open/small, 404, The cluster says 404",
        "c, far%2Frenew/inputs/0/files/open/small, 400, ID is not valid"
    })
    void itServesOnlyWhatIsAdmitted(String site, String path, int status, String text) throws Exception {
        HttpResponse<byte[]> response = rig.get(site, path);
        assertThat(response.body()).asString(UTF_8).contains(text);
        assertThat(response.statusCode()).isEqualTo(status);
    }

    @Test
    void anotherTokenGainsNothingFromTheHoldersReads() throws Exception {
        assertThat(rig.get("c", "far/inputs/0/files/open/small").statusCode()).isEqualTo(200);
        for (String path : List.of("far/inputs/0/files/open/small", "far/traffic")) {
            HttpRequest other = rig.request("c", path)
                    .setHeader("Authorization", "Bearer other")
                    .build();
            assertThat(http.send(other, BodyHandlers.discarding()).statusCode()).isEqualTo(401);
        }
    }

    @Test
    void thePortBetweenRelaysNeedsACertificate() {
        HttpRequest direct = HttpRequest.newBuilder(
                        URI.create("https://" + rig.at("a").bulk() + "/open/small"))
                .build();
        assertThatIOException().isThrownBy(() -> http.send(direct, BodyHandlers.discarding()));
    }

    /** The rate is the query's floor where spare is off, and otherwise the link's, of which it has reserved half. */
    @ParameterizedTest
    @CsvSource({"0, 32000, 10000000", "1, 16000, 32000"})
    void readsSideBySideShareOneRate(double spareUpTo, long floorKbps, long linkKbps, @TempDir Path root)
            throws Exception {
        try (ThreeRelays own = new ThreeRelays(root, folders, 64, UnaryOperator.identity(), spareUpTo)) {
            own.setKbps(linkKbps);
            own.admit("paced", floorKbps, 60, "abc");
            own.get(
                    "c",
                    "paced/inputs/0/files/open/small"); // Or the time to connect would hide a read that is too fast.
            long start = System.nanoTime();
            IntStream.range(0, 2)
                    .mapToObj(read -> own.http.sendAsync(
                            own.request("c", (read == 0 ? "paced" : "p%61ced") + FILE)
                                    .build(),
                            BodyHandlers.ofByteArray()))
                    .toList()
                    .forEach(read -> assertThat(read.join().body()).isEqualTo(DATA));
            assertThat((System.nanoTime() - start) / 1e9).isGreaterThan(2 * DATA.length / 4e6 - 0.1);
        }
    }

    @Test
    void readsAreDealtOutToTheRoutesByTheirShares() throws Exception {
        rig.admit("split", FAST_KBPS, 60, "abc", "ac");
        for (int read = 0; read < 4; read++) {
            rig.get("c", "split" + FILE);
        }
        assertThat(linkBytes("c", "split")).hasToString("{\"a>b\":6000000,\"a>c\":6000000,\"b>c\":6000000}");
    }

    @Test
    void anEndedLeaseBreaksItsReadsAndAllowsNoMore(@TempDir Path root) throws Exception {
        try (ThreeRelays own = new ThreeRelays(root, folders, 64)) {
            own.setKbps(SLOW_LINK_KBPS);
            own.admit("ended", 80, 60, "abc");
            InputStream body = open(own, "ended");
            own.complete("ended");
            assertThatIOException().isThrownBy(body::readAllBytes);
            HttpResponse<byte[]> again = own.get("c", "ended" + FILE);
            assertThat(again.statusCode()).isEqualTo(409);
            assertThat(again.body()).asString(UTF_8).contains("completed");
        }
    }

    @Test
    void aSilentClusterOrALostRelayBreaksTheRead(@TempDir Path root) throws Exception {
        try (ThreeRelays own = new ThreeRelays(root, folders, 64)) {
            own.setKbps(SLOW_LINK_KBPS);
            own.admit("short", 80, 2, "ac");
            own.admit("long", 80, 600, "abc");
            InputStream shortLease = open(own, "short");
            InputStream longLease = open(own, "long");
            CompletableFuture<Integer> longRead = CompletableFuture.supplyAsync(() -> readUntilBroken(longLease));

            own.clusterIsDown = true;
            assertThat(readUntilBroken(shortLease)).isLessThan(DATA.length);
            assertThat(longRead).isNotDone();
            own.relays.get("b").close();
            assertThat(longRead.join()).isLessThan(DATA.length);
        }
    }

    private static int readUntilBroken(InputStream body) {
        int bytes = 0;
        try {
            while (body.read() >= 0) {
                bytes++;
            }
        } catch (IOException broken) {
            return bytes;
        }
        throw new AssertionError("It ended as if it were whole.");
    }

    private static InputStream open(ThreeRelays relays, String id) throws Exception {
        InputStream body = relays.http
                .send(relays.request("c", id + FILE).build(), BodyHandlers.ofInputStream())
                .body();
        assertThat(body.readNBytes(10)).isEqualTo(Arrays.copyOf(DATA, 10));
        return body;
    }

    private static JsonNode linkBytes(String site, String id) throws Exception {
        return Json.parseReply(rig.get(site, id + "/traffic").body(), JsonNode.class)
                .get("link_bytes");
    }
}
