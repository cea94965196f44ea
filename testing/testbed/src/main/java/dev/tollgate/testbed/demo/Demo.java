package dev.tollgate.testbed.demo;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.deploy.Folders;
import dev.tollgate.deploy.Target;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.testbed.cluster.Jvm;
import dev.tollgate.testbed.cluster.Lifetime;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.OnExit;
import dev.tollgate.testbed.cluster.Options;
import dev.tollgate.testbed.execution.Driver;
import dev.tollgate.testbed.execution.Floor;
import dev.tollgate.testbed.load.Load;
import dev.tollgate.testbed.load.LoadOptions;
import dev.tollgate.testbed.load.LoadReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts the built-in estate, drives traffic through it, crashes a site, brings it back, and audits the promises. */
public final class Demo {
    private static final double QUERIES_PER_MINUTE = 2000;

    /** An estate that starts empty needs more than a day's load to show prices at work within a minute. */
    private static final double LOAD = 1.5;
    /** Few enough bytes for two cores to carry. */
    private static final double SCALE = 10_000;

    private final Workload workload;
    private final int replicas;
    private final Consumer<String> say;

    /** With null for {@code replicas}, a cell has five, or three where there are too few cores for six more JVMs. */
    public Demo(int seconds, long seed, @Nullable Integer replicas, Consumer<String> say) {
        if (seconds < 6) {
            throw new InvalidInputException("--seconds", "is " + seconds + ". Give at least 6.");
        }
        this.say = say;
        this.replicas = replicas != null ? replicas : Jvm.cramped() ? 3 : 5;
        workload = Workload.of("day", seed)
                .withPerMinute(QUERIES_PER_MINUTE)
                .withSeconds(seconds)
                .withLoad(LOAD);
    }

    /** It leaves no process behind, and leaves its folder only if something went wrong. */
    public LoadReport run() throws IOException, InterruptedException {
        Path dir = Files.createTempDirectory("tollgate-demo");
        LocalCluster cluster = LocalCluster.prepare(
                dir,
                Options.of(workload.topology())
                        .withReplicas(replicas)
                        .withWorkers(workload.topology().sites().size())
                        .withScale(SCALE),
                Lifetime.ATTACHED);
        AtomicBoolean failed = new AtomicBoolean();
        try (OnExit cleanup = new OnExit(() -> cleanUp(cluster, failed.get()))) {
            LoadReport report = null;
            try {
                report = show(cluster);
                return report;
            } finally {
                failed.set(report == null || !report.passed());
            }
        }
    }

    private LoadReport show(LocalCluster cluster) throws IOException, InterruptedException {
        ClusterConfig config = cluster.charter();
        say.accept("Starting %d sites in %d cells of %d replicas, with a worker each, joined by %d emulated links."
                .formatted(
                        config.topology().sites().size(),
                        config.cells().size(),
                        replicas,
                        config.topology().links().size()));
        cluster.hostWorkersIfCramped();
        cluster.start(say);
        say.accept("Sending %,.0f queries a minute for %.0f s. Watch at %s"
                .formatted(
                        workload.perMinute(),
                        workload.seconds(),
                        cluster.nodes().serving().get(0).url()));
        Duration quarter = Duration.ofMillis((long) (workload.seconds() * 1000 / 4));
        try (Driver driver = new Driver(new Floor(cluster.nodes().workers(), SCALE, null, null), 0);
                SiteCrash crash = new SiteCrash(cluster, quarter, quarter, say)) {
            LoadOptions options = new LoadOptions(Target.of(cluster.nodes()), workload.seconds())
                    .record(cluster.dir().resolve("record.jsonl"))
                    .runner(driver)
                    .outages(crash::awaitRecovery)
                    .progress(say);
            return new Load(options).run(workload.iterator());
        }
    }

    private void cleanUp(LocalCluster cluster, boolean keepFolder) throws IOException, InterruptedException {
        cluster.killAll();
        if (keepFolder) {
            say.accept("The nodes' logs and the clients' record are kept in " + cluster.dir());
        } else {
            Folders.delete(cluster.dir());
        }
    }
}
