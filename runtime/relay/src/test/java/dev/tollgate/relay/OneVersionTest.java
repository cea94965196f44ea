package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testing.KnownBug;
import dev.tollgate.testing.Needs;
import dev.tollgate.transport.ExposedFolder;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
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
                        new ExposedFolder("mutable", "a", data.toString(), null, null),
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

    @ParameterizedTest
    @CsvSource({"d/%66ile,", "d//file, a", "d/./file, c", "%64%2Ffile,"})
    void anotherSpellingOfThePathGetsNoOtherVersion(String spelling, String restarted) throws Exception {
        rig.admit("q", FAST_KBPS, 60, "ac");
        assertThat(range("c", "q")).isEqualTo(206);
        if (restarted != null) {
            rig.restart(restarted);
        }
        replace("new");

        assertThat(rangeOf("c", "q/inputs/0/files/" + spelling)).isEqualTo(412);
    }

    /** An ETag from several copies ends in a digest, which names the version of a single copy too. */
    @ParameterizedTest
    @CsvSource({"ac, ac,", "ac, ac, a", "ac, ac, c", "ac bc, ac,", "ac bc, ac bc, a", "ac bc, ac bc, c"})
    void aFirstReadThatNamesItsVersionPinsIt(String earlierRoutes, String routes, String restarted) throws Exception {
        rig.admit("earlier", FAST_KBPS, 60, earlierRoutes.split(" ", -1));
        rig.admit("q", FAST_KBPS, 60, routes.split(" ", -1));
        String etag =
                rig.get("c", "earlier" + FILE).headers().firstValue("ETag").orElseThrow();
        for (int read = 0; read < 8; read++) { // By each of its routes.
            assertThat(rig.get("c", "q" + FILE, "If-Match", etag).statusCode()).isEqualTo(200);
        }
        if (restarted != null) {
            rig.restart(restarted);
        }
        replace("new");

        assertThat(range("c", "q")).isEqualTo(412);
    }

    @Test
    void aConditionThatFailsPinsNothing() throws Exception {
        rig.admit("q", FAST_KBPS, 60, "ac");
        assertThat(rig.get("c", "q" + FILE, "If-Match", "\"other\"").statusCode())
                .isEqualTo(412);
        replace("new");

        assertThat(range("c", "q")).isEqualTo(206);
    }

    @Test
    void aNewModeOrLinkMakesNoNewVersionInAnImmutableFolder() throws Exception {
        Needs.require(Births.of(data.resolve("file")) != null, "Files have no birth times");
        rig.admit("q", FAST_KBPS, 60, "ac");
        assertThat(range("c", "q")).isEqualTo(206);
        changeModeAndLinks(data.resolve("file"));

        assertThat(range("c", "q")).isEqualTo(206);
    }

    /** On ext4 the new file gets the same inode. */
    @Test
    void aFileThatIsMadeAgainWithTheSameSizeAndTimeIsANewVersion() throws Exception {
        Path file = data.resolve("file");
        FileStamps old = FileStamps.of(file);
        rig.admit("q", FAST_KBPS, 60, "ac");
        assertThat(range("c", "q")).isEqualTo(206);
        do {
            Files.delete(file);
            Files.writeString(file, "new");
        } while (Files.getLastModifiedTime(file).equals(old.modified()));
        Files.setLastModifiedTime(file, old.modified());

        assertThat(range("c", "q")).isEqualTo(412);
    }

    @Test
    @KnownBug("NEW5441")
    void aNewModeOrLinkMakesNoNewVersionInAMutableFolder() throws Exception {
        String path = "q/inputs/0/files/mutable/file";
        rig.admit("q", FAST_KBPS, 60, "ac");
        rangeOf("c", path);
        changeModeAndLinks(data.resolve("file"));

        assertThat(rangeOf("c", path)).isEqualTo(206);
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

    private int range(String site, String id) throws Exception {
        return rangeOf(site, id + FILE);
    }

    /** A 502 may come of a connection to a relay that has since restarted. */
    private int rangeOf(String site, String path) throws Exception {
        int status = rig.get(site, path, "Range", "bytes=0-1").statusCode();
        return status == 502 ? rangeOf(site, path) : status;
    }

    private void changeModeAndLinks(Path file) throws Exception {
        FileStamps before = FileStamps.of(file);
        Files.createLink(data.resolveSibling("backup"), file);
        do {
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("r--r--r--"));
        } while (FileStamps.of(file).equals(before));
    }

    private void replace(String contents) throws Exception {
        Files.move(
                Files.writeString(data.resolve("draft"), contents),
                data.resolve("file"),
                StandardCopyOption.ATOMIC_MOVE);
    }
}
