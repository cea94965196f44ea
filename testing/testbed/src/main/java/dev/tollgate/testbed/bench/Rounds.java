package dev.tollgate.testbed.bench;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.audit.Audit;
import dev.tollgate.audit.AuditReport;
import dev.tollgate.client.ClientClock;
import dev.tollgate.client.TollgateClient;
import dev.tollgate.deploy.Folders;
import dev.tollgate.model.Exchange;
import dev.tollgate.model.Query;
import dev.tollgate.testbed.load.LiveHistory;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** A closed loop of {@link RoundClient}s: the cluster sets the pace, and the queries' size sets how many are refused. */
final class Rounds {
    private static final int CLIENTS = 16;
    private static final int BATCH = 500;
    private static final int TEMPLATES = 100_000;

    private interface Step {
        void take(RoundClient client) throws IOException;
    }

    private final Trial trial;
    private final Venue venue;
    private final Consumer<String> progress;
    private final List<RoundClient> clients = new ArrayList<>();
    private final Map<String, Double> figures = new LinkedHashMap<>();
    private final List<String> faults = new ArrayList<>();

    Rounds(Trial trial, Venue venue, Consumer<String> progress) {
        this.trial = trial;
        this.venue = venue;
        this.progress = progress;
    }

    BenchReport run() throws IOException, InterruptedException {
        long storedEvents = trial.auditOnlyNew ? venue.eventsSoFar() : 0;
        Path folder = Files.createTempDirectory("tollgate-replies");
        Vertx vertx = Vertx.vertx();
        try {
            connect(vertx, folder);
            drive();
            if (trial.audited) {
                audit(storedEvents);
            } else {
                faults.add("not audited");
            }
            return new BenchReport(trial.row.toString(), trial.seed, figures, faults, null);
        } catch (CompletionException fault) {
            throw new IOException(fault.getCause());
        } finally {
            vertx.close().await();
            Folders.delete(folder);
        }
    }

    private void connect(Vertx vertx, Path folder) {
        List<RoundClient.Template> templates = Drive.stream(
                        Workload.of(trial.shape, trial.seed).on(venue.layout().topology()))
                .limit(TEMPLATES)
                .map(line -> RoundClient.Template.of(resized(line.query())))
                .toList();
        HttpClientOptions options = new HttpClientOptions();
        Path authority = venue.client().authority();
        if (authority != null) {
            options.setTrustOptions(new PemTrustOptions().addCertPath(authority.toString()));
        }
        String tag = Long.toString(ThreadLocalRandom.current().nextLong(1L << 40), Character.MAX_RADIX);
        for (int client = 0; client < CLIENTS; client++) {
            RequestOptions request = new RequestOptions()
                    .setMethod(HttpMethod.POST)
                    .setAbsoluteURI(
                            venue.targets().get(client % venue.targets().size()).url() + "/v1/batch")
                    .putHeader("Content-Type", "application/json");
            if (venue.client().token() != null) {
                request.putHeader("Authorization", "Bearer " + venue.client().token());
            }
            HttpClient http = vertx.createHttpClient(options);
            int first = client * templates.size() / CLIENTS;
            clients.add(new RoundClient(http, request, templates, first, tag + "-" + client + "-", folder));
        }
    }

    private Query resized(Query query) {
        return Workload.resized(query, trial.size)
                .withFinishWithinS(trial.deadline == null ? null : trial.deadline * query.durationS());
    }

    private void drive() throws InterruptedException {
        long fromUs = ClientClock.micros() + (long) (trial.warmUpS * 1e6);
        long toUs = fromUs + (long) (trial.seconds * 1e6);
        CompletableFuture<?> driven = each(client -> client.runUntil(toUs, BATCH));
        TimeUnit.MICROSECONDS.sleep(fromUs - ClientClock.micros());
        Duration cpuBefore = venue.cpuTime();
        TimeUnit.MICROSECONDS.sleep(toUs - ClientClock.micros());
        Duration cpu = venue.cpuTime().minus(cpuBefore);
        driven.join();
        tally(fromUs, toUs, cpu);
    }

    private void tally(long fromUs, long toUs, Duration cpu) {
        Histogram waitsUs = new Histogram(3);
        long decided = 0;
        long admitted = 0;
        long undecided = 0;
        for (RoundClient client : clients) {
            for (RoundClient.Call call : client.calls()) {
                // A cold cluster may shed queries.
                if (call.op() != Exchange.Op.SUBMIT || call.answeredUs() >= fromUs) {
                    undecided += call.numbers().length - call.decided();
                }
                if (call.op() == Exchange.Op.SUBMIT && call.answeredUs() >= fromUs && call.answeredUs() < toUs) {
                    waitsUs.recordValue(call.answeredUs() - call.sentUs());
                    decided += call.decided();
                    admitted += call.admitted();
                }
            }
        }
        figures.put("decisions_per_s", decided / trial.seconds);
        figures.put("admitted_percent", 100.0 * admitted / Math.max(1, decided));
        if (!cpu.isZero()) {
            figures.put("cpu_us_each", cpu.toNanos() / 1e3 / Math.max(1, decided));
        }
        figures.put("batch_p50_ms", waitsUs.getValueAtPercentile(50) / 1e3);
        figures.put("batch_p99_ms", waitsUs.getValueAtPercentile(99) / 1e3);
        if (undecided > 0) {
            faults.add(undecided + " operations did not get 200");
        }
    }

    private void audit(long storedEvents) throws IOException {
        progress.accept("Auditing...");
        try (Audit audit = new Audit();
                TollgateClient reader = TollgateClient.connect(venue.client())) {
            Consumer<Exchange> recorder = audit.recorder("bench");
            each(client -> client.testify(recorder)).join();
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
