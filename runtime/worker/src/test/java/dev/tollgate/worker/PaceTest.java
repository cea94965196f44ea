package dev.tollgate.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.formats.Documents;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Site;
import dev.tollgate.model.Topology;
import dev.tollgate.ports.Ports;
import dev.tollgate.transport.Connection;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Mesh;
import dev.tollgate.transport.NodeConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real worker, and jobs with a floor of 0, which get on only at a speed that their driver has given. */
@Timeout(60)
class PaceTest {
    private static final long NO_DEADLINE = Long.MAX_VALUE;

    private final EventLoops loops = new EventLoops();
    private final String address = Ports.freeAddress();
    private final BlockingQueue<Note> progress = new LinkedBlockingQueue<>();
    private Worker worker;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        var founding = ClusterConfig.found(new Topology(List.of(new Site("a", "r", 1, 8)), List.of()));
        var listen = new NodeConfig.Listen(Ports.freeAddress(), address, null, Ports.freeAddress());
        Path file = folder.resolve("worker.json");
        Documents.write(
                file, new NodeConfig("w", NodeConfig.Role.WORKER, "a", null, null, listen, founding, List.of(), null));
        worker = Worker.start(file);
        dial().send(new Note.RollCall(8000, null, 1000L));
    }

    @AfterEach
    void stop() {
        worker.close();
        loops.close();
    }

    @Test
    void aSpeedHoldsOnlyWhileItsOwnDriverIsHeardFrom() throws InterruptedException {
        Connection<Note> silent = dial();
        silent.send(new Note.Start(job("silent", 1.5), NO_DEADLINE, false));
        silent.send(new Note.Pace("silent", 1));
        Connection<Note> greeting = keepGreeting(dial());
        greeting.send(new Note.Start(job("heard", 3), NO_DEADLINE, false));
        greeting.send(new Note.Pace("heard", 1));

        assertThat(progress.take()).isEqualTo(new Note.Worked("heard"));
    }

    @Test
    void aDriverThatRejoinsIsHeardOnItsNewConnectionAndMustGiveTheSpeedAgain() throws InterruptedException {
        Connection<Note> first = dial();
        for (Job job : List.of(job("untold", 1.5), job("told", 3))) {
            first.send(new Note.Start(job, NO_DEADLINE, true));
            first.send(new Note.Pace(job.key(), 1));
        }
        first.send(new Note.Start(job("mark", 0), NO_DEADLINE, true));
        assertThat(progress.take()).isEqualTo(new Note.Worked("mark"));

        Connection<Note> second = keepGreeting(dial());
        second.send(new Note.Rejoin(job("untold", 1.5), NO_DEADLINE, 0));
        second.send(new Note.Rejoin(job("told", 3), NO_DEADLINE, 0));
        second.send(new Note.Pace("told", 1));

        assertThat(progress.take()).isEqualTo(new Note.Worked("told"));
    }

    @Test
    void aPausedJobKeepsItsMemoryUntilItIsStopped() throws InterruptedException {
        Connection<Note> driver = keepGreeting(dial());
        driver.send(new Note.RollCall(8000, null, 1000L));
        driver.send(new Note.Start(holding("paused", 100, 700), NO_DEADLINE, false));
        driver.send(new Note.Start(holding("too much", 0, 301), NO_DEADLINE, false));
        assertThat(progress.take()).isEqualTo(new Note.Failed("too much", "the worker is out of memory"));

        driver.send(new Note.Stop("paused"));
        driver.send(new Note.Start(holding("all", 0, 1000), NO_DEADLINE, false));
        assertThat(progress.take()).isEqualTo(new Note.Worked("all"));
    }

    private static Job holding(String key, double runsS, long memoryMb) {
        return new Job(key, 1, runsS, 0.0, List.of(), List.of(new Job.Task(1000, null, null, memoryMb)), List.of());
    }

    private Connection<Note> dial() {
        return new Mesh<Note>(loops, null, Note.class, (note, from) -> {
                    if (note instanceof Note.Progress) {
                        progress.add(note);
                    }
                })
                .to(address);
    }

    private Connection<Note> keepGreeting(Connection<Note> driver) {
        loops.vertx().setPeriodic(100, timer -> driver.send(new Note.Hello()));
        return driver;
    }

    private static Job job(String key, double runsS) {
        return new Job(key, 1, runsS, 0.0, List.of(), List.of(new Job.Task(1000, null, null, 0)), List.of());
    }
}
