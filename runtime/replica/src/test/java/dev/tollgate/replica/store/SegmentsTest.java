package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.ledger.Batch;
import dev.tollgate.ledger.Decided;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.model.Actual;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.replica.TestCell;
import dev.tollgate.testing.RandomRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentsTest {
    private static final int SEGMENT_BYTES = 600;
    private static final int EVENTS = 14;

    @TempDir
    Path root;

    @Property(tries = 30, seed = "1")
    void everyFieldOfEveryPackedEventComesBack(@ForAll long seed, @ForAll boolean fromTheLog) {
        Random random = new Random(seed);
        RandomRecords records = new RandomRecords(seed);
        List<Entry> entries = new ArrayList<>();
        List<Event> events = new ArrayList<>();
        for (long seq = 5; seq < 300; seq++) {
            Instant time = Instant.ofEpochMilli(random.nextInt()).plusNanos(random.nextInt(20) == 0 ? 1 : 0);
            Entry.Admit yes = records.next(Entry.Admit.class);
            Entry.Reject no = records.next(Entry.Reject.class);
            // Most are as entries that the ledger refused, and a few events have no entry.
            entries.addAll(random.nextInt(10) == 0 ? List.of() : List.of(yes, no));
            Instant wholeMs = Instant.ofEpochMilli(time.toEpochMilli());
            events.add(
                    switch (random.nextInt(6)) {
                        case 0 ->
                            records.next(
                                    Event.Admit.class,
                                    seq,
                                    wholeMs,
                                    yes.decision().id(),
                                    yes.query(),
                                    yes.decision());
                        case 1 ->
                            records.next(
                                    Event.Reject.class, seq, time, no.decision().id(), no.query(), no.decision());
                        case 2 -> new Event.Reject(seq, time, "id", null, no.decision());
                        case 3 -> records.next(Event.Release.class, seq, time);
                        case 4 -> records.next(Event.Loan.class, seq, time);
                        default -> records.next(Event.Fence.class, seq, time);
                    });
        }

        List<EventBlock> blocks =
                BlockPacker.pack(events, fromTheLog ? EncodedBatch.packed(new Batch(1, 1, 0, entries)) : null);

        assertThat(blocks.stream().flatMap(block -> block.events().stream())).isEqualTo(events);
    }

    @Test
    void aDecisionIsCopiedFromTheLogAndNotPackedAgain() {
        Event.Admit event = Histories.admit(1);
        EncodedBatch logged =
                EncodedBatch.packed(new Batch(1, 1, 0, List.of(new Entry.Admit(event.query(), event.decision()))));
        // The threshold comes last.
        logged.bytes()[logged.slices().get(0).to() - 1] = 2 << 3;

        assertThat(((Event.Admit) BlockPacker.pack(List.of(event), logged)
                                .get(0)
                                .events()
                                .get(0))
                        .decision()
                        .threshold())
                .isEqualTo(2);
    }

    @Test
    void aSealedSegmentSaysWhoseItIsAndIsReadAlone() throws IOException {
        Path copy = Files.copy(
                file(saved(Histories.folder(root.resolve("r")), Histories.OWNER), ".events"), root.resolve("copy"));

        SegmentReader segment = SegmentReader.sealed(new SegmentBytes.OnDisk(copy));

        assertThat(segment.owner()).isEqualTo(Histories.OWNER);
        assertThat(segment.firstSeq()).isEqualTo(1);
        assertThat(segment.blocksFrom(1).stream().flatMap(block -> block.events().stream()))
                .hasSizeGreaterThan(1)
                .isEqualTo(LongStream.rangeClosed(1, segment.lastSeq())
                        .mapToObj(Histories::admit)
                        .toList());
    }

    @ParameterizedTest
    @CsvSource({".events, 3", ".ids, 37", "open-segment, 3"})
    void aFlippedBitAnywhereIsFoundAndNeverHidesOrChangesADecision(String kind, int stride) throws IOException {
        DataFolder data = Histories.folder(root);
        Checkpoint saved = saved(data, Histories.OWNER);
        Path file = file(saved, kind);
        byte[] whole = Files.readAllBytes(file);
        // In a filter, only a bit that is lost could hide an ID.
        for (int at = 0; at < whole.length; at++) {
            if (at % stride == 0 || (kind.equals(".ids") && Integer.bitCount(whole[at] & 0xFF) == 1)) {
                byte[] damaged = whole.clone();
                damaged[at] ^= (byte) Math.max(1, Integer.lowestOneBit(whole[at] & 0xFF));
                Files.write(file, damaged);
                assertFoundAndNamed(data, saved, file);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".events", ".ids", "open-segment"})
    void aFileThatIsForeignZeroedCutOrMissingIsFoundAndNeverHidesADecision(String kind) throws IOException {
        DataFolder data = Histories.folder(root.resolve("own"));
        Checkpoint saved = saved(data, Histories.OWNER);
        Checkpoint twin = saved(Histories.folder(root.resolve("twin")), new HistoryOwner("cluster", "eu", 8));
        Path file = file(saved, kind);
        byte[] whole = Files.readAllBytes(file);
        for (byte[] wrong : List.of(
                Files.readAllBytes(file(twin, kind)), new byte[whole.length], Arrays.copyOf(whole, whole.length - 9))) {
            Files.write(file, wrong);
            assertThat(assertFoundAndNamed(data, saved, file))
                    .as("a read fails")
                    .isTrue();
        }
        Files.delete(file);
        assertThat(assertFoundAndNamed(data, saved, file)).as("a read fails").isTrue();
    }

    /** Returns whether a read met the damage. It skips the checks of a start, as damage may come after them. */
    private static boolean assertFoundAndNamed(DataFolder data, Checkpoint saved, Path file) {
        String name = file.getFileName().toString();
        assertThatThrownBy(saved::verify).hasMessageContaining(name);
        try (DiskHistory history = open(data, saved)) {
            for (int seq = 1; seq <= EVENTS; seq++) {
                assertThat(history.peek("q" + seq)).isEqualTo(new Outcome.Settled(null));
                Event.Admit event = Histories.admit(seq);
                assertThat(history.find("q" + seq)).isEqualTo(new Decided(event.query(), event.decision(), null));
            }
            return false;
        } catch (IOException | IllegalStateException refused) {
            assertThat(refused).hasStackTraceContaining(name);
            return true;
        }
    }

    @Test
    void aStartThatMissesASegmentSetsTheRestAsideAndDeletesNone() throws IOException {
        DataFolder data = Histories.folder(root);
        Files.delete(file(saved(data, Histories.OWNER), ".events"));
        List<Path> rest = Folders.list(data.history());

        try (Seal seal = Seal.open(data)) {
            assertThat(Folders.list(Inspection.of(data, seal).resolve("history")))
                    .hasSameSizeAs(rest);
        }

        assertThat(new Checkpoints(data).latest()).isNull();
        new Checkpoints(data).dropAllBut(2);
        assertThat(Folders.list(data.history())).isNotEmpty().isEqualTo(rest);
    }

    @Test
    void segmentsThatEndBeforeTheLedgerOrHaveAHoleAreNeverSigned() throws IOException {
        DataFolder data = Histories.folder(root);
        Checkpoint saved = saved(data, Histories.OWNER);
        try (DiskHistory history = open(data, saved)) {
            assertThatThrownBy(() -> Histories.save(history, data, 20)).hasStackTraceContaining("lacks event 15 of 20");
        }
        try (DiskHistory history = open(data, saved)) {
            Histories.admit(history, 16, 20);
            assertThatThrownBy(() -> Histories.save(history, data, 20)).hasCauseInstanceOf(IllegalStateException.class);
        }
        assertThat(new Checkpoints(data).latestPosition()).isEqualTo(saved.position());
    }

    @Test
    void checkpointsStayAsSmallAndRunsFewWhileTheHistoryGrows() throws IOException {
        DataFolder data = Histories.folder(root);
        try (DiskHistory history = new DiskHistory(data.scratch().resolve("history"), null, 30_000, fault -> {})) {
            history.useSegments(Histories.OWNER);
            for (int last = 200; last <= 10_000; last += 200) {
                Histories.admit(history, last - 199, last);
                assertThat(Histories.save(history, data, last).files()).hasSize(4);
            }
            TestCell.awaitTrue(() -> history.size().indexRuns() <= 15);
            Histories.admit(history, 10_001, 10_001);
            Checkpoint before = Histories.save(history, data, 10_001);
            Histories.admit(history, 10_002, 10_002);
            Checkpoint latest = Histories.save(history, data, 10_002);

            assertThat(history.size().sealedSegments()).isGreaterThan(30);
            assertThat(Folders.list(data.history()))
                    .hasSameElementsAs(Stream.concat(before.sharedFiles().stream(), latest.sharedFiles().stream())
                            .toList());
            for (int seq = 1; seq <= 10_002; seq++) {
                assertThat(history.find("q" + seq).decision().id()).isEqualTo("q" + seq);
                assertThat(history.peek("other" + seq)).isNull();
            }
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aClosedHistoryKeepsNoFileMapped() throws IOException {
        DataFolder data = Histories.folder(root);
        try (DiskHistory history = open(data, saved(data, Histories.OWNER))) {
            assertThat(Files.readString(Path.of("/proc/self/maps")))
                    .contains(data.history().toString());
        }
        assertThat(Files.readString(Path.of("/proc/self/maps")))
                .doesNotContain(data.history().toString());
    }

    @Test
    void aMigrationGoesOnFromEachCheckpointAndEndsWithNoTables() throws IOException {
        DataFolder data = Histories.folder(root);
        long last = 1500;
        Checkpoint saved;
        try (DiskHistory history = open(data, null)) {
            Histories.admit(history, 1, last);
            saved = Histories.save(history, data, last);
        }
        long leftBefore = last;
        while (saved.files().stream().anyMatch(Checkpoint::isTable)) {
            try (DiskHistory history = open(data, saved)) {
                history.useSegments(Histories.OWNER);
                history.append(
                        new Event.Release(++last, Instant.EPOCH, "q" + (last - 1500), Lease.State.EXPIRED, null));
                history.endBatch();
                assertThat(history.events(last - 1, 1)).hasSize(1);
                long left = history.size().unmigratedEvents();
                assertThat(left).isLessThanOrEqualTo(leftBefore);
                while (left > 0 && history.size().unmigratedEvents() == left) {
                    assertThat(history.find("q1").ending()).isEqualTo(Lease.State.EXPIRED);
                }
                leftBefore = history.size().unmigratedEvents();
                saved = Histories.save(history, data, last);
                saved.verify();
            }
        }
        try (DiskHistory history = open(data, saved)) {
            assertThat(Histories.all(history)).hasSize((int) last);
            for (int seq = 1; seq <= 1500; seq++) {
                Event.Admit event = Histories.admit(seq);
                assertThat(history.find("q" + seq))
                        .isEqualTo(new Decided(
                                event.query(), event.decision(), seq <= last - 1500 ? Lease.State.EXPIRED : null));
            }
        }
    }

    @Test
    void oldEventsAndAdmissionsReadTheSameBeforeDuringAndAfterAMigration() throws IOException {
        DataFolder data = Histories.folder(root);
        try (DiskHistory history = open(data, null)) {
            Histories.admit(history, 1, 1500);
            assertReadsBack(history, 1500);
            history.useSegments(Histories.OWNER);
            Histories.admit(history, 1501, 1600);
            history.append(new Event.Release(1601, Instant.EPOCH, "q7", Lease.State.EXPIRED, null));
            history.endBatch();

            TestCell.awaitTrue(() -> {
                assertReadsBack(history, 1600);
                return history.size().unmigratedEvents() == 0;
            });
            Histories.save(history, data, 1601);
        }
        try (DiskHistory history = open(data, new Checkpoints(data).latest())) {
            assertReadsBack(history, 1600);
        }
    }

    private static void assertReadsBack(DiskHistory history, long lastSeq) {
        for (long seq = lastSeq; seq > 0; ) {
            List<Event> page = history.eventsBackFrom(seq, 333);
            assertThat(page).hasSizeBetween(1, 333);
            for (Event event : page) {
                assertThat(event).isEqualTo(Histories.admit(seq--));
            }
        }
        for (long seq : new long[] {1, 7, 1500, lastSeq}) {
            assertThat(history.admittedAt("q" + seq)).contains(Instant.EPOCH);
            assertThat(history.admission("q" + seq)).isEqualTo(Histories.admit(seq));
        }
        assertThat(history.admission("new")).isNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReportComesBackFromSegmentsAndIsNoDecision(boolean migrated) throws IOException {
        DataFolder data = Histories.folder(root);
        Event.Report report = new Event.Report(2, Instant.ofEpochMilli(77), "q1", new Actual(1.5, 1 / 3.0));
        try (DiskHistory history = open(data, null)) {
            if (!migrated) {
                history.useSegments(Histories.OWNER);
            }
            Histories.admit(history, 1, 1);
            history.append(report);
            history.endBatch();
            history.useSegments(Histories.OWNER);
            Histories.admit(history, 3, EVENTS);
            history.events(0, 1);
            TestCell.awaitTrue(() -> history.size().unmigratedEvents() == 0);
            Histories.save(history, data, EVENTS);
        }

        try (DiskHistory history = open(data, new Checkpoints(data).latest())) {
            List<Event> inSegments = new ArrayList<>();
            history.inSegments(store -> store.blocksFrom(2).get(0).read(2, inSegments::add), false);
            assertThat(inSegments).startsWith(report);
            assertThat(history.find("q1").settled()).isFalse();
            assertThat(history.admission("q1")).isEqualTo(Histories.admit(1));
        }
    }

    @Test
    void aPartedCheckpointKeepsItsSegmentsOnceItIsReplaced() throws IOException {
        DataFolder data = Histories.folder(root);
        Checkpoint parted = saved(data, Histories.OWNER);
        Checkpoints checkpoints = new Checkpoints(data);

        checkpoints.keepAsParted();
        try (DiskHistory other = open(data, null)) {
            other.useSegments(new HistoryOwner("cluster", "eu", 8));
            Histories.admit(other, 1, EVENTS + 1);
            Histories.save(other, data, EVENTS + 1);
        }
        checkpoints.dropAllBut(1);

        assertThat(parted.sharedFiles()).isNotEmpty().noneMatch(Files::exists);
        Checkpoint kept = Checkpoint.at(
                Files.move(data.parted(), root.resolve(parted.folder().getFileName())));
        kept.verify();
        try (DiskHistory history = open(data, kept)) {
            assertThat(Histories.all(history)).hasSize(EVENTS);
        }
    }

    @Test
    void aRunThatWasMergedAcrossTheEndOfTheTablesIsNoHole() throws IOException {
        Checksum any = new Checksum(0, 0);
        HistoryFile open = new HistoryFile(11, 20, 0, any);

        new SegmentList(Histories.OWNER, 10, List.of(), open, List.of(new HistoryFile(5, 20, 1, any)), List.of())
                .requireReach(root, 20);

        SegmentList holed = new SegmentList(
                Histories.OWNER, 10, List.of(), open, List.of(new HistoryFile(12, 20, 1, any)), List.of());
        assertThatThrownBy(() -> holed.requireReach(root, 20)).hasMessageContaining("index of IDs lacks event 11");
    }

    private static DiskHistory open(DataFolder data, Checkpoint from) throws IOException {
        return new DiskHistory(data.scratch().resolve("history"), from, SEGMENT_BYTES, fault -> {});
    }

    private static Checkpoint saved(DataFolder data, HistoryOwner owner) throws IOException {
        try (DiskHistory history = open(data, null)) {
            history.useSegments(owner);
            Histories.admit(history, 1, EVENTS);
            return Histories.save(history, data, EVENTS);
        }
    }

    private static Path file(Checkpoint checkpoint, String kind) {
        return checkpoint.path(checkpoint.fileNames().stream()
                .filter(name -> name.endsWith(kind))
                .sorted()
                .findFirst()
                .orElseThrow());
    }
}
