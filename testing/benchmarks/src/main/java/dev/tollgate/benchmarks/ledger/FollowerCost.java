package dev.tollgate.benchmarks.ledger;

import static java.util.Objects.requireNonNull;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Decisions;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Ledger;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.ledger.Tally;
import dev.tollgate.model.Capability;
import dev.tollgate.model.CellLayout;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Query;
import dev.tollgate.model.TraceLine;
import dev.tollgate.pricing.Policies;
import dev.tollgate.replay.Replay;
import dev.tollgate.replay.ReplayObserver;
import dev.tollgate.replay.ReplayOptions;
import dev.tollgate.replica.activity.Activity;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.Checksum;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.DiskHistory;
import dev.tollgate.replica.store.EncodedBatch;
import dev.tollgate.replica.store.HistoryOwner;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Terms;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * What a decision and its release cost each thread of a follower, from the log's bytes on. Three in ten are refused. It
 * needs Linux. Arguments: FOLDER MILLIONS LIVE_LEASES FEATURE_LEVEL, {@code random} or {@code counted} IDs, and
 * {@code archive} if it should also do a leader's archiving.
 */
public final class FollowerCost {
    private static final int DECISIONS_PER_BATCH = 100;
    private static final int REPORT_EVERY = 1_000_000;
    private static final int SAMPLES = 20_000;
    private static final int SPOT_CHECKS = 10_000;

    private record Sample(Query query, Decision decision) {}

    private final Workload workload = Workload.of("day", 2).withPerMinute(60_000);
    private final Snapshot founding =
            Snapshot.founding(ClusterConfig.found(workload.topology(), CellLayout.of(workload.topology(), 1, 3)), 0);
    private final BlockingQueue<byte[]> log = new ArrayBlockingQueue<>(64);
    private final ThreadTimes threads = new ThreadTimes();

    private final boolean packs;

    private FollowerCost(int featureLevel) {
        packs = Capability.PACKED_HISTORY.isIn(featureLevel);
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        FollowerCost cost = new FollowerCost(Integer.parseInt(arguments[3]));
        Thread leader = new Thread(
                () -> cost.propose(Integer.parseInt(arguments[2]), arguments[4].equals("random")), "(making-up)");
        leader.setDaemon(true);
        leader.start();
        cost.follow(
                Path.of(arguments[0]),
                Long.parseLong(arguments[1]) * 1_000_000,
                List.of(arguments).contains("archive"));
    }

    private void follow(Path folder, long decisions, boolean archives) throws IOException, InterruptedException {
        DataFolder data = new DataFolder(folder, Identity.of(founding.charter(), "all"));
        Checkpoints checkpoints = new Checkpoints(data);
        Path working = data.scratch().resolve("history");
        List<Decision> spotChecks = new ArrayList<>();
        HistoryOwner owner = new HistoryOwner(data.identity().cluster(), "all", 1);
        FolderArchive archive = archives ? new FolderArchive(folder, owner) : null;
        try (DiskHistory history = new DiskHistory(working, null, Throwable::printStackTrace)) {
            if (packs) {
                history.useSegments(owner);
            }
            if (archive != null) {
                archive.start(history);
            }
            Activity activity = new Activity(founding, null, history);
            Ledger ledger = new Ledger(founding, activity);
            CompletableFuture<Long> savedMs = CompletableFuture.completedFuture(0L);
            long logBytes = 0;
            long savedBytes = 0;
            for (long made = DECISIONS_PER_BATCH; made <= decisions; made += DECISIONS_PER_BATCH) {
                EncodedBatch encoded = EncodedBatch.read(log.take());
                logBytes += encoded.bytes().length;
                Tally tally = requireNonNull(ledger.follow(encoded.batch())).tally();
                history.endBatch(encoded);
                activity.applied(encoded.batch());
                if (made % (decisions / SPOT_CHECKS) == 0) {
                    Entry first = encoded.batch().entries().get(0);
                    spotChecks.add(
                            first instanceof Entry.Admit admit ? admit.decision() : ((Entry.Reject) first).decision());
                }
                if (archive != null && made == decisions) {
                    archive.finish();
                }
                if (logBytes - savedBytes >= RaftTuning.DEFAULT.checkpointBytes() || made == decisions) {
                    savedBytes = logBytes;
                    savedMs.join();
                    long start = System.nanoTime();
                    savedMs = history.checkpoint(
                                    checkpoints,
                                    new Position(1, made),
                                    ledger.snapshot(),
                                    new Checkpoint.Extras(activity.stored(), null, Terms.NONE))
                            .thenApply(saved -> (System.nanoTime() - start) / 1_000_000);
                }
                if (made % REPORT_EVERY == 0) {
                    if (tally.admitted() + tally.rejected() != made) {
                        throw new IllegalStateException("The leases do not fit. Hold fewer.");
                    }
                    System.out.printf(
                            "%d million: checkpoint %d ms, log %d B, other writes %d B, %s%n",
                            made / REPORT_EVERY,
                            savedMs.join(),
                            logBytes / made,
                            writtenBytes() / made,
                            threads.each(REPORT_EVERY));
                }
            }
        }
        reopen(working, requireNonNull(checkpoints.latest()), decisions, spotChecks, archive);
    }

    private static void reopen(
            Path working, Checkpoint last, long decisions, List<Decision> spotChecks, @Nullable FolderArchive archive)
            throws IOException {
        long storedBytes = last.manifest().files().values().stream()
                .mapToLong(Checksum::bytes)
                .sum();
        long start = System.nanoTime();
        last.verifyHistory();
        try (DiskHistory history = new DiskHistory(working, last, Throwable::printStackTrace)) {
            Decisions all = archive == null ? history : archive.behind(history)::find;
            long opened = System.nanoTime();
            for (Decision made : spotChecks) {
                if (!requireNonNull(all.find(made.id())).decision().equals(made)) {
                    throw new IllegalStateException(made.id() + " has another decision.");
                }
            }
            System.out.printf(
                    "stored %d B in %d files, opening %d ms, reading an old decision %d us, %s%n",
                    storedBytes / decisions,
                    last.manifest().files().size(),
                    (opened - start) / 1_000_000,
                    (System.nanoTime() - opened) / 1000 / spotChecks.size(),
                    history.size());
            if (archive != null) {
                System.out.println(archive.lookUpNewIds(history));
            }
        }
    }

    private static long writtenBytes() throws IOException {
        return Files.readAllLines(Path.of("/proc/self/io")).stream()
                .filter(line -> line.startsWith("wchar: "))
                .mapToLong(line -> Long.parseLong(line.substring("wchar: ".length())))
                .sum();
    }

    /** Each admission ends a live lease that is drawn at random, so that some live much longer than others. */
    private void propose(int liveLeases, boolean randomIds) {
        List<Sample> admitted = samples(0.01, Decision.Admission.class);
        List<Sample> refused = samples(3, Decision.Rejection.class);
        Random random = new Random(1);
        String[] live = new String[liveLeases];
        for (long seq = 0; ; seq++) {
            List<Entry> entries = new ArrayList<>();
            for (int count = 0; count < DECISIONS_PER_BATCH; count++) {
                List<Sample> samples = random.nextInt(10) < 3 ? refused : admitted;
                Sample sample = samples.get(random.nextInt(samples.size()));
                String key = randomIds
                        ? new UUID(random.nextLong(), random.nextLong()).toString()
                        : "c" + random.nextInt(16) + "-" + (seq * DECISIONS_PER_BATCH + count);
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
                Batch batch = new Batch(1, seq, System.currentTimeMillis(), entries);
                log.put((packs ? EncodedBatch.packed(batch) : EncodedBatch.smile(batch)).bytes());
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
