package dev.tollgate.testbed.bench;

import dev.tollgate.analysis.workload.Workload;
import dev.tollgate.deploy.ClusterFile;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.ledger.Tally;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.QueryId;
import dev.tollgate.model.Topology;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.DiskHistory;
import dev.tollgate.replica.store.Folders;
import dev.tollgate.replica.store.HistoryOwner;
import dev.tollgate.replica.store.Identity;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Terms;
import dev.tollgate.testbed.cluster.LocalCluster;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A long history for one cell, written straight to the store. It repeats the admissions of a replay under new IDs,
 * each with its release.
 */
final class Past {
    private static final int PAGE = 2000;
    private static final double SAMPLE_QUERIES = 100_000;
    /** Beyond the log of a cluster that has only just started. */
    private static final Position POSITION = new Position(1, 1_000_000);

    private record Sample(Query query, Decision.Admission admission) {}

    private final Checkpoint checkpoint;

    private Past(Checkpoint checkpoint) {
        this.checkpoint = checkpoint;
    }

    /** It takes up what an earlier call left in the folder. */
    static Past make(Trial trial, ClusterConfig config, Path folder) throws IOException {
        DataFolder data = new DataFolder(
                folder.resolve("stored-" + trial.stored),
                Identity.of(config, config.cells().get(0).name()));
        try (Closeable claim = data.claim()) {
            Checkpoint made = new Checkpoints(data).latest();
            return new Past(made != null ? made : fill(data, config, samples(trial, config.topology()), trial.stored));
        }
    }

    long events() throws IOException {
        return checkpoint.ledger().lastSeq();
    }

    double bytesEach() throws IOException {
        return (double) Stream.concat(checkpoint.files().stream(), checkpoint.sharedFiles().stream())
                        .mapToLong(file -> file.toFile().length())
                        .sum()
                / checkpoint.ledger().log().tally().admitted();
    }

    /** Stops the replicas, and starts them again with this history. */
    void install(LocalCluster cluster) throws IOException, InterruptedException {
        List<ClusterFile.Node> replicas = Restarts.replicas(cluster);
        cluster.kill(Restarts.names(replicas));
        for (ClusterFile.Node replica : replicas) {
            DataFolder data = DataFolder.existing(Path.of(replica.dataDir()));
            Folders.link(checkpoint.sharedFiles(), data.history());
            Folders.link(
                    checkpoint.files(),
                    data.checkpoints().resolve(checkpoint.folder().getFileName()));
        }
        cluster.start(line -> {});
    }

    private static List<Sample> samples(Trial trial, Topology topology) {
        List<Sample> samples = new ArrayList<>();
        Workload workload = trial.workload(topology).withSeconds(SAMPLE_QUERIES / trial.rate);
        Replays.run(topology, Drive.stream(workload).toList(), (line, decision) -> {
            if (decision instanceof Decision.Admission admission) {
                samples.add(new Sample(line.query(), admission));
            }
        });
        return samples;
    }

    private static Checkpoint fill(DataFolder data, ClusterConfig config, List<Sample> samples, long count)
            throws IOException {
        try (DiskHistory history = new DiskHistory(data.scratch().resolve("history"), null, fault -> {})) {
            history.useSegments(
                    new HistoryOwner(data.identity().cluster(), data.identity().cell(), Terms.NO_STAMP));
            history.append(new Event.Amend(1, Instant.EPOCH, config));
            for (long first = 0; first < count; first += PAGE) {
                LongStream.range(first, Math.min(count, first + PAGE))
                        .parallel()
                        .mapToObj(number -> life(number, samples.get((int) (number % samples.size()))))
                        .toList()
                        .forEach(events -> events.forEach(history::append));
                history.endBatch();
            }
            Snapshot empty = Snapshot.founding(config, 0);
            Snapshot ledger = new Snapshot(
                    new Snapshot.LogSection(
                            empty.log().epoch(),
                            0,
                            new Tally(1 + 2 * count, count, 0),
                            0,
                            empty.log().progress(),
                            null),
                    empty.topology(),
                    empty.queries(),
                    empty.loans(),
                    0,
                    List.of(),
                    List.of());
            return history.checkpoint(new Checkpoints(data), POSITION, ledger).join();
        }
    }

    /** The IDs are scattered over the whole index, so that no look-up can pass a file by. */
    private static List<Event> life(long number, Sample sample) {
        String id = Long.toString((number * 0x9E3779B97F4A7C15L) >>> 1, Character.MAX_RADIX) + "@"
                + QueryId.siteOf(sample.query.id());
        Instant time = Instant.ofEpochMilli(System.currentTimeMillis());
        Decision.Admission admission = new Decision.Admission(
                id, sample.admission.placement(), sample.admission.cost(), sample.admission.threshold());
        return List.of(
                new Event.Admit(2 + 2 * number, time, id, sample.query.withId(id), admission),
                new Event.Release(3 + 2 * number, time, id, Lease.State.COMPLETED, null));
    }
}
