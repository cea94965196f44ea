package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@DisabledIfSystemProperty(named = "quick", matches = ".*", disabledReason = "-Dquick builds no archive")
class ArchiveIT {
    @Test
    @Timeout(400)
    void theArchiveRunsTheDemoOutsideTheCheckout(@TempDir Path folder) throws Exception {
        String name = "tollgate-" + System.getProperty("tollgate.version");
        new Launch(folder, Stream.of("tar", "xzf", Launch.HOME.resolve("tools/cli/target/" + name + ".tar.gz")))
                .expect(0);
        assertThat(Launch.HOME
                        .resolve("tools/cli/target/" + name + ".tar.gz")
                        .toFile()
                        .length())
                .isLessThan(80_000_000);
        assertThat(folder.resolve(name + "/notices/THIRD-PARTY.txt")).content().contains("RocksDB", "Vert.x", "Ratis");
        try (Launch demo =
                new Launch(folder, Stream.of(folder.resolve(name + "/bin/tollgate"), "demo", "--seconds", 18))) {
            assertThat(demo.expect(0))
                    .contains("CRASH", "RECOVERED", "The demo passed.")
                    .containsPattern("[1-9]\\d\\d admitted")
                    .doesNotContain("not tested");
        }
        assertThat(folder).isDirectoryNotContaining("glob:**/tollgate-demo*");
    }
}
