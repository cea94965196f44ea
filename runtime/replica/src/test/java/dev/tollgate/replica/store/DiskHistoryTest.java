package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.replica.Samples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskHistoryTest {
    private static final Snapshot LEDGER = Snapshot.founding(Samples.charter(3), 0);

    private static void fail(Throwable fault) {
        throw new AssertionError(fault);
    }

    /** IDs are looked up while they are unwritten, being written, written and restored from a checkpoint, in both forms. */
    @Property(tries = 10, seed = "1")
    void agreesWithTheHistoryOnTheHeap(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        DataFolder data = new DataFolder(Files.createTempDirectory("history"), Identity.of(LEDGER.charter(), "eu"));
        Checkpoints checkpoints = new Checkpoints(data);
        MemoryHistory expected = new MemoryHistory();
        for (int start = 1; start <= 3; start++) {
            try (DiskHistory history =
                    new DiskHistory(data.scratch().resolve("history"), checkpoints.latest(), DiskHistoryTest::fail)) {
                assertThat(history.events(0, 10_000)).isEqualTo(expected.events());
                for (int step = 0; step < 400; step++) {
                    String id = "q" + random.nextInt(400);
                    history.expect("q" + random.nextInt(400));
                    assertThat(history.find(id)).isEqualTo(expected.find(id));
                    next(id, expected, random)
                            .ifPresent(event -> List.of(history, expected).forEach(h -> h.append(event)));
                    if (random.nextInt(5) == 0) {
                        history.endBatch(anyLevel(random), random.nextBoolean());
                    }
                    assertThat(history.find(id)).isEqualTo(expected.find(id));
                }
                history.endBatch();
                assertThat(history.events(7, 5)).isEqualTo(expected.events().subList(7, 12));
                assertThat(history.events(Long.MAX_VALUE, 5)).isEmpty();
                CompletableFuture<Checkpoint> saved = history.checkpoint(checkpoints, new Position(1, start), LEDGER);
                next("after", expected, random).ifPresent(history::append);
                history.endBatch();
                saved.join();
            }
        }
        Folders.delete(data.root());
    }

    private static EncodedBatch anyLevel(Random random) {
        return EncodedBatch.of(
                Batch.opening(1, random.nextInt(1500)), random.nextBoolean() ? FeatureLevel.ONE : FeatureLevel.TWO);
    }

    /** The checkpoint that it takes over has leases that are live, and others begin and end afterwards. */
    @Property(tries = 5, seed = "1")
    void agreesStillOnAnothersFiles(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        Path root = Files.createTempDirectory("history");
        Checkpoints checkpoints = new Checkpoints(new DataFolder(root, Identity.of(LEDGER.charter(), "eu")));
        Files.createDirectories(root.resolve("scratch"));
        MemoryHistory expected = new MemoryHistory();
        try (DiskHistory own = new DiskHistory(root.resolve("own"), null, DiskHistoryTest::fail);
                DiskHistory other = new DiskHistory(root.resolve("other"), null, DiskHistoryTest::fail)) {
            decide(random, expected, own, other);
            Checkpoint good =
                    other.checkpoint(checkpoints, new Position(1, 1), LEDGER).join();
            decide(random, expected, own);
            assertThat(own.rebase(good)).isTrue();
            decide(random, expected, own);
            own.checkpoint(checkpoints, new Position(1, 2), LEDGER).join();
        }
        try (DiskHistory restarted =
                new DiskHistory(root.resolve("own"), checkpoints.latest(), DiskHistoryTest::fail)) {
            decide(random, expected, restarted);
        }
        Folders.delete(root);
    }

    private static void decide(Random random, MemoryHistory expected, DiskHistory... histories) {
        for (int step = 0; step < 400; step++) {
            next("q" + random.nextInt(1000), expected, random).ifPresent(event -> {
                expected.append(event);
                List.of(histories).forEach(history -> history.append(event));
            });
        }
        for (DiskHistory history : histories) {
            history.endBatch(anyLevel(random), false);
            assertThat(history.events(0, 10_000)).isEqualTo(expected.events());
            for (int id = 0; id < 1000; id++) {
                assertThat(history.find("q" + id)).isEqualTo(expected.find("q" + id));
            }
        }
    }

    /** So many that the filter of IDs is loaded in several steps, and events fill many pages. */
    @Test
    void findsEveryIdAfterARestart(@TempDir Path root) throws IOException {
        DataFolder data = new DataFolder(root, Identity.of(LEDGER.charter(), "eu"));
        Checkpoints checkpoints = new Checkpoints(data);
        MemoryHistory expected = new MemoryHistory();
        List<String> ids = IntStream.range(0, 25_000).mapToObj(id -> "q" + id).toList();
        try (DiskHistory history = new DiskHistory(data.scratch().resolve("history"), null, DiskHistoryTest::fail)) {
            Query query = Samples.query("q");
            for (String id : ids) {
                Decision.Rejection no = new Decision.Rejection(id, Reasons.CANCELLED, false, null, List.of(), "No.");
                expected.append(
                        new Event.Reject(expected.events().size() + 1L, Instant.EPOCH, id, query.withId(id), no));
            }
            expected.events().forEach(history::append);
            history.endBatch();
            history.checkpoint(checkpoints, new Position(1, 1), LEDGER).join();
        }
        try (DiskHistory history =
                new DiskHistory(data.scratch().resolve("history"), checkpoints.latest(), DiskHistoryTest::fail)) {
            for (int round = 0; round < 2; round++) {
                assertThat(ids).allMatch(id -> expected.find(id).equals(history.find(id)));
            }
            assertThat(history.events(1234, 2000)).isEqualTo(expected.events().subList(1234, 3234));
        }
    }

    private static Optional<Event> next(String id, MemoryHistory history, Random random) {
        long seq = history.events().size() + 1L;
        Decided decided = history.find(id);
        if (decided != null) {
            Lease.State cause = List.of(Lease.State.COMPLETED, Lease.State.CANCELLED, Lease.State.EXPIRED)
                    .get(random.nextInt(3));
            return decided.settled()
                    ? Optional.empty()
                    : Optional.of(new Event.Release(seq, Instant.EPOCH, id, cause, null));
        }
        Decision.Rejection rejection = new Decision.Rejection(id, Reasons.CANCELLED, false, null, List.of(), "No.");
        return Optional.of(
                random.nextBoolean()
                        ? new Event.Admit(seq, Instant.EPOCH, id, Samples.query(id), Samples.admission(id))
                        : new Event.Reject(seq, Instant.EPOCH, id, null, rejection));
    }

    @Test
    void afterOneFailureItAnswersNothing(@TempDir Path root) throws IOException {
        DataFolder data = new DataFolder(root, Identity.of(LEDGER.charter(), "eu"));
        Files.createFile(data.raft());
        CompletableFuture<Throwable> told = new CompletableFuture<>();
        try (DiskHistory history = new DiskHistory(data.scratch().resolve("history"), null, told::complete)) {
            assertThat(history.checkpoint(new Checkpoints(data), new Position(1, 1), LEDGER))
                    .failsWithin(Duration.ofSeconds(30));
            assertThat(told).isCompleted();
            assertThatThrownBy(() -> history.find("q")).isInstanceOf(IllegalStateException.class);
        }
    }
}
