package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testbed.cluster.Poll;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** How {@code run} keeps a real command to the speeds that a scripted node gives it. */
@Timeout(120)
class RunSpeedIT {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    /** It has a child, and tells when it is asked to stop. */
    private static final String WITH_A_CHILD =
            "trap 'echo cleaned up; exit 1' TERM; sleep 600 & echo $! >child.pid; echo started; wait";

    @TempDir
    private Path folder;

    private ScriptedSite site;
    private final List<ProcessHandle> started = new ArrayList<>();

    @BeforeEach
    void start() throws IOException {
        site = new ScriptedSite();
        Files.writeString(folder.resolve("q.yaml"), "{id: q, duration_s: 1, inputs: [{sites: [a], gb: 0, cores: 10}]}");
    }

    @AfterEach
    void stop() {
        started.forEach(ProcessHandle::destroyForcibly);
        site.close();
    }

    @Test
    void aCommandsChildrenArePausedWithItAndAPausedCommandStillCleansUpOnSigterm() throws Exception {
        Launch run = startAndPause();
        site.speed = 0.5;
        awaitChild("S");
        awaitChild("T");
        pause();
        run.process.destroy();
        assertThat(run.expect(143)).contains("cleaned up");
        assertThat(site.heard).containsKey("cancel");
    }

    @Test
    void thePausedCommandOfAKilledRunIsStopped() throws Exception {
        startAndPause().process.destroyForcibly();
        awaitChild("");
    }

    @Test
    void theCommandOfAFrozenRunFallsToItsFloor() throws Exception {
        Launch run = launch("--", "sh", "-c", WITH_A_CHILD);
        run.awaitOutput("started");
        started.addAll(run.process.descendants().toList());
        new ProcessBuilder("sh", "-c", "kill -STOP " + run.process.pid())
                .start()
                .waitFor();
        awaitChild("T");
    }

    @Test
    void aKilledWatchdogLeavesNothingPausedOrUnpaced() throws Exception {
        Launch run = startAndPause();
        run.process
                .children()
                .filter(child -> child.info().command().orElse("").endsWith("java"))
                .forEach(ProcessHandle::destroyForcibly);
        assertThat(run.expect(1)).contains("keeps the command to its speed has ended", "cleaned up");
    }

    @Test
    void aQueryThatCannotBeOnTimeGivesUp() throws Exception {
        site.speed = 0;
        site.finishWithinS = 3;
        assertThat(launch("--", "sleep", "600").expect(75)).contains("on spare alone", "gave up");
        assertThat(site.heard).containsKey("cancel").doesNotContainKey("complete");
    }

    @Test
    void aCommandThatSlowsItselfIsToldAndOnlyASuccessIsTimed() throws Exception {
        site.speed = 0.5;
        String script = "until grep 0.5 \"$TOLLGATE_SPEED_FILE\"; do sleep 0.1; done; echo floor $TOLLGATE_FLOOR";
        assertThat(launch("--follows-speed", "--", "sh", "-c", script).expect(0))
                .contains("{\"speed\":0.5,\"floor\":0.0,\"cores\":{\"a\":5.0},\"limited_by\":\"a\"}", "floor 0\n");
        assertThat(site.heard.get("complete")).contains("full_speed_s");
        launch("--", "false").expect(1);
        assertThat(site.heard.get("complete")).isEmpty();
    }

    private Launch startAndPause() throws Exception {
        Launch run = launch("--", "sh", "-c", WITH_A_CHILD);
        run.awaitOutput("started");
        pause();
        started.addAll(run.process.descendants().toList());
        return run;
    }

    private void pause() throws Exception {
        site.speed = 0;
        awaitChild("T");
    }

    private void awaitChild(String state) throws Exception {
        assertThat(Poll.until(PATIENCE, () -> childState().equals(state)))
                .as("the child comes to the state '%s'", state)
                .isTrue();
    }

    /** As {@code ps} gives it, or empty once the child has ended. */
    private String childState() throws IOException {
        String pid = Files.readString(folder.resolve("child.pid")).strip();
        Process ps = new ProcessBuilder("ps", "-o", "state=", "-p", pid).start();
        return new String(ps.getInputStream().readAllBytes(), StandardCharsets.US_ASCII).replaceAll("[Z\\s]", "");
    }

    private Launch launch(String... arguments) throws IOException {
        Launch run = Launch.tollgate(
                folder,
                Stream.concat(Stream.of("run", "--url", site.url(), "q.yaml"), Stream.of(arguments))
                        .toArray());
        started.add(run.process.toHandle());
        return run;
    }
}
