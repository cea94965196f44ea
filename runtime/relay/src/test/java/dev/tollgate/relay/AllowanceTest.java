package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.transport.ExposedFolder;
import java.net.Socket;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each query declares 4 MB, so it may move five files of 1 MB. */
@Timeout(60)
class AllowanceTest {
    private static final double GB = 0.004;
    private static final String MEGABYTE = "q/inputs/0/files/d/1";
    private static final int FOR_EVER = 3000;

    private ThreeRelays rig;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        for (int megabytes : List.of(0, 1, 4, 6)) {
            Files.write(data.resolve("" + megabytes), new byte[megabytes * 1_000_000]);
        }
        rig = new ThreeRelays(
                root,
                List.of(
                        new ExposedFolder("d", "a", data.toString(), null, null),
                        new ExposedFolder("d", "c", data.toString(), null, null)),
                64);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void aQueryMovesLittleMoreThanItDeclared() throws Exception {
        rig.admit("q", GB, FAST_KBPS, 60, "abc");
        HttpResponse<byte[]> tooLarge = rig.get("c", "q/inputs/0/files/d/6");
        assertThat(tooLarge.statusCode()).isEqualTo(402);
        assertThat(tooLarge.body()).asString().contains("5262144 bytes", "to c", "replaces");

        assertThat(readsAllowed("c", MEGABYTE)).isEqualTo(5);
        assertThat(readsAllowed("a", "q/outputs/0/c/files/d/1")).isEqualTo(5);
    }

    @Test
    void itsRoutesShareOneAllowanceAndTheMainOneCanCarryAllOfIt() throws Exception {
        rig.admit("q", GB, FAST_KBPS, 60, "abc", "ac");
        assertThat(rig.get("c", MEGABYTE).body()).hasSize(1_000_000);
        assertThat(rig.get("c", "q/inputs/0/files/d/4").body()).hasSize(4_000_000);
        assertThat(readsAllowed("c", MEGABYTE)).isZero();
    }

    @Test
    void eachSiteGetsOnlyItsShare() throws Exception {
        rig.admit("q", 2 * GB, FAST_KBPS, 60, "ab", "abc");
        assertThat(readsAllowed("b", MEGABYTE)).isEqualTo(5);
        assertThat(readsAllowed("c", MEGABYTE)).isEqualTo(5);
    }

    @Test
    void aReadWithinASiteIsFree() throws Exception {
        rig.admit("q", GB, FAST_KBPS, 60, "c");
        assertThat(rig.get("c", "q/inputs/0/files/d/6").body()).hasSize(6_000_000);
    }

    @Test
    void requestsThatCarryNothingAreNotFree() throws Exception {
        rig.admit("q", 1e-9, FAST_KBPS, 60, "ac");
        assertThat(readsAllowed("c", "q/inputs/0/files/d/0")).isBetween(500, 1500);
    }

    @Test
    void aReaderThatLeavesEachReadEarlyIsStoppedToo() throws Exception {
        rig.admit("q", GB, FAST_KBPS, 60, "abc");
        Callable<Integer> leaving = () -> {
            try (Socket socket = rig.dial("c")) {
                return ThreeRelays.ask(socket, MEGABYTE);
            }
        };
        assertThat(successes(leaving)).isLessThan(FOR_EVER);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "c"})
    void noRestartOfOneRelayRenewsIt(String site) throws Exception {
        rig.admit("q", GB, FAST_KBPS, 60, "ac");
        assertThat(rig.get("c", "q/inputs/0/files/d/4").statusCode()).isEqualTo(200);
        rig.restart(site);
        assertThat(readsAllowed("c", MEGABYTE)).isEqualTo(1);
    }

    @Test
    void aSenderThatRestartsLearnsTheCountAndKeepsItForAReaderThatDoes() throws Exception {
        rig.admit("q", GB, FAST_KBPS, 60, "ac");
        assertThat(rig.get("c", "q/inputs/0/files/d/4").statusCode()).isEqualTo(200);
        rig.restart("a");
        assertThat(readsAllowed("c", MEGABYTE)).isEqualTo(1);
        rig.restart("c");
        assertThat(readsAllowed("c", MEGABYTE)).isZero();
    }

    private int readsAllowed(String site, String path) throws Exception {
        return successes(() -> rig.get(site, path).statusCode());
    }

    /** Until the first 402. A 502 may come of a connection to a relay that has since restarted. */
    private static int successes(Callable<Integer> read) throws Exception {
        int count = 0;
        for (int status = read.call(); status != 402 && count < FOR_EVER; status = read.call()) {
            assertThat(status).isIn(200, 502);
            count += status == 200 ? 1 : 0;
        }
        return count;
    }
}
