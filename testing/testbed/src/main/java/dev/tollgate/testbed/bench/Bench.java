package dev.tollgate.testbed.bench;

import dev.tollgate.deploy.Folders;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.cluster.Options;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/** Runs trials. */
public final class Bench {
    private final Consumer<String> progress;

    public Bench(Consumer<String> progress) {
        this.progress = progress;
    }

    /** On a fresh cluster in a new folder below {@code parent}, which is deleted afterwards. */
    public BenchReport run(Trial trial, Path parent) throws IOException, InterruptedException {
        Path dir = Files.createTempDirectory(parent, "tollgate-bench");
        Options options = Options.of(trial.topology()).withWan(trial.wan);
        Stopwatch starting = new Stopwatch();
        try (LocalCluster cluster =
                LocalCluster.up(dir, trial.cells == null ? options : options.withCells(trial.cells))) {
            double upS = starting.seconds();
            BenchReport report =
                    trial.row.storesHistory() ? afterLongPast(trial, cluster) : run(trial, Venue.of(cluster));
            if (trial.row == Row.INTERFACE) {
                report.figures().put("up_s", upS);
                report.figures().put("catch_up_s", Restarts.emptyReplicaS(cluster));
            }
            return report;
        } finally {
            Folders.delete(dir);
        }
    }

    public BenchReport run(Trial trial, Venue venue) throws IOException, InterruptedException {
        if (trial.row.isClosedLoop()) {
            return new Rounds(trial, venue, progress).run();
        }
        if (trial.row.storesHistory()) {
            throw new InvalidInputException(
                    trial.row.toString(),
                    "replaces a cell's data, so it starts its own cluster. Leave out --dir and --url.");
        }
        BenchReport report =
                BenchReport.of(trial, Drive.run(trial, venue, trial.auditOnlyNew ? venue.eventsSoFar() : 0, progress));
        if (trial.row == Row.QUALITY) {
            progress.accept("Replaying...");
            report.figures()
                    .put(
                            "replay_admitted_percent",
                            100 - Replays.refusedPercent(trial, venue.layout().topology()));
        } else if (trial.row == Row.INTERFACE) {
            Rest.measure(trial, venue, report.figures());
        }
        return report;
    }

    private BenchReport duringRefill(Trial trial, LocalCluster cluster, Past past)
            throws IOException, InterruptedException {
        RefillDrill drill = new RefillDrill(cluster, past.bytesEach() * trial.stored, progress);
        FutureTask<Boolean> drilled = new FutureTask<>(() -> {
            Thread.sleep((long) (1000 * trial.warmUpS));
            drill.run();
            return true;
        });
        new Thread(drilled, "refill-drill").start();
        try {
            BenchReport report = BenchReport.of(trial, Drive.run(trial, Venue.of(cluster), past.events(), progress));
            if (!drilled.isDone()) {
                progress.accept("The traffic has ended before the refill. More --seconds would cover it.");
            }
            drilled.get();
            report.figures().putAll(drill.figures);
            report.faults().addAll(drill.faults);
            return report;
        } catch (ExecutionException fault) {
            throw new IOException(fault.getCause());
        } finally {
            drilled.cancel(true);
        }
    }

    private BenchReport afterLongPast(Trial trial, LocalCluster cluster) throws IOException, InterruptedException {
        if (cluster.charter().cells().size() != 1 || trial.stored < 1) {
            throw new InvalidInputException(trial.row.toString(), "needs --cells 1, and --stored above 0.");
        }
        progress.accept("Storing %,d decisions...".formatted(trial.stored));
        Past past = Past.make(trial, cluster.charter(), trial.storedIn != null ? trial.storedIn : cluster.dir());
        past.install(cluster);
        BenchReport report = trial.row == Row.REFILL
                ? duringRefill(trial, cluster, past)
                : BenchReport.of(trial, Drive.run(trial, Venue.of(cluster), past.events(), progress));
        report.figures().put("bytes_each", past.bytesEach());
        report.figures().put("live_heap_mb", Restarts.liveHeapMb(cluster));
        report.figures().put("restart_s", Restarts.allReplicasS(cluster));
        return report;
    }
}
