package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(120)
class PauserTest {
    /** Each shell has job control, and so takes a step that it sees stopped for one that has ended. */
    private static final String SCRIPT = """
            set -m
            if [ "$1" = 0 ]; then read -r line; else bash "$0" $(($1 - 1)); fi
            echo "$?" >> ended
            """;

    private static final int SHELLS = 4;

    private final ProcessFamily family = new ProcessFamily(ProcessFamily.newMark());

    @AfterEach
    void stop() throws Exception {
        family.stop(Duration.ZERO);
    }

    @Test
    void noParentSeesItsChildPaused(@TempDir Path folder) throws Exception {
        Path script = Files.writeString(folder.resolve("steps.sh"), SCRIPT);
        Process command = new ProcessBuilder("bash", script.toString(), "" + (SHELLS - 1))
                .directory(folder.toFile())
                .start();
        Path ended = folder.resolve("ended");
        family.add(command.toHandle());
        while (command.descendants().count() < SHELLS - 1) {
            Thread.sleep(1);
        }
        List<ProcessHandle> shells = command.descendants().toList();

        try (Pauser pauser = new Pauser(family, Watchdog.nowMs())) {
            for (int pause = 0; pause < 30 && !Files.exists(ended); pause++) {
                keepTo(pauser, 0, () -> Files.exists(ended) || shells.stream().allMatch(PauserTest::isStopped));
                keepTo(pauser, 1, () -> Files.exists(ended) || !isStopped(command.toHandle()));
            }
        }
        assertThat(ended).doesNotExist();
        command.getOutputStream().write('\n');
        command.getOutputStream().close();

        assertThat(command.waitFor()).isZero();
        assertThat(Files.readAllLines(ended)).hasSize(SHELLS).containsOnly("0");
    }

    private static void keepTo(Pauser pauser, double speed, BooleanSupplier done) throws Exception {
        do {
            pauser.keepTo(speed, Watchdog.nowMs());
            Thread.sleep(1);
        } while (!done.getAsBoolean());
    }

    private static boolean isStopped(ProcessHandle process) {
        return ProcessFamily.read(process, "status").contains("\nState:\tT");
    }
}
