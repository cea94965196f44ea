package dev.tollgate.spark.executors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.ports.Ports;
import dev.tollgate.spark.LocalSpark;
import dev.tollgate.spark.settings.Settings;
import dev.tollgate.testing.KnownBug;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.api.java.JavaFutureAction;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.python.PythonRDD;
import org.apache.spark.api.python.SimplePythonFunction;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each has one task, which is in one long call until the test lets it go. */
@Timeout(120)
class TaskWatchTest {
    private static final Settings.Site SITE = new Settings.Site("fra", ".*", "unused", "unused");

    private static volatile CountDownLatch began;
    private static volatile CountDownLatch interrupted;
    private static volatile CountDownLatch mayEnd;
    private static volatile Process script;

    private SparkSession spark;

    @BeforeEach
    void start(@TempDir Path warehouse) {
        began = new CountDownLatch(1);
        interrupted = new CountDownLatch(1);
        mayEnd = new CountDownLatch(1);
        spark = LocalSpark.start(warehouse);
        HeldTaskSet.addTo(spark.sparkContext());
    }

    @AfterEach
    void stop() {
        mayEnd.countDown();
        spark.stop();
    }

    @Test
    void anExecutorStopsATaskWhoseDriverHasGoneSilent() throws InterruptedException {
        CompletableFuture<Duration> thawed = new CompletableFuture<>();
        try (Slots slots = slots(() -> began.getCount() > 0 ? Duration.ofSeconds(2) : thawed.join())) {
            var unused = startTask(slots);
            interrupted.await();
            assertThat(thawed).isNotDone();
        } finally {
            thawed.complete(Duration.ZERO);
        }
    }

    @Test
    void aLeaseIsKeptUntilItsCancelledTaskHasEnded() throws InterruptedException {
        Semaphore looks = new Semaphore(0);
        Slots slots = slots(() -> {
            looks.release();
            return Duration.ofHours(1);
        });
        JavaFutureAction<Void> job = startTask(slots);
        began.await();
        job.cancel(true);
        slots.close();
        CompletableFuture<Void> released = CompletableFuture.runAsync(slots::awaitLastTask, Threads::start);
        looks.drainPermits();
        looks.acquire(10);
        assertThat(released).isNotDone();
        mayEnd.countDown();
        released.join();
        assertThat(Slots.timeLeft(slots.id)).isZero();
    }

    /** The answer says that less time is left than it took to come, as after a pause of the driver. */
    @Test
    void aSlowAnswerTakesBackNoEarlierPromise() throws InterruptedException {
        CountDownLatch asked = new CountDownLatch(4);
        try (Slots slots = slots(() -> {
            if (began.getCount() > 0) {
                return Duration.ofHours(1);
            }
            asked.countDown();
            return Duration.ofNanos(1);
        })) {
            var unused = startTask(slots);
            asked.await();
            assertThat(interrupted.getCount()).isOne();
        }
    }

    @Test
    void aTaskThatItsExecutorHasStoppedIsNotRunAgainThoughTheLeaseIsHeld() throws InterruptedException {
        try (Slots slots = slots(
                () -> began.getCount() == 0 && interrupted.getCount() > 0 ? Duration.ZERO : Duration.ofHours(1))) {
            JavaFutureAction<Void> job = startTask(slots);
            interrupted.await();
            mayEnd.countDown();
            while (!slots.haveLapsed() && !job.isDone()) {
                Thread.sleep(10);
            }
            slots.awaitIdle();
            assertThat(slots.hasFree()).isFalse();
            assertThat(job.isDone()).isFalse();
        }
    }

    @Test
    void aProcessThatATaskHasStartedEndsWithItsLease() throws InterruptedException {
        try (Slots slots = slots(() -> began.getCount() > 0 ? Duration.ofHours(1) : Duration.ZERO)) {
            var unused = slots.during(
                    spark.sparkContext(),
                    () -> JavaSparkContext.fromSparkContext(spark.sparkContext())
                            .parallelize(List.of(1), 1)
                            .foreachAsync(row -> {
                                script = new ProcessBuilder("sleep", "60").start();
                                began.countDown();
                                script.getInputStream().readAllBytes();
                            }));
            began.await();
            try {
                assertThat(script.waitFor(10, TimeUnit.SECONDS))
                        .as("the script has ended")
                        .isTrue();
            } finally {
                script.destroy();
            }
        }
    }

    private static Slots slots(Supplier<Duration> timeLeft) {
        return new Slots(SITE, null, () -> 1, timeLeft);
    }

    private JavaFutureAction<Void> startTask(Slots slots) {
        return slots.during(
                spark.sparkContext(),
                () -> JavaSparkContext.fromSparkContext(spark.sparkContext())
                        .parallelize(List.of(1), 1)
                        .foreachPartitionAsync(rows -> {
                            began.countDown();
                            while (mayEnd.getCount() > 0) {
                                try {
                                    mayEnd.await();
                                } catch (InterruptedException kill) {
                                    interrupted.countDown();
                                }
                            }
                        }));
    }

    @Test
    void aCancelledTaskLeavesNoProcessThoughItsOwnThreadEnds() throws Exception {
        try (Slots slots = slots(() -> Duration.ofHours(1))) {
            JavaFutureAction<Void> job = slots.during(
                    spark.sparkContext(),
                    () -> JavaSparkContext.fromSparkContext(spark.sparkContext())
                            .parallelize(List.of(1), 1)
                            .foreachAsync(row -> {
                                script = new ProcessBuilder("sh", "-c", "sleep 150 & echo; wait").start();
                                script.inputReader().readLine();
                                began.countDown();
                                script.waitFor();
                            }));
            began.await();
            ProcessHandle grandchild = script.children().findAny().orElseThrow();

            job.cancel(true);

            assertThat(script.waitFor(60, TimeUnit.SECONDS)).isTrue();
            // One that nobody has reaped counts as alive, but has no command.
            while (grandchild.info().command().isPresent()) {
                Thread.sleep(10);
            }
        }
    }

    /** The daemon speaks as much of PySpark's protocol as it takes to be given a task. */
    @Test
    void aPythonWorkersScriptEndsWithItsLeaseAndItsDaemonLivesOn(@TempDir Path folder) throws Exception {
        Files.writeString(folder.resolve("own_daemon.py"), """
                import os, pathlib, socket, struct, subprocess, sys
                server = socket.create_server(("127.0.0.1", int(os.environ["PORT"])))
                os.write(1, struct.pack("!i", server.getsockname()[1]))
                spark, _ = server.accept()
                if os.fork() == 0:
                    spark.sendall(struct.pack("!ii", os.getpid(), 2) + b"ok")
                    (secret,) = struct.unpack("!i", spark.recv(4, socket.MSG_WAITALL))
                    spark.recv(secret + 1, socket.MSG_WAITALL)  # A task comes only once the worker has a monitor.
                    script = subprocess.Popen(["sleep", "150"])
                    draft = pathlib.Path(__file__).with_name("draft")
                    draft.write_text(f"{os.getppid()} {script.pid}")
                    draft.rename(draft.with_name("ids"))
                    sys.exit(script.wait())
                spark.close()
                sys.stdin.buffer.read()
                """);
        spark.sparkContext().conf().set("spark.python.daemon.module", "own_daemon");
        var environment = new HashMap<>(Map.of("PYTHONPATH", folder.toString(), "PORT", "" + Ports.free()));
        var function = new SimplePythonFunction(new byte[0], environment, List.of(), "python3", "3", List.of(), null);
        var rows = JavaSparkContext.fromSparkContext(spark.sparkContext()).parallelize(List.of("row"), 1);
        Path ids = folder.resolve("ids");
        try (Slots slots = slots(() -> began.getCount() > 0 ? Duration.ofHours(1) : Duration.ZERO)) {
            var unused = slots.during(
                    spark.sparkContext(),
                    () -> new PythonRDD(rows.rdd(), function, false, false)
                            .asJavaRDD()
                            .countAsync());
            while (!Files.exists(ids)) {
                Thread.sleep(10);
            }
            String[] daemonAndScript = StringUtils.split(Files.readString(ids));

            began.countDown();

            while (isRunning(daemonAndScript[1])) {
                Thread.sleep(10);
            }
            slots.close();
            slots.awaitLastTask();
            assertThat(isRunning(daemonAndScript[0])).as("the daemon runs").isTrue();
        }
    }

    private static boolean isRunning(String id) {
        return ProcessHandle.of(Long.parseLong(id))
                .flatMap(process -> process.info().command())
                .isPresent();
    }

    @Test
    @KnownBug("NEW2263")
    void aThreadThatATaskHasStartedIsStoppedWithItsLease() throws InterruptedException {
        try (Slots slots = slots(() -> began.getCount() > 0 ? Duration.ofHours(1) : Duration.ZERO)) {
            var unused = slots.during(
                    spark.sparkContext(),
                    () -> JavaSparkContext.fromSparkContext(spark.sparkContext())
                            .parallelize(List.of(1), 1)
                            .foreachAsync(row -> CompletableFuture.runAsync(
                                            () -> {
                                                began.countDown();
                                                try {
                                                    mayEnd.await();
                                                } catch (InterruptedException kill) {
                                                    interrupted.countDown();
                                                }
                                            },
                                            Threads::start)
                                    .join()));
            began.await();

            assertThat(interrupted.await(10, TimeUnit.SECONDS))
                    .as("the thread was stopped")
                    .isTrue();
        }
    }

    @Test
    void aTaskThatWritesOnlyScratchFilesIsRunAgainAfterItsExecutorHasStoppedIt() throws Exception {
        try (Slots slots = Slots.repeatable(
                SITE,
                null,
                () -> 1,
                () -> began.getCount() == 0 && interrupted.getCount() > 0 ? Duration.ZERO : Duration.ofHours(1))) {
            JavaFutureAction<Void> job = startTask(slots);
            interrupted.await();
            mayEnd.countDown();
            while (!slots.haveLapsed() && !job.isDone()) {
                Thread.sleep(10);
            }

            assertThat(slots.haveLapsed()).isFalse();
            job.get();
        }
    }
}
