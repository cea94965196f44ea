package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testing.KnownBug;
import dev.tollgate.transport.ExposedFolder;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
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

    private static ThreeRelays rig;
    private static String currentTag;

    @BeforeAll
    static void start(@TempDir Path root) throws Exception {
        rig = new ThreeRelays(root, List.of(copy(root, "a", "700000"), copy(root, "b", "100000")), 64);
        rig.admit("from-a", FAST_KBPS, 60, "ac");
        rig.admit("from-b", FAST_KBPS, 60, "bc");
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
    @KnownBug("NEW500")
    void twoCopiesOfEqualTimeAndSizeButOtherBytesDoNotBothSatisfyOneIfMatch() throws Exception {
        int current = rig.get("c", AT_A, "If-Match", currentTag).statusCode();
        int stale = rig.get("c", AT_B, "If-Match", currentTag).statusCode();
        assertThat(List.of(current, stale)).containsExactly(200, 412);
    }

    private static ExposedFolder copy(Path root, String site, String contents) throws IOException {
        Path folder = Files.createDirectory(root.resolve(site));
        Files.setLastModifiedTime(Files.writeString(folder.resolve("sum"), contents), FIXED_TIME);
        return new ExposedFolder("d", site, folder.toString(), null, null);
    }
}
