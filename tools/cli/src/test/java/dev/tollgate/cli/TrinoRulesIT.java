package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrinoRulesIT {
    private static final Path CONFIG = TrinoRig.EXAMPLE.resolve("router.yaml");

    @Test
    void eachClusterOfTheExampleGetsThePluginItsSiteAndTheRules(@TempDir Path folder) throws Exception {
        Launch.tollgate(folder, "trino-rules", "--config", CONFIG, "--out", "out")
                .expect(0);

        assertThat(folder.resolve("out/fra/etc/tollgate.properties")).content().contains("tollgate.site=fra");
        assertThat(folder.resolve("out/iad/etc/tollgate.properties")).content().contains("tollgate.site=iad");
        assertThat(folder.resolve("out/fra/etc/tollgate.rules")).content().contains("table tpch.sf1.* [iad]");
        try (JarFile plugin = new JarFile(
                folder.resolve("out/fra/plugin/tollgate/tollgate.jar").toFile())) {
            assertThat(plugin.getEntry("META-INF/services/io.trino.spi.Plugin")).isNotNull();
        }
    }

    @Test
    void rulesThatAreWrittenAgainKeepTheirMode(@TempDir Path folder) throws Exception {
        Path rules = Files.createDirectories(folder.resolve("out/fra/etc")).resolve("tollgate.rules");
        var mode = PosixFilePermissions.fromString("rw-r-----");
        Files.setPosixFilePermissions(Files.createFile(rules), mode);

        Launch.tollgate(folder, "trino-rules", "--config", CONFIG, "--out", "out")
                .expect(0);

        assertThat(rules).isNotEmptyFile();
        assertThat(Files.getPosixFilePermissions(rules)).isEqualTo(mode);
    }

    @Test
    void aRouterFileOfTheLastReleaseIsRefusedWithTheUpgradeStep(@TempDir Path folder) throws Exception {
        Files.copy(TrinoRig.EXAMPLE.resolve("catalog.yaml"), folder.resolve("catalog.yaml"));
        Files.createFile(Files.createDirectory(folder.resolve("tls")).resolve("authority.pem"));
        Files.writeString(
                folder.resolve("router.yaml"), Files.readString(CONFIG).replaceAll("(?m)^residency:.*", ""));

        assertThat(Launch.tollgate(folder, "trino-rules", "--config", "router.yaml", "--out", "out")
                        .expect(2))
                .contains("residency.metastores", "tpch.sf1.*");
        assertThat(folder.resolve("out")).doesNotExist();
        assertThat(Launch.tollgate(folder, "trino-router", "--config", "router.yaml", "--url", "http://127.0.0.1:1")
                        .expect(2))
                .contains("residency.metastores", "tollgate trino-rules");
    }
}
