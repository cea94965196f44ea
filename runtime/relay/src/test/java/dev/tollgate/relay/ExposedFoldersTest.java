package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.transport.ExposedFolder;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The pom runs it in the C locale, in which Java 17 can name no file beyond ASCII. */
@Timeout(60)
class ExposedFoldersTest {
    private static ThreeRelays rig;
    private static Path late;

    @BeforeAll
    static void start(@TempDir Path root) throws Exception {
        Path data = root.resolve("data");
        for (String file : List.of(
                "data/small",
                "data/_delta_log/0.json",
                "data/open/_delta_log/0.json",
                "data/metadata/f00-m0.avro",
                "data/metadata/1-f00.stats",
                "data/metadata/partition-stats-1-f00.parquet",
                "data/metadata/notes.csv",
                "data/open/metadata/f00-m0.avro",
                "data/hr/pay",
                "data/eu/rows",
                "data/%C3%A9.txt",
                "outside/secret",
                "%C3%BC/small")) {
            Path path = Path.of(URI.create(root.toUri() + file));
            Files.createDirectories(path.getParent());
            Files.writeString(path, "the data");
        }
        Files.createSymbolicLink(data.resolve("escape"), root.resolve("outside/secret"));
        Files.createSymbolicLink(data.resolve("shortcut"), data.resolve("hr/pay"));
        Path alias = Files.createSymbolicLink(root.resolve("alias"), data.resolve("eu"));
        late = root.resolve("late");
        rig = new ThreeRelays(
                root,
                List.of(
                        new ExposedFolder("d", "a", data.toString(), null, null),
                        new ExposedFolder("hr", "a", data + "/hr", null, List.of("crm")),
                        new ExposedFolder("eu", "a", alias.toString(), List.of("a", "c"), null),
                        new ExposedFolder("umlaut", "a", root + "/ü", null, ExposedFolder.ALL_TENANTS),
                        new ExposedFolder("late", "b", late.toString(), null, null)),
                64);
        rig.admit("far", FAST_KBPS, 60, "abc");
        rig.admit("near", FAST_KBPS, 60, "ac");
        rig.admit("crm:own", FAST_KBPS, 60, "ac");
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource({
        "near, hr/pay, 403, not open to the tenant",
        "near, d/hr/pay, 403, hr is not open to the tenant",
        "near, d/hr/missing, 403, hr is not open to the tenant",
        "near, d/./hr//pay, 403, hr is not open to the tenant",
        "near, d/shortcut, 403, hr is not open to the tenant",
        "crm:own, hr/pay, 200, the data",
        "crm:own, d/hr/pay, 200, the data",
        "far, eu/rows, 403, 'must stay within [a, c]'",
        "far, d/eu/rows, 403, 'must stay within [a, c]'",
        "near, d/eu/rows, 200, the data",
        "far, d/_delta_log/0.json, 403, 'may hold values'",
        "near, d/_delta_log/0.json, 403, hr is not open to the tenant",
        "crm:own, d/_delta_log/0.json, 200, the data",
        "far, d/open/_delta_log/0.json, 200, the data",
        "far, d/metadata/f00-m0.avro, 403, 'may hold values'",
        "near, d/metadata/1-f00.stats, 403, hr is not open to the tenant",
        "near, d/metadata/partition-stats-1-f00.parquet, 403, hr is not open to the tenant",
        "crm:own, d/metadata/f00-m0.avro, 200, the data",
        "far, d/metadata/notes.csv, 200, the data",
        "far, d/open/metadata/f00-m0.avro, 200, the data",
        "far, d/small, 200, the data"
    })
    void theRulesOfEveryFolderThatHoldsAFileApply(String id, String file, int status, String text) throws Exception {
        expect(id, file, status, text);
    }

    @ParameterizedTest
    @CsvSource({
        "d/../outside/../data/small, 403, may not have '..'",
        "d/../nowhere/../data/small, 403, may not have '..'",
        "d/%2e%2e%2Foutside/secret, 403, may not have '..'",
        "d/escape, 404, no such file",
        "d//etc/hostname, 404, no such file",
        "d/missing, 404, no such file",
        "d/small/more, 404, no such file",
        "d/eu, 404, no such file",
        "d/a%00b, 400, no NUL",
        "d, 404, exposes no such folder",
        "hidden/small, 404, exposes no such folder"
    })
    void nothingIsToldOfWhatLiesOutside(String file, int status, String text) throws Exception {
        expect("near", file, status, text);
    }

    @Test
    void aHardLinkHasTheRulesOfEveryFolderInWhichItsFileHasAName() throws Exception {
        Path data = late.resolveSibling("data");
        Path file = Files.writeString(data.resolve("linked"), "the data");
        Files.createLink(late.resolveSibling("backup"), file);
        expect("near", "d/linked", 200, "the data");

        Files.createLink(data.resolve("eu/linked"), file);
        expect("far", "d/linked", 403, "must stay within [a, c]");
        expect("near", "d/linked", 200, "the data");

        Files.createLink(data.resolve("hr/linked"), file);
        expect("near", "d/linked", 403, "hr is not open to the tenant");
        expect("crm:own", "d/linked", 200, "the data");
    }

    /** It is refused before it listens. */
    @Test
    void offLoopbackARelayDoesNotStartWithAFolderThatNamesNoTenants() throws Exception {
        String config = Files.readString(late.resolveSibling("b.json"))
                .replace(rig.at("b").http(), "192.0.2.1:1");
        Path file = Files.writeString(late.resolveSibling("open.json"), config);
        assertThatThrownBy(() -> Relay.start(file)).hasMessageContaining("does not say who may read late");
    }

    @Test
    void anAbsolutePathStartsAtTheFolder() throws Exception {
        expect("near", "d/" + late.resolveSibling("data/small"), 404, "no such file");
    }

    @Test
    void namesBeyondAsciiAreReadInAnyLocale() throws Exception {
        expect("far", "d/%C3%A9.txt", 200, "the data");
        expect("far", "umlaut/small", 200, "the data");
        try (Socket socket = rig.dial("c")) {
            assertThat(ThreeRelays.ask(socket, "far/inputs/0/files/d/é.txt")).isEqualTo(200);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3a://lake/orders", "hdfs:///lake", "file:/data"})
    void aUrlIsNoFolder(String url) {
        assertThatThrownBy(() -> new ExposedFolder("d", "a", url, null, null)).hasMessageContaining("local folders");
    }

    @Test
    void aRelayIsReadyOnlyWithAllItsFolders() throws Exception {
        assertThat(page("/live").statusCode()).isEqualTo(200);
        assertThat(page("/health").statusCode()).isEqualTo(503);
        assertThat(page("/health").body()).contains("The folder late is missing");
        Files.createDirectory(late);
        assertThat(page("/health").statusCode()).isEqualTo(200);
    }

    private static HttpResponse<String> page(String path) throws Exception {
        URI url = URI.create("https://" + rig.at("b").http() + path);
        return rig.http.send(HttpRequest.newBuilder(url).build(), BodyHandlers.ofString());
    }

    private static void expect(String id, String file, int status, String text) throws Exception {
        HttpResponse<byte[]> response = rig.get("c", id + "/inputs/0/files/" + file);
        assertThat(response.body()).asString(UTF_8).contains(text);
        assertThat(response.statusCode()).isEqualTo(status);
    }
}
