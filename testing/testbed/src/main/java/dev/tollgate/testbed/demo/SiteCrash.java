package dev.tollgate.testbed.demo;

import dev.tollgate.audit.Outage;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.ClusterFile.Node;
import dev.tollgate.deploy.Target;
import dev.tollgate.model.CapacityView.CellView;
import dev.tollgate.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** In the background, cuts the power of a site that leads a cell, and later restores it. */
final class SiteCrash implements AutoCloseable {
    private final ExecutorService thread = Executors.newSingleThreadExecutor();
    private final LocalCluster cluster;
    private final Consumer<String> say;
    private final Future<Outage> outage;

    SiteCrash(LocalCluster cluster, Duration after, Duration length, Consumer<String> say) {
        this.cluster = cluster;
        this.say = say;
        outage = thread.submit(() -> {
            Thread.sleep(after.toMillis());
            return crashFor(length);
        });
    }

    /** Waits until the site's nodes work again. */
    List<Outage> awaitRecovery() {
        try {
            return List.of(outage.get());
        } catch (ExecutionException fault) {
            throw new CompletionException(fault.getCause());
        } catch (InterruptedException fault) {
            Thread.currentThread().interrupt();
            throw new CompletionException(fault);
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }

    private Outage crashFor(Duration length) throws IOException, InterruptedException {
        List<CellView> cells;
        try (TollgateClient client =
                TollgateClient.connect(ClientOptions.of(Target.urls(Target.of(cluster.nodes()))))) {
            cells = client.blocking().capacity().cells();
        }
        CellView cell = cells.get(cells.size() / 2);
        if (cell.leader() == null) {
            throw new IOException("the cell " + cell.name() + " had no leader even before the crash");
        }
        String site = cluster.nodes().node(cell.leader()).site();
        cluster.crashSite(site);
        Instant from = ClientClock.now();
        say.accept("CRASH: %s, which led the cell %s, is cut off and its nodes are killed: %s."
                .formatted(
                        site,
                        cell.name(),
                        cluster.nodes().at(site).stream().map(Node::name).collect(Collectors.joining(", "))));
        Thread.sleep(length.toMillis());
        Instant to = ClientClock.now();
        cluster.recoverSite(site);
        cluster.awaitReady(cluster.nodes().at(site));
        say.accept("RECOVERED: " + site + " is back, and its replica has caught up.");
        return Outage.ofSite(site, from, to);
    }
}
