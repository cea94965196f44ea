package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.transport.ExposedFolder;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each query declares the 4 MB of the one file. */
@Timeout(60)
class AllowanceAfterFaultsTest {
    private static final double GB = 0.004;
    private static final String FILE = "/inputs/0/files/d/file";

    private ThreeRelays rig;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        Files.write(data.resolve("file"), new byte[4_000_000]);
        rig = new ThreeRelays(root, List.of(new ExposedFolder("d", "a", data.toString(), null, null)), 64);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    /** How far the sender gets ahead of the reader varies, so it takes twenty queries. */
    @Test
    void theRestOfABrokenReadFitsItsAllowance() throws Exception {
        for (int query = 0; query < 20; query++) {
            String id = "q" + query;
            rig.admit(id, GB, 8000, 60, "ac");
            try (InputStream broken = rig.open("c", id + FILE)) {
                broken.skipNBytes(1_000_000);
            }
            assertThat(rig.get("c", id + FILE, "Range", "bytes=1000000-").statusCode())
                    .as("the retry of " + id)
                    .isEqualTo(206);
        }
    }

    /** The ranges lie whole in the reader's buffers when it loses them. */
    @Test
    void theRestOfFortyRangesThatWereReadAheadFitsTheirAllowance() throws Exception {
        rig.admit("q", GB, FAST_KBPS, 60, "ac");
        for (int kept : List.of(0, 10_000)) {
            for (int from = 0; from < 4_000_000; from += 100_000) {
                String range = "bytes=" + (from + kept) + "-" + (from + 99_999);
                assertThat(rig.get("c", "q" + FILE, "Range", range).statusCode())
                        .as(range)
                        .isEqualTo(206);
            }
        }
    }

    @Test
    void aRestartOfEveryRelayOnTheRouteGivesNoNewAllowance() throws Exception {
        rig.admit("q", GB, FAST_KBPS, 60, "ac");
        rig.bill("q", 1, null);
        assertThat(rig.get("c", "q" + FILE).statusCode()).as("the first read").isEqualTo(200);
        rig.restart("a");
        rig.restart("c");

        assertThat(rig.get("c", "q" + FILE).statusCode()).as("the second read").isEqualTo(402);
    }

    /** The claim has paid for 5.26 MB. */
    @Test
    void bytesThatAreSentTwiceFitWhatWasBilled() throws Exception {
        rig.admit("q", GB, FAST_KBPS, 60, "ac");
        rig.bill("q", 1, null);
        long bytes = rig.get("c", "q" + FILE).body().length;
        bytes += rig.get("c", "q" + FILE, "Range", "bytes=1-").body().length;

        assertThat(bytes).isEqualTo(7_999_999).isEqualTo(5_262_144 + rig.resentBytes.get("a>c"));
    }

    @Test
    void resumingAgainAndAgainIsFreeOnlyUpToOneAllowance() throws Exception {
        rig.admit("q", GB, FAST_KBPS, 60, "ac");
        assertThat(rig.get("c", "q" + FILE).statusCode()).isEqualTo(200);

        assertThat(rig.get("c", "q" + FILE, "Range", "bytes=1-").statusCode()).isEqualTo(206);
        assertThat(rig.get("c", "q" + FILE, "Range", "bytes=2-").statusCode()).isEqualTo(402);
        assertThat(rig.get("c", "q" + FILE, "Range", "bytes=0-1999999").statusCode())
                .isEqualTo(402);
    }
}
