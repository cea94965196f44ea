package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.tollgate.testing.Needs;
import dev.tollgate.transport.ExposedFolder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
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
                        new ExposedFolder("memory", "a", memory.toString(), null, null),
                        new ExposedFolder("immutable", "a", memory.toString(), null, null, true, null)),
                64);
        // The slow query reads at 800 kbit/s at most, and mostly on spare. No link's rate holds back a floor.
        rig.setGbps(0.0008, 0.0008, 10);
        rig.admit("fast", FAST_KBPS, 60, "abc");
        rig.admit("slow", 80, 60, "abc");
        write("2026-01-01T10:00:00.1Z");
        rig.admit("earlier", FAST_KBPS, 60, "abc");
        staleTag = rig.get("c", "earlier/inputs/0/files/d/file")
                .headers()
                .firstValue("ETag")
                .orElseThrow();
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
            If-Range            | Thu, 01 Jan 2026 12:00:00 GMT | 200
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

    @Test
    void aFileThatIsRewrittenThroughAMappingBreaksItsRead() throws Exception {
        byte[] bytes = new byte[600_000];
        Path file = Files.write(data.resolve("mapped"), bytes);
        InputStream body = rig.open("c", "slow/inputs/0/files/d/mapped");
        assertThat(body.read()).isZero();
        Arrays.fill(bytes, (byte) 1);
        map(file, bytes.length).put(0, bytes);
        ByteArrayOutputStream got = new ByteArrayOutputStream();
        assertThatIOException().isThrownBy(() -> body.transferTo(got));
        assertThat(got.toByteArray()).doesNotContain(1);
    }

    /** The footer would change after the head, and the stamps would not. */
    @Test
    void aFileThatIsMappedForWritingIsRefusedThoughItsDescriptorIsClosed() throws Exception {
        ByteBuffer mapped = map(data.resolve("halfway"), 200_000).put(0, (byte) 1);
        HttpResponse<byte[]> answer = rig.get("c", "fast/inputs/0/files/d/halfway", "Range", "bytes=-1");
        assertThat(answer.statusCode()).isEqualTo(503);
        mapped.put(199_999, (byte) 1);
    }

    @Test
    void aFileBetweenTwoWritesIsRefusedUntilItsWriterClosesIt() throws Exception {
        Path file = Files.writeString(data.resolve("paused"), "old old");
        String path = "fast/inputs/0/files/d/paused";
        String old = rig.get("c", path).headers().firstValue("ETag").orElseThrow();
        try (FileChannel writer = FileChannel.open(file, StandardOpenOption.WRITE)) {
            writer.write(UTF_8.encode("new"));
            HttpResponse<byte[]> answer = rig.get("c", path);
            assertThat(answer.statusCode()).isEqualTo(503);
            assertThat(answer.headers().firstValue("Retry-After")).isPresent();
            assertThat(answer.body()).asString().contains("open for writing");
            writer.write(UTF_8.encode(" new"));
        }
        assertThat(rig.get("c", path).body()).asString().isEqualTo("new new");
        assertThat(rig.get("c", path, "If-Match", old).statusCode()).isEqualTo(412);
    }

    @Test
    void aTmpfsIsServedOnlyAsAnImmutableFolder() throws Exception {
        Needs.require(Files.getFileStore(memory).type().equals("tmpfs"), "There is no tmpfs");
        Files.writeString(memory.resolve("kept"), "rows");
        HttpResponse<byte[]> answer = rig.get("c", "fast/inputs/0/files/memory/kept");
        assertThat(answer.statusCode()).isEqualTo(403);
        assertThat(answer.body()).asString().contains("immutable: true");
        assertThat(rig.get("c", "fast/inputs/0/files/immutable/kept").body())
                .asString()
                .isEqualTo("rows");

        URI health = URI.create("https://" + rig.at("a").http() + "/health");
        HttpResponse<String> said = rig.http.send(HttpRequest.newBuilder(health).build(), BodyHandlers.ofString());
        assertThat(said.statusCode()).isEqualTo(503);
        assertThat(said.body()).contains("The folder memory is not on").doesNotContain("The folder immutable");
    }

    @Test
    void aFileThatIsRenamedOverAnotherInAnImmutableFolderIsANewVersion() throws Exception {
        Path file = Files.writeString(memory.resolve("replaced"), "old");
        Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
        String path = "fast/inputs/0/files/immutable/replaced";
        String old = rig.get("c", path).headers().firstValue("ETag").orElseThrow();
        Files.move(Files.writeString(memory.resolve("next"), "new"), file, StandardCopyOption.ATOMIC_MOVE);
        assertThat(rig.get("c", path, "If-Match", old).statusCode()).isEqualTo(412);
    }

    private static ByteBuffer map(Path path, int bytes) throws IOException {
        try (FileChannel file =
                FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes);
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
