package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Estate;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Link;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.testing.KnownBug;
import dev.tollgate.transport.ExposedFolder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A query at b has paid $1 for the 4 MB of the one file. Its replacement at c declares them again. */
@Timeout(60)
class MovedLineTest {
    private static final String FILE = "/inputs/0/files/d/file";

    private ThreeRelays rig;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        Path data = Files.createDirectory(root.resolve("data"));
        Files.write(data.resolve("file"), new byte[4_000_000]);
        rig = new ThreeRelays(root, List.of(new ExposedFolder("d", "a", data.toString(), null, null)), 64);
        admit("first", "ab", ThreeRelays.FAST_KBPS, null);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void aLineGetsNoNewAllowanceAtAnotherSite() throws Exception {
        assertThat(rig.get("b", "first" + FILE).statusCode()).isEqualTo(200);
        moveToC(1);

        assertThat(rig.get("c", "moved" + FILE).statusCode()).isEqualTo(402);
        assertThat(rig.get("c", "moved" + FILE, "Range", "bytes=0-999999").statusCode())
                .isEqualTo(206);
    }

    @Test
    void aMovedLineReadsWhatItHasPaidForAgain() throws Exception {
        assertThat(rig.get("b", "first" + FILE).statusCode()).isEqualTo(200);
        moveToC(2);
        assertThat(rig.get("c", "moved" + FILE).statusCode()).isEqualTo(200);

        admit("back", "ab", ThreeRelays.FAST_KBPS, new Lease.Line("first", 2, 2, List.of("b", "c")));
        assertThat(rig.get("b", "back" + FILE).statusCode()).isEqualTo(402);
        admit("paid", "ab", ThreeRelays.FAST_KBPS, new Lease.Line("first", 3, 3, List.of("b", "c")));
        assertThat(rig.get("b", "paid" + FILE).statusCode()).isEqualTo(200);
    }

    /** The cluster never tells b of the replacement. */
    @Test
    void anOpenReadAtTheOldSiteIsStoppedAndCountsOnlyForWhatItGot() throws Exception {
        rig.setGbps(1e-4, 10, 10);
        admit("first", "ab", 100, null);
        try (InputStream old = rig.open("b", "first" + FILE)) {
            moveToC(1);

            assertThat(rig.get("c", "moved" + FILE).statusCode()).isEqualTo(200);
            assertThatThrownBy(() -> old.skipNBytes(500_000)).isInstanceOf(IOException.class);
        }
    }

    @Test
    void aQueryThatLeavesALostSiteReadsOn() throws Exception {
        rig.relays.get("b").close();
        moveToC(1);

        assertThat(rig.get("c", "moved" + FILE).statusCode()).isEqualTo(200);
    }

    @Test
    @KnownBug("NEW2320")
    void whatALineReadAtALostRelayStillCounts() throws Exception {
        assertThat(rig.get("b", "first" + FILE).statusCode()).isEqualTo(200);
        rig.relays.get("b").close();
        moveToC(1);

        assertThat(rig.get("c", "moved" + FILE).statusCode()).isEqualTo(402);
    }

    @Test
    void theQuestionGoesOnlyOverLinks() {
        List<Site> sites = Stream.of("a", "b", "c", "d")
                .map(name -> new Site(name, name, 1, 1))
                .toList();
        List<Link> links =
                List.of(new Link("a", "b", 1, 0, 1), new Link("c", "b", 1, 0, 1), new Link("c", "d", 1, 0, 1));
        Estate chain = new Estate(ClusterConfig.found(new Topology(sites, links)));

        assertThat(EarlierSites.way("a", "d", chain)).containsExactly("b", "c", "d");
        assertThat(EarlierSites.way("a", "newer", chain)).containsExactly("newer");
    }

    private void moveToC(double billedUsd) {
        admit("moved", "ac", ThreeRelays.FAST_KBPS, new Lease.Line("first", billedUsd, 1, List.of("b")));
    }

    private void admit(String id, String route, long kbps, Lease.Line line) {
        rig.admit(id, 0.004, kbps, 60, route);
        rig.bill(id, 1, line);
    }
}
