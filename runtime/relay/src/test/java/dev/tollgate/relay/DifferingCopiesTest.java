package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Json;
import dev.tollgate.relay.hop.Read;
import dev.tollgate.relay.hop.ReadRoute;
import dev.tollgate.transport.ExposedFolder;
import io.vertx.core.Vertx;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DifferingCopiesTest {
    /** What {@code tar --mtime} gives to every version of a file. */
    private static final FileTime FIXED_TIME = FileTime.from(Instant.parse("2026-01-01T00:00:00Z"));

    private static final String AT_A = "from-a/inputs/0/files/d/sum";
    private static final String AT_B = "from-b/inputs/0/files/d/sum";

    @TempDir
    static Path root;

    private static ThreeRelays rig;
    private static String currentTag;

    @BeforeAll
    static void start() throws Exception {
        rig = new ThreeRelays(root, List.of(copy(root, "a", "700000"), copy(root, "b", "100000")), 64);
        rig.admit("from-a", FAST_KBPS, 60, "ac");
        rig.admit("from-b", FAST_KBPS, 60, "bc");
        rig.admit("both", FAST_KBPS, 60, "ac", "bc");
        HttpResponse<byte[]> current = rig.get("c", AT_A);
        assertThat(current.body()).asString().isEqualTo("700000");
        assertThat(rig.get("c", AT_B).body()).asString().isEqualTo("100000");
        currentTag = current.headers().firstValue("ETag").orElseThrow();
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @Test
    void twoCopiesOfEqualTimeAndSizeButOtherBytesDoNotBothSatisfyOneIfMatch() throws Exception {
        int current = rig.get("c", AT_A, "If-Match", currentTag).statusCode();
        int stale = rig.get("c", AT_B, "If-Match", currentTag).statusCode();
        assertThat(List.of(current, stale)).containsExactly(200, 412);
    }

    @Test
    void aReadOverRoutesFromTwoDifferingCopiesKeepsToTheVersionThatItBeganWith() throws Exception {
        String path = "both/inputs/0/files/d/sum";
        HttpResponse<byte[]> first = rig.get("c", path);
        for (int i = 0; i < 6; i++) {
            assertThat(rig.get("c", path, "If-Match", tagOf(first)).body()).isEqualTo(first.body());
        }
    }

    @Test
    void rangesThatNameNoVersionComeFromOneAlsoAfterARestart(@TempDir Path own) throws Exception {
        try (ThreeRelays relays =
                new ThreeRelays(own, List.of(copy(own, "a", "AAAAAAAA"), copy(own, "b", "BBBBBBBB")), 64)) {
            relays.admit("both", FAST_KBPS, 60, "ac", "bc");
            StringBuilder file = new StringBuilder();
            for (int at = 0; at < 8; at++) {
                if (at == 5) {
                    relays.restart("c");
                }
                byte[] range = relays.get("c", "both/inputs/0/files/d/sum", "Range", "bytes=" + at + "-" + at)
                        .body();
                file.append(new String(range, UTF_8));
            }
            assertThat(file.toString()).isIn("AAAAAAAA", "BBBBBBBB");
        }
    }

    @Test
    void aQueryIsGivenNoSecondVersionOfAFileWithSeveralCopies() throws Exception {
        String path = "both/inputs/0/files/d/replaced";
        write("a/replaced", "100000");
        write("b/replaced", "100000");
        assertThat(rig.get("c", path, "Range", "bytes=0-2").body()).asString().isEqualTo("100");
        write("a/replaced", "700007");
        write("b/replaced", "700007");
        assertThat(rig.get("c", path, "Range", "bytes=3-5").statusCode()).isEqualTo(412);
        assertThat(rig.get("c", "both/inputs/0/files/d/absent").statusCode()).isEqualTo(404);
    }

    @Test
    void copiesOfTheSameBytesSatisfyOneIfMatch() throws Exception {
        write("a/equal", "700000");
        write("b/equal", "700000");
        String tag = tagOf(rig.get("c", "both/inputs/0/files/d/equal"));
        for (String query : List.of("from-a", "from-b")) {
            assertThat(rig.get("c", query + "/inputs/0/files/d/equal", "If-Match", tag)
                            .body())
                    .asString()
                    .isEqualTo("700000");
        }
    }

    @Test
    void equalCopiesWhoseTimesAgreeOnlyToTheMillisecondSatisfyOneIfMatch() throws Exception {
        Files.setLastModifiedTime(
                write("a/rounded", "700000"),
                FileTime.from(FIXED_TIME.toInstant().plusNanos(123_456)));
        write("b/rounded", "700000");
        String tag = tagOf(rig.get("c", "both/inputs/0/files/d/rounded"));
        for (String query : List.of("from-a", "from-b")) {
            assertThat(rig.get("c", query + "/inputs/0/files/d/rounded", "If-Match", tag)
                            .statusCode())
                    .isEqualTo(200);
        }
    }

    /** Its reader's next request may go to another copy, and it would not try a second one after a 412. */
    @Test
    void aReadByWayOfARelayOfTheLastReleaseGetsADigest() {
        Read old = new Read(ReadRoute.of("q", null, List.of()), "/d/sum", Map.of("Range", "bytes=0-1"), false);
        assertThat(FileVersion.needsDigest(old.headers())).isTrue();
        assertThat(FileVersion.needsDigest(old.ofOneCopy().headers())).isFalse();
    }

    @Test
    void aFileThatIsRewrittenWithItsOldTimeAndSizeIsANewVersion() throws Exception {
        String path = "from-a/inputs/0/files/d/rewritten";
        write("a/rewritten", "100000");
        List<String> old =
                List.of(tagOf(rig.get("c", path)), described("a", "rewritten").etag());
        write("a/rewritten", "700000");
        for (String tag : old) {
            assertThat(rig.get("c", path, "If-Match", tag).statusCode()).isEqualTo(412);
        }
    }

    @Test
    void aRelayDescribesItsOwnCopyByADigestThatAReadOfOneCopyDoesWithout() throws Exception {
        String digest =
                HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest("700000".getBytes(UTF_8)));
        CopyView copy = described("a", "sum");
        assertThat(copy.etag()).endsWith("-" + digest + "\"");
        assertThat(copy.identity()).isNotEqualTo(described("b", "sum").identity());
        assertThat(currentTag).doesNotContain(digest);
        assertThat(rig.get("a", "unknown/copies/d/sum").statusCode()).isGreaterThan(400);
    }

    @Test
    void aDigestIsComputedOnceForEachVersion() throws Exception {
        Path file = write("a/once", "700000");
        FileStamps stamps = FileStamps.of(file);
        Vertx vertx = Vertx.vertx();
        try {
            Digests digests = new Digests(vertx, 1 << 20);
            String first = digests.of(file, stamps).await();
            Files.delete(file);
            assertThat(digests.of(file, stamps).await()).isEqualTo(first);
        } finally {
            vertx.close().await();
        }
    }

    @Test
    void aHopThatReachesATwinClustersRelayIsRefused(@TempDir Path twins) throws Exception {
        try (ThreeRelays own = new ThreeRelays(twins, List.of(copy(twins, "a", "theirs")), 64)) {
            Path file = twins.resolve("a.json");
            Files.writeString(file, Files.readString(file).replace(ThreeRelays.CLUSTER_ID, "00000000000000b2"));
            own.restart("a");
            own.admit("from-a", FAST_KBPS, 60, "ac");
            assertThat(own.get("c", AT_A).statusCode()).isEqualTo(421);
        }
    }

    private static CopyView described(String site, String file) throws Exception {
        return Json.parseReply(rig.get(site, "from-a/copies/d/" + file).body(), CopyView.class);
    }

    private static String tagOf(HttpResponse<byte[]> answer) {
        return answer.headers().firstValue("ETag").orElseThrow();
    }

    private static Path write(String file, String contents) throws IOException {
        return Files.setLastModifiedTime(Files.writeString(root.resolve(file), contents), FIXED_TIME);
    }

    private static ExposedFolder copy(Path root, String site, String contents) throws IOException {
        Path folder = Files.createDirectory(root.resolve(site));
        Files.setLastModifiedTime(Files.writeString(folder.resolve("sum"), contents), FIXED_TIME);
        return new ExposedFolder("d", site, folder.toString(), null, null);
    }
}
