package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.transport.ExposedFolder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ChangingFilesTest {
    private static final String FILE = "fast/inputs/0/files/d/file";

    @TempDir(factory = InMemory.class)
    static Path memory;

    private static ThreeRelays rig;
    private static Path data;
    private static String staleTag;

    /** On a tmpfs, if the machine has the usual one. */
    static final class InMemory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext field, ExtensionContext test) throws IOException {
            Path shared = Path.of("/dev/shm");
            return Files.isWritable(shared)
                    ? Files.createTempDirectory(shared, "relay")
                    : Files.createTempDirectory("relay");
        }
    }

    @BeforeAll
    static void start(@TempDir Path root) throws Exception {
        data = Files.createDirectory(root.resolve("data"));
        rig = new ThreeRelays(
                root,
                List.of(
                        new ExposedFolder("d", "a", data.toString(), null, null),
                        new ExposedFolder("memory", "a", memory.toString(), null, null)),
                64);
        rig.admit("fast", FAST_KBPS, 60, "abc");
        rig.admit("slow", 800, 60, "abc");
        write("2026-01-01T10:00:00.1Z");
        staleTag = tag();
        write("2026-01-01T12:00:00.5Z");
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            If-Match            | FRESH                         | 206
            If-Match            | STALE, FRESH                  | 206
            If-Match            | *                             | 206
            If-Match            | STALE                         | 412
            If-Match            | W/FRESH                       | 412
            If-Unmodified-Since | Thu, 01 Jan 2026 12:00:00 GMT | 206
            If-Unmodified-Since | Thu, 01 Jan 2026 11:59:59 GMT | 412
            If-Unmodified-Since | no date                       | 206
            If-Range            | FRESH                         | 206
            If-Range            | Thu, 01 Jan 2026 12:00:00 GMT | 206
            If-Range            | STALE                         | 200
            If-Range            | W/FRESH                       | 200
            If-Range            | Thu, 01 Jan 2026 10:00:00 GMT | 200
            If-None-Match       | W/FRESH                       | 304
            If-None-Match       | STALE                         | 206
            If-Modified-Since   | Thu, 01 Jan 2026 12:00:00 GMT | 304
            If-Modified-Since   | Thu, 01 Jan 2026 10:00:00 GMT | 206
            """)
    void aConditionIsAnsweredAsHttpSays(String header, String value, int status) throws Exception {
        String condition = value.replace("FRESH", tag()).replace("STALE", staleTag);
        HttpResponse<byte[]> response = rig.get("c", FILE, "Range", "bytes=2-4", header, condition);
        assertThat(response.statusCode()).isEqualTo(status);
        if (status != 412) {
            assertThat(response.body()).asString().isEqualTo(status == 200 ? "0123456" : status == 206 ? "234" : "");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatIsRewrittenBreaksItsReadBeforeAnyNewByte(boolean timeIsSetBack) throws Exception {
        byte[] bytes = new byte[3_000_000];
        Path file = Files.write(data.resolve("rewritten"), bytes);
        FileTime modified = Files.getLastModifiedTime(file);
        InputStream body = rig.http
                .send(rig.request("c", "slow/inputs/0/files/d/rewritten").build(), BodyHandlers.ofInputStream())
                .body();
        assertThat(body.read()).isZero();

        Arrays.fill(bytes, (byte) 1);
        Files.write(file, bytes, StandardOpenOption.WRITE);
        if (timeIsSetBack) {
            Files.setLastModifiedTime(file, modified);
        }
        ByteArrayOutputStream got = new ByteArrayOutputStream();
        assertThatIOException().isThrownBy(() -> body.transferTo(got));
        assertThat(got.toByteArray()).doesNotContain(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"d", "memory"})
    void aFileThatIsRewrittenThroughAMappingBreaksItsRead(String folder) throws Exception {
        byte[] bytes = new byte[600_000];
        ByteBuffer mapped = map(folder, "mapped", bytes);
        InputStream body = rig.open("c", "slow/inputs/0/files/" + folder + "/mapped");
        assertThat(body.read()).isZero();
        Arrays.fill(bytes, (byte) 1);
        mapped.put(0, bytes);
        assertThatIOException().isThrownBy(body::readAllBytes);
        assertThat(rig.get("c", "fast/inputs/0/files/" + folder + "/mapped").body())
                .isEqualTo(bytes);
    }

    @ParameterizedTest
    @ValueSource(strings = {"d", "memory"})
    void aStoreThroughAMappingMakesANewVersion(String folder) throws Exception {
        ByteBuffer mapped = map(folder, "stored", new byte[200_000]);
        String file = "fast/inputs/0/files/" + folder + "/stored";
        for (byte value = 1; value < 4; value++) {
            String tag = rig.get("c", file, "Range", "bytes=0-0")
                    .headers()
                    .firstValue("ETag")
                    .orElseThrow();
            mapped.put(150_000, value);
            assertThat(rig.get("c", file, "If-None-Match", tag).body()[150_000]).isEqualTo(value);
            assertThat(rig.get("c", file, "Range", "bytes=150000-", "If-Match", tag)
                            .statusCode())
                    .isEqualTo(412);
        }
    }

    /** As in one long write, the footer changes after the head, and the stamps do not. */
    @ParameterizedTest
    @ValueSource(strings = {"d", "memory"})
    void theHeadOfAFinishedFileDoesNotMatchAFooterReadHalfway(String folder) throws Exception {
        ByteBuffer mapped = map(folder, "halfway", new byte[200_000]).put(0, (byte) 1);
        String file = "fast/inputs/0/files/" + folder + "/halfway";
        String tag = rig.get("c", file, "Range", "bytes=-1")
                .headers()
                .firstValue("ETag")
                .orElseThrow();
        mapped.put(199_999, (byte) 1);
        assertThat(rig.get("c", file, "Range", "bytes=0-0", "If-Match", tag).statusCode())
                .isEqualTo(412);
    }

    /** All its pages are dirty. */
    private static ByteBuffer map(String folder, String name, byte[] bytes) throws IOException {
        try (FileChannel file = FileChannel.open(
                (folder.equals("d") ? data : memory).resolve(name),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE)) {
            return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes.length).put(0, bytes);
        }
    }

    private static void write(String time) throws Exception {
        Path file = Files.writeString(data.resolve("file"), "0123456");
        Files.setLastModifiedTime(file, FileTime.from(Instant.parse(time)));
    }

    private static String tag() throws Exception {
        return rig.get("c", FILE).headers().firstValue("ETag").orElse("none");
    }
}
