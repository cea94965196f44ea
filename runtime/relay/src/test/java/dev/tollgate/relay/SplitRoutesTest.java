package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.relay.link.ReceiveWindow;
import dev.tollgate.testing.KnownBug;
import dev.tollgate.transport.ExposedFolder;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The query q declares the 4 MB of the large file, and reads it at c. Each link has the same price, and the first route is the main one. */
@Timeout(120)
class SplitRoutesTest {
    private static final int BYTES = 4_000_000;
    private static final String FOLDER = "q/inputs/0/files/d/";

    private final Wire wire = new Wire();
    private Path data;

    /** Of two copies with equal shares, this is the main one. */
    private Path atB;

    private ThreeRelays rig;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        data = Files.createDirectory(root.resolve("data"));
        Files.write(data.resolve("large"), new byte[BYTES]);
        Files.write(data.resolve("small"), new byte[1000]);
        atB = Files.createDirectory(root.resolve("copy"));
        Files.write(atB.resolve("new"), new byte[1000]);
        rig = new ThreeRelays(
                root,
                List.of(
                        new ExposedFolder("d", "a", data.toString(), null, null),
                        new ExposedFolder("d", "b", atB.toString(), null, null)),
                64,
                wire::leadTo);
    }

    @AfterEach
    void stop() {
        rig.close();
        wire.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReadThatItsSourceRefusesCostsNothing(boolean statesPrices) throws Exception {
        wire.heal();
        rig.statesPrices = statesPrices;
        admit("ac", "abc");
        assertThat(rig.get("c", FOLDER + "small").statusCode()).isEqualTo(200);
        try (FileChannel unused = FileChannel.open(data.resolve("large"), StandardOpenOption.WRITE)) {
            assertThat(rig.get("c", FOLDER + "large").statusCode()).isEqualTo(503);
        }

        assertThat(rig.get("c", FOLDER + "large").body()).hasSize(BYTES);
        assertThat(rig.timesAsked("q/allowance")).isEqualTo(1);
    }

    /** The second link has a rate of 1 kB/s, and the hub takes only about a megabyte ahead of it. */
    @Test
    void whatABrokenReadDidNotSendPaysForAnotherRoute() throws Exception {
        wire.heal();
        Files.write(data.resolve("huge"), new byte[10 * BYTES]);
        rig.setGbps(10, 8e-6, 10);
        rig.admit("q", 0.04, 8, 600, "ac", "abc");
        rig.bill("q", 1, null);
        assertThat(rig.get("c", FOLDER + "small").statusCode()).isEqualTo(200);
        rig.open("c", FOLDER + "huge", "Range", "bytes=0-19999999").close();

        // The allowance has no room until the relay has noticed that the reader left.
        HttpResponse<byte[]> whole = rig.get("c", FOLDER + "huge");
        while (whole.statusCode() == 402) {
            Thread.sleep(10);
            whole = rig.get("c", FOLDER + "huge");
        }
        assertThat(whole.body()).hasSize(10 * BYTES);
        assertThat(rig.timesAsked("q/allowance")).isEqualTo(1);
    }

    /** All of it on the two links of the main route would cost a third more than was planned. */
    @Test
    void aFileThatIsTooDearForTheMainRouteTakesACheaperOne() throws Exception {
        wire.heal();
        rig.margin = 0;
        admit("abc", "ac");

        assertThat(rig.get("c", FOLDER + "large").body()).hasSize(BYTES);
        assertThat(rig.timesAsked("q/allowance")).isEqualTo(1);
        assertThat(rig.get("c", "q/traffic").body()).asString().isEqualTo("{\"link_bytes\":{\"a>c\":4000000}}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ac", "ac abc", "abc ac"})
    void aQueryWithNoMarginReadsAllThatItDeclared(String routes) throws Exception {
        wire.heal();
        rig.margin = 0;
        rig.mostResentBytes = 0;
        admit(routes.split(" ", -1));

        for (int from = 0; from < BYTES; from += 300_000) {
            assertThat(read("large", from, Math.min(BYTES, from + 300_000))).isEqualTo(206);
        }
        assertThat(read("small", 0, 1)).isEqualTo(402);
    }

    @Test
    void aMarginThatWasNotWonAtFirstIsPaidAsReadsNeedIt() throws Exception {
        rig.margin = 0;
        admit("ac");

        assertThat(List.of(read("large", 0, BYTES), read("large", 0, 1_000_000), read("large", 0, 1_000_000)))
                .containsExactly(206, 206, 402);
        assertThat(rig.resentBytes).containsOnlyKeys("a>c").containsValue(1_000_000L);
    }

    @Test
    void aFileThatOneCopyLacksIsReadFromTheOther() throws Exception {
        wire.heal();
        admit("ac", "bc");
        String etag = rig.get("c", FOLDER + "new", "Range", "bytes=0-0")
                .headers()
                .firstValue("ETag")
                .orElseThrow();

        for (int from = 0; from < 1000; from += 250) {
            assertThat(read("new", from, from + 250)).isEqualTo(206);
        }
        assertThat(rig.get("c", FOLDER + "new", "If-Match", etag).statusCode()).isEqualTo(200);
        Files.write(atB.resolve("new"), new byte[999]);
        assertThat(read("new", 0, 1)).isEqualTo(412);
        assertThat(read("absent", 0, 1)).isEqualTo(404);
    }

    @Test
    void aDeadSourceIsNotTakenForADeletion() throws Exception {
        wire.heal();
        admit("ac", "bc");
        assertThat(read("new", 0, 1)).isEqualTo(206);
        rig.relays.get("b").close();

        assertThat(read("new", 1, 2)).isEqualTo(502);
    }

    @Test
    void aDeadHubFailsNoReadThatAnotherRouteCanCarry() throws Exception {
        rig.relays.get("b").close();
        admit("ac", "abc");

        for (int from = 0; from < BYTES; from += 500_000) {
            assertThat(read("large", from, from + 500_000)).isEqualTo(206);
        }
        assertThat(rig.timesAsked("q/allowance")).isEqualTo(1);
    }

    @Test
    void aSenderThatHasLostItsCountIsTakenToHaveSentOneWindow() throws Exception {
        assertThat(billedAfterLosing(ReceiveWindow.ROOM_BYTES)).isBetween(1L << 20, (1L << 20) + (32 << 10));
    }

    @Test
    @KnownBug("NEW5082")
    void allThatALinkLostIsCountedAfterItsSenderRestarts() throws Exception {
        assertThat(billedAfterLosing(BYTES)).isGreaterThanOrEqualTo(BYTES);
    }

    /** The link loses at least so many bytes of a file, its only sender restarts, and the file is read again. */
    private long billedAfterLosing(int bytes) throws Exception {
        Files.write(atB.resolve("own"), new byte[BYTES]);
        rig.margin = 0;
        admit("bc");
        try (InputStream broken = rig.open("c", FOLDER + "own")) {
            while (wire.sentBytes() < bytes) {
                Thread.sleep(10);
            }
            rig.restart("b");
            assertThatIOException().isThrownBy(broken::readAllBytes);
        }
        wire.heal();

        try (InputStream again = rig.open("c", FOLDER + "own")) {
            assertThat(again.readAllBytes()).hasSize(BYTES);
        }
        return rig.resentBytes.getOrDefault("b>c", 0L);
    }

    private void admit(String... routes) {
        rig.admit("q", BYTES / 1e9, ThreeRelays.FAST_KBPS, 600, routes);
        rig.bill("q", 1, null);
    }

    private int read(String file, int from, int to) throws Exception {
        return rig.get("c", FOLDER + file, "Range", "bytes=" + from + "-" + (to - 1))
                .statusCode();
    }
}
