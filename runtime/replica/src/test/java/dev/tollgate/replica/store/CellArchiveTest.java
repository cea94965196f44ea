package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tollgate.ledger.ArchiveException;
import dev.tollgate.ledger.ArchiveMark;
import dev.tollgate.model.ArchivedCell;
import dev.tollgate.model.Chronology;
import dev.tollgate.model.DateCorrection;
import dev.tollgate.model.Event;
import dev.tollgate.model.Lease;
import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.TestCell;
import dev.tollgate.replica.archive.EarlierGenerations;
import dev.tollgate.replica.archive.RestoreNotes;
import dev.tollgate.replica.archive.WholeHistory;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CellArchiveTest {
    @TempDir
    Path root;

    private final List<Throwable> faults = new CopyOnWriteArrayList<>();
    private DataFolder data;
    private DiskHistory history;
    private ObjectStore store;
    private ArchiveMark logged;
    private long lastSeq;
    private long agreedSeq = Long.MAX_VALUE;
    private long confirmedSeq = Long.MAX_VALUE;

    @BeforeEach
    void open() throws IOException {
        data = Histories.folder(root.resolve("data"));
        store = ObjectStore.open("file://" + Files.createDirectory(root.resolve("store")), null);
        history = new DiskHistory(data.scratch().resolve("history"), null, 2000, faults::add);
        history.useSegments(Histories.OWNER);
    }

    @AfterEach
    void close() {
        history.close();
        assertThat(faults).isEmpty();
    }

    @Test
    void theStoreAloneGivesEveryEventAndEachSegmentsIds() throws IOException {
        ArchiveWriter writer = leader(1, 0);
        for (int round = 0; round < 70; round++) {
            settle(1);
            uploadAll(writer);
        }

        CellArchive found = CellArchive.find(store, "id", "eu").get(0);
        assertThat(found.lastSeq()).isEqualTo(lastSeq);
        assertThat(all(found)).isEqualTo(Histories.all(history));
        assertThat(found.list(CellArchive.NEWEST)).hasSizeLessThan(12);
        try (IdRun ids = found.fetchIds(found.segments().get(0), root)) {
            assertThat(IdState.seq(new SearchCache().get(ids, IdKey.of("q3")))).isEqualTo(3);
        }
    }

    @Test
    void aRestoredHistoryEndsAtItsEventWhateverIsUploadedLater() throws IOException {
        ArchiveWriter writer = leader(1, 0);
        for (int round = 0; round < 12; round++) {
            settle(7);
            uploadAll(writer);
            // The last admission is kept, and its release is not.
            long keptSeq = lastSeq - 1;
            try (RestoredHistory restored = new RestoredHistory(archive(0), keptSeq, root.resolve("cache"))) {
                settle(round * 3);
                uploadAll(writer);
                restored.buildIndex();
                settle(round * 3);
                uploadAll(writer);

                for (long seq = 1; seq < keptSeq; seq += 2) {
                    assertThat(restored.find("q" + seq))
                            .isEqualTo(history.find("q" + seq))
                            .isNotNull();
                }
                assertThat(restored.find("q" + keptSeq).settled()).isFalse();
                assertThat(restored.find("q" + (keptSeq + 2))).isNull();
                assertThat(restored.events(keptSeq, 10)).isEmpty();
            }
        }
    }

    @Test
    void aRestoredHistoryCallsNoIdAbsentWhileAnObjectIsMissing() throws IOException {
        settle(200);
        uploadAll(leader(1, 0));
        Path ids = root.resolve("store")
                .resolve(
                        store.listAll(archive(0).folder(CellArchive.IDS)).get(1).key());
        Files.move(ids, root.resolve("aside"));
        ArchivedCell kept = ArchivedCell.of("eu", Histories.OWNER.generation(), 0, lastSeq);

        try (EarlierGenerations earlier = new EarlierGenerations(store, "id", root.resolve("cache"))) {
            assertThatThrownBy(() -> earlier.find(kept, "new")).isInstanceOf(ArchiveException.class);
            assertThat(earlier.unindexedEvents()).isPositive();

            Files.move(root.resolve("aside"), ids);
            TestCell.awaitTrue(() -> catchThrowable(() -> earlier.find(kept, "new")) == null);
            assertThat(earlier.find(kept, "new")).isNull();
            assertThat(earlier.find(kept, "q201")).isEqualTo(history.find("q201"));
        }
    }

    @Test
    void aRestoredHistoryKeepsTheCorrectionsOfItsDatesWhateverADeposedLeaderUploads() throws IOException {
        settle(5);
        uploadAll(leader(1, 0));
        List<DateCorrection> both = List.of(new DateCorrection(1, 3, 86_400_000), new DateCorrection(5, 7, -9));
        Chronology latest = new Chronology(
                both, List.of(new Chronology.Period(1, 2)), List.of(new Chronology.Period(3, 4)), List.of());
        new RestoreNotes(store).saveChronology(archive(0), 10, latest);
        new RestoreNotes(store).saveChronology(archive(0), 9, new Chronology(both.subList(0, 1), null, null, null));

        try (EarlierGenerations earlier = new EarlierGenerations(store, "id", root.resolve("cache"))) {
            assertThat(earlier.chronology(ArchivedCell.of("eu", Histories.OWNER.generation(), 0, lastSeq)))
                    .isEqualTo(latest);
        }
    }

    @Test
    void aDeposedLeadersLateUploadsAndDeletionsLoseNothing() throws IOException {
        List<ArchiveWriter> leaders = List.of(leader(1, 0), leader(2, 0));
        Random random = new Random(1);
        for (int round = 0; round < 40; round++) {
            settle(random.nextInt(6));
            ArchiveWriter one = leaders.get(random.nextInt(2));
            if (random.nextBoolean()) {
                one.listNewestAgain();
            }
            uploadAll(one);
            assertThat(all(archive(0))).isEqualTo(Histories.all(history));
        }
    }

    @Test
    void aBranchHidesWhatItsParentHasBeyondTheLoggedMark() throws IOException {
        ArchiveWriter first = leader(1, 0);
        settle(100);
        uploadAll(first);
        ArchiveMark restored = logged;
        settle(100);
        uploadAll(first);

        logged = restored;
        leader(100_000, 1);

        assertThat(CellArchive.find(store, "id", "eu").get(0).lastSeq()).isEqualTo(restored.lastSeq());
        assertThat(archive(0).lastSeq()).isEqualTo(lastSeq);
    }

    @Test
    void aDamagedMissingOrForeignSegmentIsNamed() throws IOException {
        settle(200);
        uploadAll(leader(1, 0));
        ArchivedSegment second = archive(0).segments().get(1);
        Path file = root.resolve("store").resolve(second.object().key());
        byte[] bytes = Files.readAllBytes(file);

        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
        assertNamed(second.object().key() + " is damaged");

        try (SegmentWriter twin = new SegmentWriter(root, new HistoryOwner("cluster", "eu", 8), second.firstSeq())) {
            twin.seal();
            Files.move(twin.file(), file, StandardCopyOption.REPLACE_EXISTING);
        }
        assertNamed("generation=8");

        Files.delete(file);
        assertNamed("the object with event " + second.firstSeq() + " is missing");
    }

    @Test
    void aSegmentThatIsDamagedOnTheDiskIsNotUploaded() throws IOException {
        settle(100);
        Path file = history.inSegments(segments -> segments.sealedWith(1), null).path();
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
        ArchiveWriter writer = leader(1, 0);

        assertThatThrownBy(writer::uploadSegment).isInstanceOf(DamagedFileException.class);
        assertThat(writer.uploaded().lastSeq()).isZero();
        assertThat(archive(0).segments()).isEmpty();
    }

    @Test
    void onlyTheSegmentOfALiveLeaseStaysOnTheDiskAndOnlyUntilItsReleaseIsArchived() throws IOException {
        ArchiveWriter writer = leader(1, 0);
        Histories.admit(history, 1, ++lastSeq);
        settle(300);
        archiveAndRestart(writer);
        assertThat(segmentsOnDisk()).hasSize(1);
        assertThat(history.find("q1").settled()).isFalse();
        assertThat(history.find("q2")).isNull();

        history.append(new Event.Release(++lastSeq, Instant.EPOCH, "q1", Lease.State.EXPIRED, null));
        for (int round = 0; round < 4; round++) {
            settle(100);
            archiveAndRestart(leader(2L + round, 0));
        }
        assertThat(segmentsOnDisk()).isEmpty();
        WholeHistory whole = new WholeHistory("eu", () -> history, () -> standing(1), store);
        assertThat(whole.find("q1").ending()).isEqualTo(Lease.State.EXPIRED);
        for (Event event : all(archive(0))) {
            if (event instanceof Event.Admit admit) {
                assertThat(whole.find(admit.id()).decision()).isEqualTo(admit.decision());
            }
        }
        assertThat(whole.mayBeArchived("q3")).isFalse();
    }

    @Test
    void anIdThatTheArchiveShouldHaveAndLacksNeverPassesForNew() throws IOException {
        Histories.admit(history, 1, ++lastSeq);
        settle(200);
        uploadAll(leader(1, 0));
        history.close();
        history = new DiskHistory(data.scratch().resolve("history"), null, 2000, faults::add);
        history.useSegments(Histories.OWNER);
        lastSeq = 0;
        settle(100);
        history.leaveToArchive(lastSeq);
        TestCell.awaitTrue(() -> history.trimmedSeq() > 0);
        // As if the store had been replaced after the check that allowed this.
        for (LocalSegment segment : history.inSegments(SegmentStore::unneeded, null)) {
            history.inSegments(segments -> segments.drop(segment), false);
        }
        assertThat(history.events(0, 1)).isEmpty();
        WholeHistory whole = new WholeHistory("eu", () -> history, () -> standing(1), store);

        assertThatThrownBy(() -> whole.find("q3")).hasMessageContaining("another history");
        assertThat(whole.mayBeArchived("q3")).isTrue();
    }

    @Test
    void aStartingReplicaHearsOfASealedSegmentThatIsAheadOfTheNewestEvents() throws IOException {
        ArchiveWriter writer = leader(1, 0);
        settle(1);
        uploadAll(writer);
        settle(100);
        writer.uploadSegment();

        assertThat(CellArchive.furthestCommit(store, standing(1)))
                .contains(standing(1).applied());
    }

    @Test
    void nothingCountsAsUploadedWhileAnEmptyFolderStandsInForTheStore() throws IOException {
        ArchiveWriter writer = leader(1, 0);
        settle(100);
        uploadAll(writer);
        unmount();

        assertThatThrownBy(writer::uploadNewest).hasMessageContaining("not the store");
        settle(100);
        assertThatThrownBy(writer::uploadSegment).hasMessageContaining("not the store");
        assertThatThrownBy(() -> leader(2, 0)).hasMessageContaining("not the store");
        assertThat(writer.uploaded()).isEqualTo(logged);
        assertThat(root.resolve("store")).isEmptyDirectory();

        remount();
        uploadAll(writer);
        assertThat(all(archive(0))).isEqualTo(Histories.all(history));
    }

    @Test
    void anUploadDoesNotCountIfTheStoreWasAwayFromTheWriteUntilItWasReadBack() throws IOException {
        leader(1, 0);
        ObjectStore real = store;
        store = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (proxy, method, arguments) -> {
                    boolean ofEvents = arguments[0].toString().endsWith(".events");
                    if (ofEvents && method.getName().equals("putIfAbsent")) {
                        unmount();
                    }
                    try {
                        return method.invoke(real, arguments);
                    } catch (InvocationTargetException thrown) {
                        throw thrown.getCause();
                    } finally {
                        if (ofEvents && method.getName().equals("stream")) {
                            remount();
                        }
                    }
                });
        ArchiveWriter writer = leader(2, 0);

        settle(1);
        assertThatThrownBy(writer::uploadNewest).hasMessageContaining(".events does not exist");
        settle(100);
        assertThatThrownBy(writer::uploadSegment).hasMessageContaining(".events does not exist");
        assertThat(writer.uploaded().lastSeq()).isZero();
    }

    @Test
    void noCopyIsDeletedWhileAnEmptyFolderStandsInForTheStore() throws IOException {
        settle(200);
        List<Event> events = Histories.all(history);
        archiveAndTrim(leader(1, 0));
        unmount();

        assertThatThrownBy(this::dropCopies).hasMessageContaining("not the store");
        assertThat(Histories.all(history)).isEqualTo(events);
        assertThat(root.resolve("store")).isEmptyDirectory();
    }

    @Test
    void whatTheStoreHasLostOrDamagedIsUploadedAgainBeforeItsCopyIsDeleted() throws IOException {
        settle(200);
        List<Event> events = Histories.all(history);
        archiveAndTrim(leader(1, 0));
        for (String kind : List.of(CellArchive.SEGMENTS, CellArchive.IDS)) {
            List<Path> objects =
                    Folders.list(root.resolve("store").resolve(archive(0).folder(kind)));
            Files.delete(objects.get(0));
            Files.write(objects.get(1), new byte[(int) Files.size(objects.get(1))]);
        }

        dropCopies();

        assertThat(history.size().sealedSegments()).isZero();
        assertThat(all(archive(0))).isEqualTo(events);
        for (ArchivedSegment segment : archive(0).segments()) {
            archive(0).fetchIds(segment, root).close();
        }
    }

    @Test
    void aReplicaWhoseSegmentsEndElsewhereFillsAHoleWithItsOwn() throws IOException {
        settle(200);
        uploadAll(leader(1, 0));
        CellArchive reader = archive(0);
        store.delete(reader.segments().get(0).object().key());
        history.close();
        history = new DiskHistory(data.scratch().resolve("history"), null, 700, faults::add);
        history.useSegments(Histories.OWNER);
        lastSeq = 0;
        settle(200);

        new LocalCopies(store, root.resolve("again")).mendArchive(history, standing(1), 0);

        assertThat(all(reader)).isEqualTo(Histories.all(history));
        try (RestoredHistory restored = new RestoredHistory(archive(0), lastSeq, root.resolve("cache"))) {
            restored.buildIndex();
            for (long seq = 1; seq < lastSeq; seq += 2) {
                assertThat(restored.find("q" + seq)).isEqualTo(history.find("q" + seq));
            }
        }
    }

    @Test
    void aLeaderUploadsNoEventThatTheOthersHaveYetToAgreeOn() throws IOException {
        ArchiveWriter writer = leader(1, 0);
        settle(100);
        agreedSeq = 0;
        uploadAll(writer);
        assertThat(archive(0).lastSeq()).isZero();

        agreedSeq = 120;
        while (writer.uploadSegment()) {}
        assertThat(archive(0).lastSeq()).isBetween(1L, 120L);

        for (long agreed : new long[] {196, 198, 200}) {
            agreedSeq = agreed;
            uploadAll(writer);

            assertThat(archive(0).lastSeq()).isEqualTo(agreed);
        }
    }

    @Test
    void aLeaderUploadsNothingThatTheOthersDisksDoNotConfirm() throws IOException {
        ArchiveWriter writer = leader(1, 0);
        List<ObjectInfo> before = store.listAll("");
        confirmedSeq = 0;

        settle(1);
        assertThatThrownBy(writer::uploadNewest).hasMessage("not confirmed");
        settle(100);
        assertThatThrownBy(writer::uploadSegment).hasMessage("not confirmed");
        assertThat(store.listAll("")).isEqualTo(before);

        confirmedSeq = Long.MAX_VALUE;
        uploadAll(writer);
        assertThat(all(archive(0))).isEqualTo(Histories.all(history));
    }

    @Test
    void aReplicaThatIsNotKnownToMatchItsLeaderNeitherUploadsNorDeletes() throws IOException {
        settle(200);
        archiveAndTrim(leader(1, 0));
        store.delete(archive(0).segments().get(0).object().key());
        List<ObjectInfo> before = store.listAll("");
        HistorySize size = history.size();
        agreedSeq = 0;

        dropCopies();
        new LocalCopies(store, root.resolve("again")).mendArchive(history, standing(1), 0);

        assertThat(store.listAll("")).isEqualTo(before);
        assertThat(history.size().sealedSegments()).isEqualTo(size.sealedSegments());
    }

    @ParameterizedTest
    @ValueSource(ints = {700, 2000})
    void otherEventsForAnArchivedRangeAreRefusedAndTheirCopiesKept(int segmentBytes) throws IOException {
        settle(200);
        List<Event> right = Histories.all(history);
        uploadAll(leader(1, 0));
        List<ObjectInfo> before = store.listAll("");
        history.close();
        history = new DiskHistory(data.scratch().resolve("history"), null, segmentBytes, faults::add);
        history.useSegments(Histories.OWNER);
        lastSeq = 0;
        settle(200, Lease.State.CANCELLED);
        history.leaveToArchive(logged.lastSeq());
        TestCell.awaitTrue(() -> history.trimmedSeq() > 0);

        assertThatThrownBy(this::dropCopies).hasMessageContaining("has another event 2 ");
        assertThatThrownBy(() -> new LocalCopies(store, root.resolve("again")).mendArchive(history, standing(1), 0))
                .hasMessageContaining("has another event 2 ");
        logged = new ArchiveMark(0, 0);
        assertThatThrownBy(leader(2, 0)::uploadSegment).hasMessageContaining("has another event 2 ");

        assertThat(store.listAll("")).isEqualTo(before);
        assertThat(all(archive(0))).isEqualTo(right);
        assertThat(Histories.all(history)).hasSize(400);
    }

    @Test
    void anAdmissionIsFoundInTheArchiveAndInARestoredHistory() throws IOException {
        settle(200);
        archiveAndRestart(leader(1, 0));
        WholeHistory whole = new WholeHistory("eu", () -> history, () -> standing(1), store);
        ArchivedCell kept = ArchivedCell.of("eu", Histories.OWNER.generation(), 0, lastSeq);

        assertThat(history.admission("q3")).isNull();
        assertThat(whole.admission("q3")).isEqualTo(Histories.admit(3));
        assertThat(whole.admission("q399")).isEqualTo(Histories.admit(399));
        assertThat(whole.admission("new")).isNull();
        try (EarlierGenerations earlier = new EarlierGenerations(store, "id", root.resolve("cache"))) {
            TestCell.awaitTrue(() -> catchThrowable(() -> earlier.admission(kept, "new")) == null);
            assertThat(earlier.admission(kept, "new")).isNull();
            assertThat(earlier.admission(kept, "q3")).isEqualTo(Histories.admit(3));
        }
    }

    @Test
    void readingBackIntoTheArchiveFailsAndDoesNotPassForTheStartOfTheHistory() throws IOException {
        settle(200);
        archiveAndRestart(leader(1, 0));

        assertThatThrownBy(() -> history.eventsBackFrom(3, 3)).hasRootCauseMessage("Only the archive has event 3.");
        faults.clear();
    }

    private void unmount() throws IOException {
        Files.move(root.resolve("store"), root.resolve("share"));
        Files.createDirectory(root.resolve("store"));
    }

    private void remount() throws IOException {
        Folders.delete(root.resolve("store"));
        Files.move(root.resolve("share"), root.resolve("store"));
    }

    private void dropCopies() throws IOException {
        new LocalCopies(store, root.resolve("again")).dropUnneeded(history, standing(1));
    }

    private void archiveAndTrim(ArchiveWriter writer) throws IOException {
        uploadAll(writer);
        history.leaveToArchive(logged.lastSeq());
        TestCell.awaitTrue(() -> history.trimmedSeq() == logged.lastSeq());
    }

    private void archiveAndRestart(ArchiveWriter writer) throws IOException {
        archiveAndTrim(writer);
        dropCopies();
        Checkpoint saved = Histories.save(history, data, lastSeq);
        history.close();
        new Checkpoints(data).dropAllBut(1);
        saved.verify();
        history = new DiskHistory(data.scratch().resolve("history"), saved, 2000, faults::add);
    }

    private List<Path> segmentsOnDisk() throws IOException {
        return Folders.list(data.history()).stream()
                .filter(file -> !HistoryFile.isRun(file))
                .toList();
    }

    private void assertNamed(String words) {
        assertThatThrownBy(() -> all(archive(0))).hasMessageContaining(words);
        assertThatThrownBy(() -> archive(0)
                        .verify(archive(0).requireUpTo(logged.lastSeq()).get(1)))
                .hasMessageContaining(words);
    }

    private void settle(int count) {
        settle(count, Lease.State.COMPLETED);
    }

    private void settle(int count, Lease.State ending) {
        for (int made = 0; made < count; made++) {
            Event.Admit admit = Histories.admit(++lastSeq);
            history.append(admit);
            history.append(new Event.Release(++lastSeq, Instant.EPOCH, admit.id(), ending, null));
            history.endBatch();
        }
        history.events(0, 1);
    }

    private void uploadAll(ArchiveWriter writer) throws IOException {
        while (writer.uploadSegment()) {
            logged = logged == null || logged.lastSeq() < writer.uploaded().lastSeq() ? writer.uploaded() : logged;
        }
        assertThat(writer.uploadNewest()).isTrue();
        while (writer.deleteOneCovered()) {}
    }

    private ArchiveWriter leader(long term, long branch) throws IOException {
        ArchiveWriter writer = new ArchiveWriter(
                store, archive(branch), history, () -> standing(term), this::askOthers, root.resolve("uploads"));
        writer.begin();
        return writer;
    }

    private void askOthers(long firstSeq, long lastSeq, Checksum blocks) throws IOException {
        assertThat(blocks).isEqualTo(StoredEvents.in(history).checksum(firstSeq, lastSeq));
        if (lastSeq > confirmedSeq) {
            throw new IOException("not confirmed");
        }
    }

    private LogStanding standing(long term) {
        return new LogStanding(
                Histories.OWNER, "id", new StampedPosition(new Position(term, lastSeq), -term), logged, agreedSeq);
    }

    private CellArchive archive(long branch) {
        return new CellArchive(store, standing(1).prefix(), Histories.OWNER, branch);
    }

    private static List<Event> all(CellArchive archive) throws IOException {
        List<Event> all = new ArrayList<>();
        while (all.addAll(archive.events(all.size(), 50))) {}
        return all;
    }
}
