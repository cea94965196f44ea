package dev.tollgate.testbed.bench;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.audit.Audit;
import dev.tollgate.audit.AuditReport;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.ClientOptions;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.client.Trust;
import dev.tollgate.console.LiveHistory;
import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.deploy.Folders;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.InvalidInputException;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.TrustOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A closed loop of {@link RoundClient}s: the cluster sets the pace, and the queries' size sets how many are refused. */
final class Rounds {
    private static final int CLIENTS = 16;
    private static final int TEMPLATES = 100_000;

    private interface Step {
        void take(RoundClient client) throws IOException;
    }

    private final Trial trial;
    private final Venue venue;
    private final Consumer<String> progress;
    private final List<RoundClient> clients = new ArrayList<>();
    private final List<Vertx> loops = new ArrayList<>();
    private final Map<String, Double> figures = new LinkedHashMap<>();
    private final List<String> faults = new ArrayList<>();

    Rounds(Trial trial, Venue venue, Consumer<String> progress) {
        this.trial = trial;
        this.venue = venue;
        this.progress = progress;
    }

    BenchReport run() throws IOException, InterruptedException {
        long storedEvents = trial.auditOnlyNew ? venue.eventsSoFar() : 0;
        List<RoundQueries.Template> templates = Drive.stream(
                        Workload.of(trial.shape, trial.seed).on(venue.layout().topology()))
                .limit(TEMPLATES)
                .map(line -> RoundQueries.Template.of(Workload.resized(line.query(), trial.size)))
                .toList();
        Path folder = Files.createTempDirectory("tollgate-replies");
        try (Audit audit = new Audit()) {
            long fromUs = ClientClock.micros() + (long) (trial.warmUpS * 1e6);
            RoundTally tally = new RoundTally(fromUs, fromUs + (long) (trial.seconds * 1e6));
            connect(templates, tally, trial.audited ? audit.recorder("bench") : exchange -> {}, folder);
            drive(tally);
            if (trial.audited) {
                audit(audit, storedEvents);
            } else {
                faults.add("not audited");
            }
            return new BenchReport(trial.row.toString(), trial.seed, figures, faults, null);
        } catch (CompletionException fault) {
            throw new IOException(fault.getCause());
        } finally {
            loops.forEach(loop -> loop.close().await());
            Folders.delete(folder);
        }
    }

    private void connect(
            List<RoundQueries.Template> templates, RoundTally tally, Consumer<Exchange> recorder, Path folder)
            throws IOException {
        int open = trial.window == null ? trial.via.usualWindow : trial.window;
        int count = Math.min(CLIENTS, open);
        String tag = Long.toString(ThreadLocalRandom.current().nextLong(1L << 40), Character.MAX_RADIX);
        for (int client = 0; client < count; client++) {
            URI node = venue.targets().get(client % venue.targets().size()).url();
            int window = (open + client) / count;
            RoundQueries queries =
                    new RoundQueries(templates, client * templates.size() / count, tag + "-" + client + "-");
            if (trial.via == Via.CLIENT) {
                ClientOptions options = venue.client().withUrls(List.of(node)).withBatching(trial.batching);
                clients.add(new JavaRoundClient(options.withRecorder(recorder), queries, window, tally));
            } else {
                Path file = folder.resolve(queries.idPrefix());
                clients.add(new HttpRoundClient(
                        lineTo(node, window), queries, trial.via == Via.BATCH, window, tally, recorder, file));
            }
        }
    }

    private HttpRoundClient.Line lineTo(URI node, int connections) {
        HttpClientOptions options = new HttpClientOptions();
        Path authority = venue.client().authority();
        if (authority != null) {
            try {
                options.setTrustOptions(TrustOptions.wrap(Trust.read(authority).manager()));
            } catch (IOException | GeneralSecurityException unusable) {
                throw new InvalidInputException("ca", authority + " cannot be used: " + unusable.getMessage());
            }
        }
        RequestOptions request =
                new RequestOptions().setAbsoluteURI(node.toString()).putHeader("Content-Type", "application/json");
        if (venue.client().token() != null) {
            request.putHeader("Authorization", "Bearer " + venue.client().token());
        }
        Vertx loop = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
        loops.add(loop);
        return new HttpRoundClient.Line(
                loop.getOrCreateContext(),
                loop.createHttpClient(options, new PoolOptions().setHttp1MaxSize(connections)),
                request);
    }

    private void drive(RoundTally tally) throws IOException, InterruptedException {
        List<ClusterFile.Node> metered = NodeUsage.canBeRead(venue.localNodes()) ? venue.localNodes() : List.of();
        CompletableFuture<?> driven = each(client -> client.runUntil(tally.toUs));
        TimeUnit.MICROSECONDS.sleep(tally.fromUs - ClientClock.micros());
        NodeUsage before = NodeUsage.soFar(metered);
        double ownBeforeS = ownCpuS();
        TimeUnit.MICROSECONDS.sleep(tally.toUs - ClientClock.micros());
        NodeUsage used = NodeUsage.soFar(metered).since(before);
        double ownS = ownCpuS() - ownBeforeS;
        driven.join();

        long decided = Math.max(1, tally.decided.sum());
        figures.put("decisions_per_s", tally.decided.sum() / trial.seconds);
        figures.put("p50_ms", tally.waitsUs.getValueAtPercentile(50) / 1e3);
        figures.put("p99_ms", tally.waitsUs.getValueAtPercentile(99) / 1e3);
        figures.put("admitted_percent", 100.0 * tally.admitted.sum() / decided);
        if (!metered.isEmpty()) {
            figures.put("cpu_us_each", used.totalCpuUs() / decided);
            figures.put("written_bytes_each", used.meanReplicaBytes() / decided);
            used.threadTable(decided, trial.seconds).forEach(progress);
        }
        figures.put("driver_cores", ownS / trial.seconds);
        if (tally.failed.sum() > 0) {
            faults.add(tally.failed.sum() + " operations did not get 200");
        }
        if (tally.decided.sum() == 0) {
            faults.add("nothing was decided");
        }
    }

    private static double ownCpuS() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
    }

    private void audit(Audit audit, long storedEvents) throws IOException {
        progress.accept("Auditing...");
        each(RoundClient::testify).join();
        try (TollgateClient reader = TollgateClient.connect(venue.client())) {
            AuditReport report = audit.finish(new LiveHistory(reader, null, storedEvents), List.of());
            report.lines().forEach(progress);
            if (!report.passed()) {
                faults.add("the audit failed");
            }
        }
    }

    /** Each client takes the step on a thread of its own. */
    private CompletableFuture<?> each(Step step) {
        return CompletableFuture.allOf(clients.stream()
                .map(client -> CompletableFuture.runAsync(
                        () -> {
                            try {
                                step.take(client);
                            } catch (IOException fault) {
                                throw new CompletionException(fault);
                            }
                        },
                        task -> new Thread(task, "round-client").start()))
                .toArray(CompletableFuture[]::new));
    }
}
