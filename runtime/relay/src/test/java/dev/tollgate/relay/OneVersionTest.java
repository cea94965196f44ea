package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testing.KnownBug;
import dev.tollgate.transport.ExposedFolder;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The file of the query q is replaced while it reads ranges that name no version. */
@Timeout(60)
class OneVersionTest {
    private static final String FILE = "/inputs/0/files/d/file";

    private Path data;
    private ThreeRelays rig;

    @BeforeEach
    void start(@TempDir Path root) throws Exception {
        data = Files.createDirectory(root.resolve("data"));
        replace("old");
        rig = new ThreeRelays(
                root,
                List.of(
                        new ExposedFolder("d", "a", data.toString(), null, null, true, null),
                        new ExposedFolder("d", "b", data.toString(), null, null, true, null)),
                16);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource({"ac,", "ac, a", "ac, c", "ac bc, c", "ac bc, b"})
    void noRangeIsOfASecondVersionWhicheverRelayRestarts(String routes, String restarted) throws Exception {
        rig.admit("q", FAST_KBPS, 60, routes.split(" ", -1));
        assertThat(range("c", "q")).isEqualTo(206);
        if (restarted != null) {
            rig.restart(restarted);
        }
        assertThat(range("c", "q")).isEqualTo(206);
        if (restarted != null) {
            rig.restart(restarted);
        }
        replace("new");

        assertThat(range("c", "q")).isEqualTo(412);
    }

    @Test
    void twoSitesThatReadOneCopyGetOneVersion() throws Exception {
        rig.admit("q", FAST_KBPS, 60, "ab", "ac");
        assertThat(range("b", "q")).isEqualTo(206);
        replace("new");

        assertThat(range("c", "q")).isEqualTo(412);
    }

    @Test
    void theNewVersionIsReadWholeOrByNameOrByAnotherQuery() throws Exception {
        rig.admit("q", FAST_KBPS, 60, "ac");
        rig.admit("later", FAST_KBPS, 60, "ac");
        assertThat(range("c", "q")).isEqualTo(206);
        replace("new");

        HttpResponse<byte[]> whole = rig.get("c", "q" + FILE);
        assertThat(whole.body()).asString().isEqualTo("new");
        String etag = whole.headers().firstValue("ETag").orElseThrow();
        assertThat(rig.get("c", "q" + FILE, "Range", "bytes=1-", "If-Match", etag)
                        .body())
                .asString()
                .isEqualTo("ew");
        assertThat(List.of(range("c", "q"), range("c", "later"))).containsExactly(412, 206);
    }

    @Test
    @KnownBug("NEW5080")
    void noRangeIsOfASecondVersionAfterBothEndsRestart() throws Exception {
        rig.admit("q", FAST_KBPS, 60, "a");
        assertThat(range("a", "q")).isEqualTo(206);
        rig.restart("a");
        replace("new");

        assertThat(range("a", "q")).isEqualTo(412);
    }

    /** A 502 may come of a connection to a relay that has since restarted. */
    private int range(String site, String id) throws Exception {
        int status = rig.get(site, id + FILE, "Range", "bytes=0-1").statusCode();
        return status == 502 ? range(site, id) : status;
    }

    private void replace(String contents) throws Exception {
        Files.move(
                Files.writeString(data.resolve("draft"), contents),
                data.resolve("file"),
                StandardCopyOption.ATOMIC_MOVE);
    }
}
