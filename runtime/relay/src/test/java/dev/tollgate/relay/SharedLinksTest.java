package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tollgate.formats.Json;
import dev.tollgate.relay.link.ReceiveWindow;
import dev.tollgate.testing.KnownBug;
import dev.tollgate.transport.ExposedFolder;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each read that should be quick would take hours if it were not, so no test depends on how busy the machine is. */
@Timeout(60)
class SharedLinksTest {
    private static final int MEGABYTE = 1_000_000;
    private static final String SMALL = "/inputs/0/files/d/small";
    private static final String HUGE = "/inputs/0/files/d/huge";

    private List<ExposedFolder> folders;
    private ThreeRelays rig;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        Files.write(data.resolve("small"), new byte[MEGABYTE]);
        try (RandomAccessFile huge = new RandomAccessFile(data.resolve("huge").toFile(), "rw")) {
            huge.setLength(1L << 38);
        }
        folders = List.of(new ExposedFolder("d", "a", data.toString(), null, null));
        rig = new ThreeRelays(root, folders, 16);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void aTinyFloorGetsAnIdleRouteAndSoDoesNone() throws Exception {
        rig.admit("tiny", 1, 60, "abc");
        rig.admitOnSpare("none", 1, 1, "abc");
        assertThat(rig.get("c", "tiny" + SMALL).body()).hasSize(MEGABYTE);
        assertThat(rig.get("c", "none" + SMALL).body()).hasSize(MEGABYTE);
    }

    @Test
    void aQueryWithNoFloorStillHasItsAllowance() throws Exception {
        rig.admitOnSpare("q", 0.001, 1, "abc");
        rig.admitOnSpare("empty", 0, 1, "abc");
        assertThat(rig.get("c", "q" + SMALL).statusCode()).isEqualTo(200);
        assertThat(rig.get("c", "q" + SMALL).statusCode()).isEqualTo(402);
        assertThat(rig.get("c", "empty" + SMALL).statusCode()).isEqualTo(403);
    }

    /** The first link is the slow one, and its sender has no token with which to look its rate up. */
    @Test
    void allQueriesTogetherKeepUnderTheRateOfALink() {
        rig.setGbps(0.016, 10, 10);
        rig.admit("floor", 8000, 60, "abc");
        rig.admit("tiny", 1, 60, "abc");
        rig.admitOnSpare("none", 1, 1, "abc");
        long start = System.nanoTime();
        Stream.of("floor", "tiny", "none")
                .map(id -> rig.http.sendAsync(rig.request("c", id + SMALL).build(), BodyHandlers.ofByteArray()))
                .toList()
                .forEach(read -> assertThat(read.join().body()).hasSize(MEGABYTE));
        assertThat((System.nanoTime() - start) / 1e9).isGreaterThan(3 * MEGABYTE / 2e6 - 0.1);
    }

    @Test
    void spareKeepsToTheShareThatIsSet(@TempDir Path root) throws Exception {
        rig.close();
        rig = new ThreeRelays(root, folders, 16, UnaryOperator.identity(), 0.001);
        rig.admitOnSpare("q", 1, 1, "ac");
        long start = System.nanoTime();
        assertThat(rig.get("c", "q" + SMALL).body()).hasSize(MEGABYTE);
        assertThat((System.nanoTime() - start) / 1e9).isGreaterThan(MEGABYTE / 1.25e6 - 0.1);
    }

    /** The first link is the slow one, and a query that sends directly has reserved half of it. */
    @Test
    void spareLeavesAloneWhatAQueryThatReadsNothingHereHasReserved() throws Exception {
        rig.setGbps(0.016, 10, 10);
        rig.reservedKbps = 8000;
        rig.admitOnSpare("q", 1, 1, "abc");
        long start = System.nanoTime();
        assertThat(rig.get("c", "q" + SMALL).body()).hasSize(MEGABYTE);
        assertThat((System.nanoTime() - start) / 1e9).isGreaterThan(MEGABYTE / 1e6);
        assertThat(metricOfA("tollgate_relay_spare_up_to{link=\"a>b\"} ")).isLessThan(0.44);
    }

    @Test
    @KnownBug("NEW2040")
    void spareLeavesAloneAReservationOfWhichTheRelaysHaveNotYetHeard() throws Exception {
        rig.setKbps(16_000);
        rig.admitOnSpare("q", 1, 1, "ac");
        assertThat(rig.get("c", "q" + SMALL).body()).hasSize(MEGABYTE);
        rig.clusterIsDown = true;
        rig.reservedKbps = 16_000;
        assertThat(rig.http.sendAsync(rig.request("c", "q" + SMALL).build(), BodyHandlers.discarding()))
                .failsWithin(Duration.ofSeconds(30));
    }

    @Test
    void aFloorAndALowerRankBothGetPastAReadThatFillsTheLink() throws Exception {
        rig.setGbps(0.08, 0.08, 0.08);
        rig.admitOnSpare("filling", 1000, 1e-9, "abc");
        rig.admitOnSpare("lower", 1, 0, "abc");
        rig.admit("floor", 40_000, 60, "abc");
        try (InputStream filling = open("filling")) {
            filling.skipNBytes(MEGABYTE);
            CompletableFuture<Void> drained = CompletableFuture.runAsync(() -> drain(filling));
            assertThat(rig.get("c", "floor" + SMALL).body()).hasSize(MEGABYTE);
            assertThat(rig.get("c", "lower" + SMALL).body()).hasSize(MEGABYTE);
            assertThat(drained).isNotDone();
        }
    }

    @Test
    void aStalledReaderOfTheLowestRankHoldsNobodyUp() throws Exception {
        rig.admitOnSpare("stalled", 1000, 0, "abc");
        rig.admitOnSpare("next", 1, 1, "abc");
        try (Socket socket = rig.dial("c")) {
            assertThat(ThreeRelays.ask(socket, "stalled" + HUGE)).isEqualTo(200);
            assertThat(rig.get("c", "next" + SMALL).body()).hasSize(MEGABYTE);
        }
    }

    @Test
    void aNewRateReachesEverySenderInTheMiddleOfARead() throws Exception {
        rig.setKbps(0);
        rig.admitOnSpare("q", 1000, 1, "abc");
        try (InputStream read = open("q")) {
            Thread.sleep(500);
            assertThat(rig.get("c", "q/traffic").body()).asString().isEqualTo("{\"link_bytes\":{}}");
            rig.setGbps(10, 10, 10);
            assertThat(read.readNBytes(MEGABYTE)).hasSize(MEGABYTE);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void aSenderThatRestartsHasSpareAgainWithNoWordFromTheCluster(String site) throws Exception {
        rig.admitOnSpare("q", 1, 1, "abc");
        assertThat(rig.get("c", "q" + SMALL).body()).hasSize(MEGABYTE);
        rig.clusterIsDown = true;
        rig.restart(site);
        // A 502 may come of a connection to the relay that has gone.
        while (rig.get("c", "q" + SMALL).statusCode() == 502) {
            Thread.sleep(10);
        }
        assertThat(rig.get("c", "q" + SMALL).body()).hasSize(MEGABYTE);
    }

    @Test
    void aReaderThatHasPausedGoesOnInAnOutageWhileItsLeaseHasTime() throws Exception {
        rig.admit("q", ThreeRelays.FAST_KBPS, 600, "ac");
        assertThat(rig.get("c", "q" + SMALL).statusCode()).isEqualTo(200);
        rig.clusterIsDown = true;
        Thread.sleep(LeaseWatch.FOLLOW_IDLE_MS + 1000); // The pause is the trigger, and a longer one does no harm.
        assertThat(rig.get("c", "q" + SMALL).statusCode()).isEqualTo(200);
    }

    @Test
    void aLeaseThatEndsWhileItsReaderPausesIsNotServedInALaterOutage() throws Exception {
        rig.admit("q", ThreeRelays.FAST_KBPS, 600, "ac");
        rig.admit("busy", ThreeRelays.FAST_KBPS, 600, "ac");
        assertThat(rig.get("c", "q" + SMALL).statusCode()).isEqualTo(200);
        Thread.sleep(LeaseWatch.FOLLOW_IDLE_MS + 1000); // As above.

        rig.complete("q");
        // The other query's questions, one a second, are a clock that slows down with the relay.
        int asked = rig.timesAsked("busy");
        while (rig.timesAsked("busy") < asked + 5) {
            rig.get("c", "busy" + SMALL, "Range", "bytes=0-0");
            Thread.sleep(100);
        }
        rig.clusterIsDown = true;

        assertThat(rig.get("c", "q" + SMALL).statusCode()).isEqualTo(503);
    }

    /** The floor is a half, and its rank is worse than that of a read which would take all of the link. */
    @Test
    void aPartialFloorIsServedThoughItGetsNoSpare() throws Exception {
        rig.setKbps(80_000);
        rig.admitOnSpare("filling", 1000, 0, "abc");
        rig.admitWithFloor("half", 1, 0.5, 8000, 1, "abc");
        try (InputStream filling = open("filling")) {
            CompletableFuture<Void> drained = CompletableFuture.runAsync(() -> drain(filling));
            assertThat(rig.get("c", "half" + SMALL).body()).hasSize(MEGABYTE);
            assertThat(drained).isNotDone();
            assertThat(sentBytes("a>b", "floor")).isPositive();
        }
    }

    /** More would wait in the sender's socket, and cross at once when the reader resumes. */
    @Test
    void aStalledReadIsSentNoMoreSpareThanTheNextRelayHolds() throws Exception {
        rig.setKbps(80_000);
        rig.admitOnSpare("stalled", 1000, 0, "ac");
        try (Socket socket = rig.dial("c")) {
            assertThat(ThreeRelays.ask(socket, "stalled" + HUGE)).isEqualTo(200);
            double sent = 0;
            for (double before = -1; sent < MEGABYTE || sent > before; sent = sentBytes("a>c", "spare")) {
                before = sent;
                Thread.sleep(300);
            }
            long passedOn = Json.parseReply(rig.get("c", "stalled/traffic").body(), JsonNode.class)
                    .at("/link_bytes/a>c")
                    .asLong();
            assertThat(sent - passedOn).isLessThanOrEqualTo(ReceiveWindow.ROOM_BYTES);
        }
    }

    @Test
    void theMetricsTellFloorsFromSpareAndNeedAToken() throws Exception {
        rig.admit("tiny", 1, 60, "abc");
        assertThat(rig.get("c", "tiny" + SMALL).body()).hasSize(MEGABYTE);
        assertThat(sentBytes("a>b", "floor")).isBetween(1.0, 100_000.0);
        assertThat(sentBytes("a>b", "floor") + sentBytes("a>b", "spare")).isEqualTo(MEGABYTE);
        assertThat(metricsOfA(ThreeRelays.TOKEN).body()).contains("link_bytes_per_second{link=\"a>b\"} 1.25E9");
        assertThat(metricsOfA("Bearer other").statusCode()).isEqualTo(401);
    }

    private HttpResponse<String> metricsOfA(String token) throws Exception {
        URI metrics = URI.create("https://" + rig.at("a").http() + "/metrics");
        return rig.http.send(
                HttpRequest.newBuilder(metrics).header("Authorization", token).build(), BodyHandlers.ofString());
    }

    private double sentBytes(String link, String kind) throws Exception {
        return metricOfA("tollgate_relay_sent_bytes_total{kind=\"" + kind + "\",link=\"" + link + "\"} ");
    }

    private double metricOfA(String name) throws Exception {
        return metricsOfA(ThreeRelays.TOKEN)
                .body()
                .lines()
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
                .findAny()
                .orElseThrow();
    }

    private InputStream open(String id) throws Exception {
        return rig.http
                .send(rig.request("c", id + HUGE).build(), BodyHandlers.ofInputStream())
                .body();
    }

    private static void drain(InputStream read) {
        try {
            read.transferTo(OutputStream.nullOutputStream());
        } catch (IOException closed) {
            // The test is over.
        }
    }
}
