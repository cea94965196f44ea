package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Lease;
import dev.tollgate.transport.ExposedFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The query q has paid for the 4 MB of the one file, which it reads at c. */
@Timeout(60)
class ClaimsTest {
    private static final String FILE = "/inputs/0/files/d/file";

    private ThreeRelays rig;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        Files.write(data.resolve("file"), new byte[4_000_000]);
        rig = new ThreeRelays(root, List.of(new ExposedFolder("d", "a", data.toString(), null, null)), 64);
        admit("q", "ac", null);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void manyReadsMakeOneClaim() throws Exception {
        assertThat(List.of(read(1_000_000), read(1_000_000), read(3_000_000), read(1_000_000)))
                .containsExactly(206, 206, 206, 402);
        assertThat(rig.timesAsked("q/allowance")).isEqualTo(1);
    }

    @Test
    void noByteIsFetchedUntilAClaimIsAnsweredAndItsRepeatIsNotRefused() throws Exception {
        rig.claimsAnswer = 503;
        assertThat(read(1000)).isEqualTo(503);
        assertThat(rig.get("c", "q/traffic").body()).asString().isEqualTo("{\"link_bytes\":{}}");
        rig.claimsAnswer = 200;

        assertThat(read(4_000_000)).isEqualTo(206);
    }

    @Test
    void aQueryReadsOnlyTheMarginThatItCouldPayFor() throws Exception {
        rig.margin = 0.1;
        rig.mostResentBytes = 0;

        assertThat(List.of(read(4_000_000), read(200_000), read(100_000))).containsExactly(206, 402, 206);
    }

    @Test
    void readsWithinASiteAndOverFreeLinksMakeNoClaim() throws Exception {
        admit("local", "a", null);
        rig.admit("free", 0.004, ThreeRelays.FAST_KBPS, 60, "ac");

        assertThat(rig.get("a", "local" + FILE).statusCode()).isEqualTo(200);
        assertThat(rig.get("c", "free" + FILE).statusCode()).isEqualTo(200);
        assertThat(rig.timesAsked("local/allowance") + rig.timesAsked("free/allowance"))
                .isZero();
    }

    /** A node of the last release answers 404, and one of this release gives a provisional grant. */
    @ParameterizedTest
    @ValueSource(ints = {404, 200})
    void duringAnUpgradeAQueryReadsUnlessItHasCreditAndClaimsOnceThatIsOver(int status) throws Exception {
        rig.claimsAnswer = status;
        rig.logsClaims = false;
        admit("moved", "ac", new Lease.Line("first", 1, 1, List.of("b")));
        assertThat(read(1000)).isEqualTo(206);
        assertThat(rig.get("c", "moved" + FILE).statusCode()).isEqualTo(402);
        rig.logsClaims = true;
        rig.claimsAnswer = 200;

        assertThat(rig.get("c", "moved" + FILE).statusCode()).isEqualTo(200);
        while (!rig.claimedRuns.containsKey("q c")) {
            assertThat(read(1)).isEqualTo(206);
        }
    }

    private int read(int bytes) throws Exception {
        return rig.get("c", "q" + FILE, "Range", "bytes=0-" + (bytes - 1)).statusCode();
    }

    private void admit(String id, String route, Lease.Line line) {
        rig.admit(id, 0.004, ThreeRelays.FAST_KBPS, 60, route);
        rig.bill(id, 1, line);
    }
}
