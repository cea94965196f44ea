package dev.tollgate.testbed.bench;

import static java.util.Objects.requireNonNull;

import dev.tollgate.audit.Outage;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.model.TraceLine;
import dev.tollgate.testbed.cluster.LocalCluster;
import dev.tollgate.testbed.load.Load;
import dev.tollgate.testbed.load.LoadOptions;
import dev.tollgate.testbed.load.LoadReport;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;

/** Takes a busy cell's leader away for good, alone or with its site, a third of the way through the timed part. */
final class LossDrill {
    private static final double LEASE_S = 10;

    /** One in so many of the queries that are timed before the loss runs to the end, and so lives on renewals. */
    private static final int HELD_ONE_IN = 100;

    private record Loss(long beganUs, Instant done, String site) {}

    private final Trial trial;
    private final LocalCluster cluster;
    private final Consumer<String> progress;
    private final WaitCurve waits = new WaitCurve();
    private final CountDownLatch due = new CountDownLatch(1);
    private long timedBeforeLoss;

    LossDrill(Trial trial, LocalCluster cluster, Consumer<String> progress) {
        this.trial = trial;
        this.cluster = cluster;
        this.progress = progress;
    }

    BenchReport run() throws IOException, InterruptedException {
        Venue venue = Venue.of(cluster);
        Venue.Layout layout = venue.layout();
        FutureTask<Loss> loss = new FutureTask<>(() -> strike(venue));
        new Thread(loss, "loss-drill").start();
        try {
            LoadOptions options = Drive.options(trial, venue, layout)
                    .progress(progress)
                    .timedWaits(waits::add)
                    .outages(() -> outages(outcome(loss)));
            LoadReport load = new Load(options)
                    .run(Drive.trace(trial, layout).map(this::prepare).iterator());
            BenchReport report = BenchReport.of(trial, load);
            report.figures().put("offered_per_s", trial.rate);
            report.figures().putAll(waits.figures(outcome(loss).beganUs));
            report.figures().put("leases_held", (double) Math.floorDiv(timedBeforeLoss, HELD_ONE_IN));
            report.figures().put("leases_lost", (double) load.leasesLost());
            if (!waits.calmBefore(outcome(loss).beganUs)) {
                report.faults().add("the cell was behind before the loss, so no wait was normal");
            }
            return report;
        } finally {
            loss.cancel(true);
        }
    }

    /** Is called as each line's turn comes, so it is also the drill's clock. */
    private TraceLine prepare(TraceLine line) {
        boolean held = false;
        if (line.atS() >= trial.warmUpS + trial.seconds / 3) {
            due.countDown();
        } else if (line.atS() >= trial.warmUpS) {
            held = ++timedBeforeLoss % HELD_ONE_IN == 0;
        }
        return new TraceLine(
                line.atS(), held ? trial.seconds : line.runsS(), line.query().withLeaseS(LEASE_S));
    }

    private Loss strike(Venue venue) throws IOException, InterruptedException {
        try (TollgateClient operator = TollgateClient.connect(venue.client())) {
            due.await();
            String name = operator.blocking().capacity().cells().get(0).leader();
            ClusterFile.Node leader = cluster.nodes().node(requireNonNull(name, "the cell has no leader"));
            long beganUs = ClientClock.micros();
            if (trial.row == Row.LEADER_LOSS) {
                cluster.kill(leader.name());
            } else if (cluster.hasWan()) {
                cluster.crashSite(leader.site());
            } else {
                // A site without power is silent, whereas killed processes would close their connections.
                cluster.pause(Restarts.names(cluster.nodes().at(leader.site())));
            }
            progress.accept("Lost " + (trial.row == Row.LEADER_LOSS ? leader.name() : leader.site()) + ".");
            return new Loss(beganUs, ClientClock.now(), leader.site());
        }
    }

    private List<Outage> outages(Loss loss) {
        return trial.row == Row.SITE_LOSS ? List.of(Outage.ofSite(loss.site, loss.done, ClientClock.now())) : List.of();
    }

    private Loss outcome(FutureTask<Loss> loss) {
        // A sparse trace may have had no line after the loss's time.
        due.countDown();
        try {
            return loss.get();
        } catch (ExecutionException | InterruptedException fault) {
            throw new IllegalStateException("The leader could not be taken away.", fault);
        }
    }
}
