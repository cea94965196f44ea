package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class EditedTopologyTest {
    /** A second read of the pipe would wait for ever for another writer. */
    @Test
    @EnabledOnOs(OS.LINUX)
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aTopologyAndItsVersionAreReadFromOnePipe(@TempDir Path folder) throws Exception {
        Path pipe = folder.resolve("topology");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        String text = "{version: 7, sites: [{name: a, region: r, servers: 1, cores_per_server: 1}], links: []}";
        Process writer = new ProcessBuilder("sh", "-c", "echo \"$1\" >\"$0\"", pipe.toString(), text).start();
        try {
            EditedTopology edited = EditedTopology.read(pipe);
            assertThat(edited.savedAt()).isEqualTo(7);
            assertThat(edited.topology().sites()).hasSize(1);
        } finally {
            writer.destroy();
        }
    }
}
