package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class WatchdogTest {
    @TempDir
    private Path folder;

    @Test
    void aCommandNeverStartsIfItsRunDiesBeforeOpeningTheGate() throws Exception {
        Path ran = folder.resolve("ran");
        Process run = new ProcessBuilder("sleep", "60").start();
        Path gate = Files.createFile(folder.resolve("gate"));
        Process held =
                new ProcessBuilder(Watchdog.behind(gate, run.toHandle(), List.of("touch", ran.toString()))).start();
        assertThat(held.waitFor(200, TimeUnit.MILLISECONDS)).isFalse();
        run.destroyForcibly();
        assertThat(held.waitFor()).isNotZero();
        assertThat(ran).doesNotExist();
    }

    @Test
    void aGlanceFindsGrandchildren() throws Exception {
        assumeTrue(Files.exists(Path.of("/proc/thread-self/children")));
        Process shell = new ProcessBuilder("sh", "-c", "(sleep 60 & echo $!; wait) & wait").start();
        ProcessFamily family = new ProcessFamily(shell.toHandle());
        try {
            long grandchild = Long.parseLong(shell.inputReader().readLine());
            family.glance();
            assertThat(family.living().map(ProcessHandle::pid)).hasSize(3).contains(grandchild);
        } finally {
            family.stop(Duration.ZERO);
        }
    }

    @Test
    void pastTheGateItHasItsOwnArgumentsAndEnvironment() throws Exception {
        ProcessBuilder builder = new ProcessBuilder(
                Watchdog.behind(folder.resolve("open"), ProcessHandle.current(), List.of("printenv", "spark.x")));
        builder.environment().put("spark.x", "a $b");
        assertThat(builder.start().getInputStream()).hasContent("a $b\n");
        assertThat(new ProcessBuilder(
                                Watchdog.behind(folder.resolve("open"), ProcessHandle.current(), List.of("no such")))
                        .start()
                        .waitFor())
                .isEqualTo(127);
    }
}
