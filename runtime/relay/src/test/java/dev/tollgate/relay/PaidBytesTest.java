package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.transport.ExposedFolder;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links carry only what has been paid for. The query q declares the 4 MB of the one file, and reads it at c. */
@Timeout(120)
class PaidBytesTest {
    private static final String FILE = "q/inputs/0/files/d/file";
    private static final long WITH_MARGIN = 5_262_144;

    private final Wire wire = new Wire();
    private ThreeRelays rig;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        Files.write(data.resolve("file"), new byte[4_000_000]);
        rig = new ThreeRelays(
                root, List.of(new ExposedFolder("d", "a", data.toString(), null, null)), 128, wire::leadTo);
    }

    @AfterEach
    void stop() {
        rig.close();
        wire.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ac", "abc", "ac abc"})
    void readersThatLeaveAndResumeMoveNoMoreThanWasClaimed(String routes) throws Exception {
        wire.heal();
        rig.margin = 0.1;
        admit(routes.split(" ", -1));
        for (int round = 0; round < 40; round++) {
            try (Socket reader = rig.dial("c")) {
                ThreeRelays.ask(reader, FILE);
            }
            read("bytes=" + (round % 2) + "-999999");
        }

        long resent = rig.resentBytes.getOrDefault("a>c", 0L) + rig.resentBytes.getOrDefault("a>b", 0L);
        assertThat(resent).isPositive();
        assertThat(sentByA()).isLessThanOrEqualTo(4_126_214 + resent);
    }

    @Test
    void aRetryThatCannotBePaidForMovesNothingAndOneThatCanGoesOn() throws Exception {
        admit("ac");
        rig.mostResentBytes = 1_000_000;
        assertThat(read("bytes=0-")).isEqualTo(206);

        assertThat(read("bytes=1-")).isEqualTo(402);
        assertThat(sentByA()).isEqualTo(4_000_000);
        assertThat(read("bytes=2000000-")).isEqualTo(206);
        assertThat(rig.resentBytes).containsOnlyKeys("a>c").containsValue(6_000_000 - WITH_MARGIN);
    }

    @Test
    void aRetryWithinTheMarginAndAReadPastTheAllowanceClaimNothing() throws Exception {
        admit("ac");

        assertThat(List.of(read("bytes=0-"), read("bytes=3000000-"), read("bytes=0-")))
                .containsExactly(206, 206, 402);
        assertThat(rig.timesAsked("q/allowance")).isEqualTo(1);
    }

    @Test
    void aClaimWhoseAnswerIsLostIsNotPaidTwice() throws Exception {
        admit("ac");
        assertThat(read("bytes=0-")).isEqualTo(206);
        rig.claimsAnswer = 503;
        assertThat(read("bytes=1000000-")).isEqualTo(503);
        rig.claimsAnswer = 200;

        assertThat(read("bytes=1000000-")).isEqualTo(206);
        assertThat(rig.resentBytes).containsValue(7_000_000 - WITH_MARGIN);
    }

    @Test
    void fortyRangesThatResumeAtOncePayForJustTheirBytes() throws Exception {
        admit("ac");
        assertThat(readForty(0)).containsOnly(206);

        assertThat(readForty(10_000)).containsOnly(206);
        assertThat(rig.resentBytes.get("a>c")).isEqualTo(7_600_000 - WITH_MARGIN);
    }

    @Test
    void aWholeFileOrManyRangesOnSplitRoutesNeedNoSecondClaim() throws Exception {
        wire.heal();
        admit("ac", "abc");
        assertThat(read("bytes=0-")).isEqualTo(206);
        rig.admit("r", 0.004, ThreeRelays.FAST_KBPS, 60, "ac", "abc");
        rig.bill("r", 1, null);

        assertThat(readForty("r" + FILE.substring(1), 0)).containsOnly(206);
        assertThat(rig.resentBytes).isEmpty();
    }

    /** The second link loses all that it carries, and then its sender restarts. */
    @Test
    void bytesThatAFaultHasLostAreClaimedBeforeTheyAreSentAgain() throws Exception {
        admit("abc");
        try (InputStream broken = rig.open("c", FILE, "Range", "bytes=0-")) {
            while (wire.sentBytes() < 4_000_000) {
                Thread.sleep(10);
            }
            rig.restart("b");
            assertThatIOException().isThrownBy(broken::readAllBytes);
        }
        wire.heal();

        try (InputStream rest = rig.open("c", FILE, "Range", "bytes=0-")) {
            assertThat(rest.readAllBytes()).hasSize(4_000_000);
        }
        assertThat(rig.resentBytes.get("a>b")).isEqualTo(8_000_000 - WITH_MARGIN);
    }

    private void admit(String... routes) {
        rig.admit("q", 0.004, ThreeRelays.FAST_KBPS, 600, routes);
        rig.bill("q", 1, null);
    }

    private int read(String range) throws Exception {
        return rig.get("c", FILE, "Range", range).statusCode();
    }

    private List<Integer> readForty(int kept) {
        return readForty(FILE, kept);
    }

    private List<Integer> readForty(String file, int kept) {
        return IntStream.range(0, 40)
                .mapToObj(nth -> rig.request("c", file)
                        .header("Range", "bytes=" + (100_000 * nth + kept) + "-" + (100_000 * nth + 99_999)))
                .map(request -> rig.http.sendAsync(request.build(), BodyHandlers.discarding()))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .map(HttpResponse::statusCode)
                .toList();
    }

    /** On all its links, by its own metrics. */
    private long sentByA() throws Exception {
        var request =
                rig.request("a", "").uri(URI.create("https://" + rig.at("a").http() + "/metrics"));
        return Pattern.compile("(?m)^\\w+_bytes_total\\{.*} (\\S+)$")
                .matcher(rig.http.send(request.build(), BodyHandlers.ofString()).body())
                .results()
                .mapToLong(line -> (long) Double.parseDouble(line.group(1)))
                .sum();
    }
}
