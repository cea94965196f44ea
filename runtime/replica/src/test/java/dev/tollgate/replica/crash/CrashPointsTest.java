package dev.tollgate.replica.crash;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Crashes real replicas between durable steps. journal/crash-points.md says how to try them all. It needs gcc. */
@EnabledOnOs(OS.LINUX)
class CrashPointsTest {
    @TempDir
    Path folder;

    @Test
    void afterACrashOnlyOneSideOfAnyCutDecidesAndNothingIsLost() throws IOException, InterruptedException {
        Path library = folder.resolve("steps.so");
        run(new ProcessBuilder("gcc", "-shared", "-fPIC", "-o", library.toString(), "src/test/c/steps.c", "-ldl"));

        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                // It logs why it shuts Ratis down.
                "-Dorg.slf4j.simpleLogger.log.org.apache.ratis.server.impl.StateMachineUpdater=error",
                "-cp",
                System.getProperty("java.class.path")));
        System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.startsWith("crash."))
                .forEach(name -> command.add("-D" + name + "=" + System.getProperty(name)));
        command.add(CrashPoints.class.getName());
        ProcessBuilder trials = new ProcessBuilder(command);
        trials.environment().put("LD_PRELOAD", library.toString());
        trials.environment()
                .put(
                        "STEPS_ROOT",
                        Files.createDirectory(folder.resolve("disks"))
                                .toRealPath()
                                .toString());
        run(trials);
    }

    private static void run(ProcessBuilder command) throws IOException, InterruptedException {
        Process process = command.redirectErrorStream(true).start();
        try {
            List<String> causes = new ArrayList<>();
            process.inputReader().lines().forEach(line -> {
                System.out.println(line);
                if (line.matches("(FAILED|MISSED|\\S+(Error|Exception))\\b.*")) {
                    causes.add(line);
                }
            });
            causes.sort(Comparator.comparing(line -> !line.matches("(FAILED|MISSED).*")));
            assertThat(process.waitFor()).as("the status after %s", causes).isZero();
        } finally {
            process.destroyForcibly();
        }
    }
}
