package dev.tollgate.relay;

import static dev.tollgate.relay.ThreeRelays.FAST_KBPS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testing.KnownBug;
import dev.tollgate.transport.ExposedFolder;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tables' metadata lies in an open folder. The folder {@code private} may not cross b, as the route of {@code far} does. */
@Timeout(60)
class ManifestRulesTest {
    @TempDir
    static Path root;

    private static ThreeRelays rig;

    @BeforeAll
    static void start() throws Exception {
        Files.createDirectories(root.resolve("lake/open"));
        Files.createDirectories(root.resolve("lake/vault/private/visits"));
        Files.createSymbolicLink(root.resolve("shortcut"), root.resolve("lake/vault/private"));
        rig = new ThreeRelays(
                root,
                List.of(
                        new ExposedFolder("d", "a", root + "/lake/open", null, null),
                        new ExposedFolder("private", "a", root + "/lake/vault/private", List.of("a", "c"), null)),
                16);
        rig.admit("far", FAST_KBPS, 60, "abc");
        rig.admit("near", FAST_KBPS, 60, "ac");
    }

    @AfterAll
    static void stop() {
        rig.close();
    }

    @ParameterizedTest
    @CsvSource({
        "t1/metadata, ROOT/lake/open/t1, ROOT/lake/vault/private/visits, 403",
        "t2/metadata, file:ROOT/lake/open/t2, file://ROOT/lake/vault/private/not-yet/, 403",
        "t3/metadata, ROOT/lake/open/t3, ROOT/lake/vault, 403",
        "t4/metadata, ROOT/lake/open/t4, ROOT/shortcut/visits, 403",
        "t5/metadata, /mnt/elsewhere/open/t5, /mnt/elsewhere/vault/private/visits, 403",
        "t6/metadata, s3a://bucket/open/t6, s3a://bucket/vault/private/visits, 403",
        "t7/manifests, ROOT/lake/vault/private/visits, ROOT/lake/open/t7/data, 403",
        "t8/metadata, ROOT/lake/open/t8, ROOT/lake/vault/private-not, 200",
        "t9/metadata, ROOT/lake/open/t9, s3://bucket/private, 200"
    })
    void aManifestIsUnderTheRulesOfItsTablesData(String folder, String location, String data, int status)
            throws Exception {
        Files.writeString(manifestIn(folder).resolveSibling("v1.metadata.json"), metadata(location, data));

        assertThat(List.of(read("far", folder), read("near", folder))).containsExactly(status, 200);
    }

    @Test
    void aLaterOrPackedOrOlderMetadataFileCountsAndAnUnfinishedOneDoesNoHarm() throws Exception {
        Path manifest = manifestIn("moved/metadata");
        String location = "ROOT/lake/open/moved";
        Files.writeString(manifest.resolveSibling("v1.metadata.json"), "{\"loca");
        assertThat(read("far", "moved/metadata")).isEqualTo(200);

        try (OutputStream out =
                new GZIPOutputStream(Files.newOutputStream(manifest.resolveSibling("v2.gz.metadata.json")))) {
            out.write(metadata(location, "ROOT/lake/vault/private").getBytes(UTF_8));
        }
        Files.writeString(manifest.resolveSibling("v3.metadata.json"), metadata(location, location + "/data"));

        assertThat(read("far", "moved/metadata")).isEqualTo(403);
    }

    /** As after a shallow clone. Iceberg's {@code add_files} leaves the same. */
    @Test
    @KnownBug("NEW5081")
    void aLogIsUnderTheRulesOfEachFileThatItNames() throws Exception {
        Path log = Files.createDirectories(root.resolve("lake/open/clone/_delta_log"));
        Files.writeString(log.resolve("0.json"), """
                {"add": {"path": "file:%s/lake/vault/private/visits/0.parquet", "stats": "{}"}}""".formatted(root));

        assertThat(rig.get("c", "far/inputs/0/files/d/clone/_delta_log/0.json").statusCode())
                .isEqualTo(403);
    }

    private static Path manifestIn(String folder) throws Exception {
        return Files.writeString(
                Files.createDirectories(root.resolve("lake/open/" + folder)).resolve("f00-m0.avro"), "bounds");
    }

    private static String metadata(String location, String data) {
        return """
                {"snapshots": [{"location": "/"}], "location": "%s", "properties": {"owner": "x", "write.data.path": "%s"}}""".formatted(location, data).replace("ROOT", root.toString());
    }

    private static int read(String id, String folder) throws Exception {
        return rig.get("c", id + "/inputs/0/files/d/" + folder + "/f00-m0.avro").statusCode();
    }
}
