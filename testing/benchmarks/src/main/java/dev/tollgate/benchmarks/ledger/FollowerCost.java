package dev.tollgate.benchmarks.ledger;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replica.activity.Activity;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.DiskHistory;
import dev.tollgate.replica.store.EncodedBatch;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * What a decision and its release cost each thread of a follower, from the log's bytes on. Three in ten are refused. It
 * needs Linux. Arguments: FOLDER MILLIONS LIVE_LEASES DECISIONS_PER_CHECKPOINT, and {@code random} or {@code counted} IDs.
 */
public final class FollowerCost {
    private static final int DECISIONS_PER_BATCH = 100;
    private static final int REPORT_EVERY = 1_000_000;
    private static final int SAMPLES = 20_000;

    private record Sample(Query query, Decision decision) {}

    private final Workload workload = Workload.of("day", 2).withPerMinute(60_000);
    private final Snapshot founding =
            Snapshot.founding(ClusterConfig.found(workload.topology(), CellLayout.of(workload.topology(), 1, 3)), 0);
    private final BlockingQueue<byte[]> log = new ArrayBlockingQueue<>(64);
    private final Map<String, Long> nanosByThread = new TreeMap<>();

    private FollowerCost() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        FollowerCost cost = new FollowerCost();
        Thread leader = new Thread(
                () -> cost.propose(Integer.parseInt(arguments[2]), arguments[4].equals("random")), "(making-up)");
        leader.setDaemon(true);
        leader.start();
        cost.follow(Path.of(arguments[0]), Long.parseLong(arguments[1]) * 1_000_000, Long.parseLong(arguments[3]));
    }

    private void follow(Path folder, long decisions, long perCheckpoint) throws IOException, InterruptedException {
        DataFolder data = new DataFolder(folder, Identity.of(founding.charter(), "all"));
        Checkpoints checkpoints = new Checkpoints(data);
        try (DiskHistory history =
                new DiskHistory(data.scratch().resolve("history"), null, Throwable::printStackTrace)) {
            Activity activity = new Activity(founding, null, history);
            Ledger ledger = new Ledger(founding, activity);
            CompletableFuture<?> saved = CompletableFuture.completedFuture(null);
            long logBytes = 0;
            for (long made = DECISIONS_PER_BATCH; made <= decisions; made += DECISIONS_PER_BATCH) {
                byte[] bytes = log.take();
                logBytes += bytes.length;
                EncodedBatch encoded = EncodedBatch.read(bytes);
                ledger.follow(encoded.batch());
                history.endBatch(encoded, false);
                activity.applied(encoded.batch());
                if (made % perCheckpoint == 0) {
                    saved.join();
                    saved = history.checkpoint(
                            checkpoints, new Position(1, made), ledger.snapshot(), activity.stored(), null);
                }
                if (made % REPORT_EVERY == 0) {
                    saved.join();
                    if (ledger.books().tally().admitted()
                                    + ledger.books().tally().rejected()
                            != made) {
                        throw new IllegalStateException("The leases do not fit. Hold fewer.");
                    }
                    System.out.printf(
                            "%d million, %d bytes of log each: %s%n", made / 1_000_000, logBytes / made, cpu());
                }
            }
        }
    }

    /** Microseconds for each decision since the last call. */
    private String cpu() throws IOException {
        Map<String, Long> now = new TreeMap<>();
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                String name = Files.readString(thread.resolve("comm")).strip().replaceAll("#.*|\\d+$", "");
                now.merge(
                        name,
                        Long.parseLong(
                                Files.readString(thread.resolve("schedstat")).split(" ", -1)[0]),
                        Long::sum);
            }
        }
        StringBuilder line = new StringBuilder();
        double total = 0;
        for (Map.Entry<String, Long> thread : now.entrySet()) {
            double micros = (thread.getValue() - nanosByThread.getOrDefault(thread.getKey(), 0L)) / 1e3 / REPORT_EVERY;
            total += thread.getKey().startsWith("(") ? 0 : micros;
            line.append(micros < 0.05 ? "" : ", %s %.1f".formatted(thread.getKey(), micros));
        }
        nanosByThread.putAll(now);
        return "%.1f us%s".formatted(total, line);
    }

    /** Each admission ends a live lease that is drawn at random, so that some live much longer than others. */
    private void propose(int liveLeases, boolean randomIds) {
        List<Sample> admitted = samples(0.01, Decision.Admission.class);
        List<Sample> refused = samples(3, Decision.Rejection.class);
        Random random = new Random();
        String[] live = new String[liveLeases];
        for (long seq = 0; ; seq++) {
            List<Entry> entries = new ArrayList<>();
            for (int count = 0; count < DECISIONS_PER_BATCH; count++) {
                List<Sample> samples = random.nextInt(10) < 3 ? refused : admitted;
                Sample sample = samples.get(random.nextInt(samples.size()));
                String key = randomIds
                        ? new UUID(random.nextLong(), random.nextLong()).toString()
                        : "client" + random.nextInt(16) + "-" + (seq * DECISIONS_PER_BATCH + count);
                String id = key + "@" + sample.query.resultSite();
                entries.add(entry(sample.query.withId(id), sample.decision));
                if (sample.decision instanceof Decision.Admission) {
                    int place = random.nextInt(liveLeases);
                    if (live[place] != null) {
                        entries.add(new Entry.Complete(live[place], null));
                    }
                    live[place] = id;
                }
            }
            try {
                log.put(EncodedBatch.of(new Batch(1, seq, System.currentTimeMillis(), entries), FeatureLevel.LATEST)
                        .bytes());
            } catch (InterruptedException stop) {
                return;
            }
        }
    }

    private static Entry entry(Query query, Decision like) {
        if (like instanceof Decision.Admission yes) {
            return new Entry.Admit(
                    query, new Decision.Admission(query.id(), yes.placement(), yes.cost(), yes.threshold()));
        }
        Decision.Rejection no = (Decision.Rejection) like;
        return new Entry.Reject(
                query,
                new Decision.Rejection(
                        query.id(), no.reason(), no.retryable(), no.valueNeeded(), no.blockedBy(), no.message()));
    }

    private List<Sample> samples(double load, Class<? extends Decision> kind) {
        List<Sample> samples = new ArrayList<>();
        Replay.run(
                workload.topology(),
                StreamSupport.stream(workload.withLoad(load).spliterator(), false)
                        .limit(SAMPLES)
                        .toList(),
                ReplayOptions.of(Policies.named(Policies.DEFAULT)).withCells(1),
                new ReplayObserver() {
                    @Override
                    public void decided(TraceLine line, Decision decision, double atS) {
                        if (kind.isInstance(decision)) {
                            samples.add(new Sample(line.query(), decision));
                        }
                    }
                });
        return samples;
    }
}
