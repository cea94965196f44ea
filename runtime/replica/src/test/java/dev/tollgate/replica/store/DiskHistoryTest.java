package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.MemoryHistory;
import dev.tollgate.ledger.Snapshot;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.model.Query;
import dev.tollgate.model.Reasons;
import dev.tollgate.replica.Samples;
import dev.tollgate.testing.RandomRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DiskHistoryTest {
    private static final Snapshot LEDGER = Snapshot.founding(Samples.charter(3), 0);

    private static void fail(Throwable fault) {
        throw new AssertionError(fault);
    }

    /** IDs are looked up while they are unwritten, being written, written and restored from a checkpoint. */
    @Property(tries = 10, seed = "1")
    void tablesAgreeWithTheHistoryOnTheHeap(@ForAll long seed) throws IOException {
        agree(seed, Integer.MAX_VALUE);
    }

    @Property(tries = 10, seed = "1")
    void segmentsAgreeWithTheHistoryOnTheHeap(@ForAll long seed) throws IOException {
        agree(seed, 0);
    }

    @Property(tries = 20, seed = "1")
    void aHistoryThatIsBeingMigratedAgreesWithTheOneOnTheHeap(@ForAll long seed) throws IOException {
        agree(seed, 50 + new Random(seed).nextInt(500));
    }

    private static void agree(long seed, int eventsInTables) throws IOException {
        Random random = new Random(seed);
        DataFolder data = new DataFolder(Files.createTempDirectory("history"), Identity.of(LEDGER.charter(), "eu"));
        Checkpoints checkpoints = new Checkpoints(data);
        MemoryHistory expected = new MemoryHistory();
        for (int start = 1; start <= 3; start++) {
            try (DiskHistory history = new DiskHistory(
                    data.scratch().resolve("history"), checkpoints.latest(), 1000, DiskHistoryTest::fail)) {
                assertThat(eventsInTables == Integer.MAX_VALUE ? history.events(0, 10_000) : Histories.all(history))
                        .isEqualTo(expected.events());
                for (int step = 0; step < 400; step++) {
                    if (expected.events().size() >= eventsInTables) {
                        history.useSegments(Histories.OWNER);
                    }
                    String id = "q" + random.nextInt(400);
                    history.expect("q" + random.nextInt(400));
                    assertThat(history.find(id)).isEqualTo(expected.find(id));
                    assertThat(history.peek(id)).isEqualTo(expected.peek(id));
                    history.lookAhead(admitting(List.of(id, "q" + step)));
                    if (eventsInTables == 0 && start > 1) {
                        assertThat(history.isSurelyNew(id)).isEqualTo(expected.find(id) == null);
                    }
                    next(id, expected, random)
                            .ifPresent(event -> List.of(history, expected).forEach(h -> h.append(event)));
                    assertThat(List.of(id, "q" + step))
                            .noneMatch(asked -> history.isSurelyNew(asked) && expected.find(asked) != null);
                    if (random.nextInt(5) == 0) {
                        history.endBatch();
                    }
                    assertThat(history.find(id)).isEqualTo(expected.find(id));
                    assertThat(history.peek(id)).isEqualTo(expected.peek(id));
                }
                history.endBatch();
                assertThat(history.events(7, 5)).isEqualTo(expected.events().subList(7, 12));
                assertThat(history.eventsBackFrom(12, 5)).hasSize(5).isEqualTo(expected.eventsBackFrom(12, 5));
                assertThat(history.eventsBackFrom(3, 5)).extracting(Event::seq).containsExactly(3L, 2L, 1L);
                assertThat(history.events(Long.MAX_VALUE, 5)).isEmpty();
                CompletableFuture<Checkpoint> saved = history.checkpoint(checkpoints, new Position(1, start), LEDGER);
                next("after", expected, random).ifPresent(history::append);
                history.endBatch();
                saved.join();
            }
        }
        Folders.delete(data.root());
    }

    private static Batch admitting(List<String> ids) {
        return new Batch(
                1,
                1,
                0,
                ids.stream()
                        .<Entry>map(id -> new Entry.Admit(Samples.query(id), Samples.admission(id)))
                        .toList());
    }

    @Test
    @Timeout(60)
    void aLoneBatchIsWrittenThoughNobodyAsksAndALongOneIsLookedUpWhole(@TempDir Path root) throws Exception {
        try (DiskHistory history = new DiskHistory(root.resolve("history"), null, DiskHistoryTest::fail)) {
            history.useSegments(Histories.OWNER);
            List<String> ids =
                    IntStream.range(0, 200).mapToObj(number -> "q" + number).toList();
            for (int seq = 1; seq <= 100; seq++) {
                String id = ids.get(2 * seq - 1);
                history.append(new Event.Admit(seq, Instant.EPOCH, id, Samples.query(id), Samples.admission(id)));
                history.endBatch();
                while (seq % 50 == 0 && history.admission(id) == null) {
                    Thread.sleep(1);
                }
            }
            history.lookAhead(admitting(ids));
            assertThat(ids).allMatch(id -> history.isSurelyNew(id) == (ids.indexOf(id) % 2 == 0));
        }
    }

    @Property(tries = 100, seed = "1")
    void everyFieldOfALiveLeaseComesBack(@ForAll long seed) {
        Entry.Admit admit = new RandomRecords(seed).next(Entry.Admit.class);
        Decided admitted = new Decided(admit.query(), admit.decision(), null);
        LeaseCodec codec = new LeaseCodec();
        assertThat(codec.unpack(codec.pack(admitted))).isEqualTo(admitted);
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

    @Test
    void aPageOfLargeEventsIsShort(@TempDir Path root) throws IOException {
        Map<String, String> labels = new HashMap<>();
        for (int label = 0; label < Query.MAX_LABELS; label++) {
            labels.put("k" + label, label + "x".repeat(1000));
        }
        try (DiskHistory history = new DiskHistory(root.resolve("history"), null, DiskHistoryTest::fail)) {
            for (int seq = 1; seq <= 100; seq++) {
                String id = "q" + seq;
                history.append(new Event.Admit(
                        seq, Instant.EPOCH, id, Samples.query(id).withLabels(labels), Samples.admission(id)));
                history.endBatch();
            }
            List<Event> all = new ArrayList<>();
            while (all.size() < 100) {
                List<Event> page = history.events(all.size(), 10_000);
                assertThat(page.size()).isBetween(1, 20);
                all.addAll(page);
            }
            assertThat(all).extracting(Event::seq).isSorted().doesNotHaveDuplicates();
            assertThat(history.events(100, 10_000)).isEmpty();
        }
    }
}
