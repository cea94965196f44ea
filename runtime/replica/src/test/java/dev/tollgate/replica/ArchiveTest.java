package dev.tollgate.replica;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.ledger.Entry;
import dev.tollgate.ledger.Outcome;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Event;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.QueryRecord;
import dev.tollgate.objects.ObjectInfo;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.archive.RestoreNotes;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.OperatorOverride;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveTest {
    @TempDir
    Path root;

    private final AtomicInteger fills = new AtomicInteger();

    @Test
    void anExistingCellMovesItsHistoryToTheArchiveAndAnswersEveryIdAsBefore() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0)
                .foundedAt(FeatureLevel.FOUR)
                .startAll()) {
            List<Decision> live = cell.admit("live", 1);
            List<QueryRecord> settled = cell.settle("old", 60);
            List<Event> events = TestCell.history(cell.get(cell.leader()));
            cell.awaitAgreement();
            cell.stopAll();
            cell.archivingIn(store()).startAll().ask(new Request.RaiseFeatureLevel(FeatureLevel.LATEST));
            fillUntilArchived(cell, settled.size());

            cell.stop(2);
            cell.empty(2);
            cell.admitUntilPurged(cell.leader(), 0);
            cell.start(2);
            cell.awaitAgreement();
            Backup.take(DataFolder.existing(cell.folder(2)), root.resolve("backup"));

            assertAnswers(cell, settled);
            cell.assertKeeps(live);
            assertThat(TestCell.history(cell.get(2))).startsWith(events.toArray(Event[]::new));
            assertThat(cell.ask(new Request.ReadQuery("old57"))).isEqualTo(new Answer.Asked(Samples.query("old57")));
        }
    }

    /** From level 3 by way of 4 at once, so the old events are digested while they are being migrated. */
    @Test
    void aCellThatRestartsDuringItsMigrationArchivesNothingUntilItHasComparedItsOldEvents() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0)
                .foundedAt(FeatureLevel.THREE)
                .archivingIn(store())) {
            OldRelease old = new OldRelease(cell, 3, 0);
            List<QueryRecord> settled = IntStream.range(0, 60)
                    .mapToObj(number -> settle(old, number))
                    .toList();
            cancelMany(old, 20_000);
            List<Event> events = new ArrayList<>();
            while (events.addAll(old.leader.history().events(events.size(), Integer.MAX_VALUE))) {}
            old.stop();

            cell.startAll().ask(new Request.RaiseFeatureLevel(FeatureLevel.FIVE));
            TestCell.awaitTrue(() -> cell.get(1).historySize().sealedSegments() > 0);
            cell.stopAll();
            cell.startAll();
            TestCell.awaitTrue(() -> {
                boolean hasEvents = !eventObjects().isEmpty();
                long undigested = cell.get(cell.leader()).ledger().progress().undigestedEvents();
                assertThat(hasEvents && undigested > 0)
                        .as("an upload with %d undigested", undigested)
                        .isFalse();
                return hasEvents;
            });

            fillUntilArchived(cell, settled.size());
            cell.awaitAgreement();
            assertAnswers(cell, settled);
            for (int replica = 0; replica < 3; replica++) {
                assertThat(TestCell.history(cell.get(replica)).subList(0, events.size()))
                        .isEqualTo(events);
                assertThat(cell.get(replica).admission("old0")).isIn(events);
            }
        }
    }

    /** Completed, cancelled and rejected in turn. */
    private static QueryRecord settle(OldRelease old, int number) {
        String id = "old" + number;
        if (number % 3 < 2) {
            old.apply(new Entry.Admit(Samples.query(id), Samples.admission(id)));
        }
        Entry ending = number % 3 == 0 ? new Entry.Complete(id, null) : new Entry.Cancel(id);
        return ((Outcome.Found) old.apply(ending).outcomes().get(0)).record();
    }

    private static void cancelMany(OldRelease old, int count) {
        for (int first = 0; first < count; first += 500) {
            old.apply(IntStream.range(first, first + 500)
                    .mapToObj(id -> new Entry.Cancel("many" + id))
                    .toArray(Entry[]::new));
        }
    }

    private List<String> eventObjects() {
        try (ObjectStore objects = ObjectStore.open("file://" + store(), null)) {
            return objects.listAll("").stream()
                    .map(ObjectInfo::key)
                    .filter(key -> key.endsWith(".events"))
                    .toList();
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    @Test
    void withTheArchiveDownAnArchivedIdIsNeverDecidedAgainWhileNewOnesAndLiveLeasesAreServed() throws Exception {
        try (TestCell cell =
                new TestCell(root, 3, TestCell.SMALL, 0).archivingIn(store()).startAll()) {
            List<QueryRecord> settled = cell.settle("old", 30);
            cell.admit("live", 1);
            fillUntilArchived(cell, 50);
            fillUntilNoDiskHas(cell, 1);
            cell.awaitAgreement();
            cell.stopAll();
            Files.move(store(), root.resolve("away"));
            cell.startAll();
            TestCell.awaitTrue(() -> fewestArchived(cell) >= 50);

            for (Request request : requestsFor("old0")) {
                assertThat(cell.ask(request)).isEqualTo(Answer.ARCHIVE_UNREADABLE);
            }
            cell.admit("new", 5);
            assertThat(cell.ask(new Request.Complete("live0", null))).isInstanceOf(Answer.Recorded.class);
            awaitProblems(cell, "is not a folder");

            Files.createDirectory(store());
            TestCell.awaitTrue(() -> {
                assertThat(cell.ask(new Request.Get("old0"))).isEqualTo(Answer.ARCHIVE_UNREADABLE);
                return problems(cell).contains("In the archive of eu");
            });
            assertThat(store()).as("another store").isEmptyDirectory();

            Files.move(root.resolve("away"), store(), StandardCopyOption.ATOMIC_MOVE);
            awaitProblems(cell, "[]");
            TestCell.awaitTrue(() -> cell.ask(new Request.Get("old0")) instanceof Answer.Recorded);
            assertAnswers(cell, settled);
        }
    }

    @Test
    void aCellWhoseDisksAreBehindItsArchiveServesOnlyAfterAnOverrideAndThenOnANewBranch() throws Exception {
        try (TestCell cell =
                new TestCell(root, 3, TestCell.SMALL, 0).archivingIn(store()).startAll()) {
            List<QueryRecord> settled = new ArrayList<>(cell.settle("kept", 6));
            fillUntilArchived(cell, settled.size());
            cell.awaitAgreement();
            for (int replica = 0; replica < 3; replica++) {
                Backup.take(DataFolder.existing(cell.folder(replica)), root.resolve("snapshot" + replica));
            }
            long decided = settled.size() + (long) fills.get();
            fillUntilArchived(cell, decided + 20);
            cell.stopAll();
            for (int replica = 0; replica < 3; replica++) {
                cell.empty(replica);
                Files.move(root.resolve("snapshot" + replica), cell.folder(replica));
                cell.passForSnapshot(replica);
            }
            cell.startAll();

            TestCell.awaitTrue(() -> {
                boolean allKnow = IntStream.range(0, 3).allMatch(replica -> isStoppedByTheArchive(cell, replica));
                assertThat(cell.findLeader()).isEmpty();
                return allKnow;
            });

            OperatorOverride.order(DataFolder.existing(cell.folder(0)), Duration.ofMinutes(2));
            settled.addAll(cell.settle("anew", 30));
            fillUntilArchived(cell, decided + 50);
            assertAnswers(cell, settled);
            cell.awaitAgreement();
        }
    }

    @Test
    void aDiskFromBeforeTheFirstCheckpointIsHeldAgainstTheArchiveToo() throws Exception {
        try (TestCell cell =
                new TestCell(root, 3, TestCell.SMALL, 0).archivingIn(store()).startAll()) {
            cell.admit("kept", 1);
            cell.awaitAgreement();
            TestCell.awaitTrue(() -> Files.exists(cell.folder(0).resolve("origin.smile")));
            for (int replica = 0; replica < 3; replica++) {
                Backup.take(DataFolder.existing(cell.folder(replica)), root.resolve("snapshot" + replica));
                if (replica == 0) {
                    cell.ask(new Request.Complete("kept0", null));
                    fillUntilNoDiskHas(cell, 1);
                }
            }
            fillUntilArchived(cell, fills.get() + 10L);
            cell.stopAll();
            for (int replica = 0; replica < 3; replica++) {
                cell.empty(replica);
                Files.move(root.resolve("snapshot" + replica), cell.folder(replica));
                cell.passForSnapshot(replica);
            }
            cell.startAll();

            TestCell.awaitTrue(() -> {
                boolean allKnow = IntStream.range(0, 3).allMatch(replica -> isStoppedByTheArchive(cell, replica));
                assertThat(cell.findLeader()).isEmpty();
                return allKnow;
            });
        }
    }

    @Test
    void aNewLeaderBeginsNoSecondArchiveInAnEmptyFolderThoughNoSegmentIsSealedYet() throws Exception {
        try (TestCell cell =
                new TestCell(root, 3, TestCell.SMALL, 0).archivingIn(store()).startAll()) {
            cell.admit("live", 1);
            TestCell.awaitTrue(() -> cell.get(0).ledger() != null
                    && cell.get(0).ledger().progress().archived() != null);
            assertThat(cell.get(0).ledger().progress().archivedSeq()).isZero();
            cell.stopAll();
            Files.move(store(), root.resolve("away"));
            Files.createDirectory(store());
            cell.startAll();

            awaitProblems(cell, "not the store");
            assertThat(store()).isEmptyDirectory();
        }
    }

    @Test
    void theLeaderUploadsALostSegmentThatItStillHasAndNamesOnlyWhatIsStillMissing() throws Exception {
        try (TestCell cell =
                new TestCell(root, 3, TestCell.SMALL, 0).archivingIn(store()).startAll()) {
            List<QueryRecord> settled = cell.settle("old", 60);
            fillUntilArchived(cell, settled.size());
            List<Path> first = objectsWith(1);
            long secondSeq = seqIn(first.get(0), 0) + 1;
            List<Path> second = objectsWith(secondSeq);
            cell.admit("live", 1);
            long liveSeq = TestCell.history(cell.get(cell.leader())).stream()
                    .filter(event ->
                            event instanceof Event.Admit admit && admit.id().equals("live0"))
                    .findFirst()
                    .orElseThrow()
                    .seq();
            fillUntilArchived(cell, settled.size() + fills.get() + 1L);
            fillUntilNoDiskHas(cell, 1);
            fillUntilNoDiskHas(cell, secondSeq);
            cell.stopAll();
            moveAside(first);
            moveAside(second);
            moveAside(objectsWith(liveSeq));
            cell.startAll();

            awaitProblems(cell, "event 1 is missing");
            moveBack(first);
            awaitProblems(cell, "event " + secondSeq + " is missing");
            moveBack(second);
            awaitProblems(cell, "[]");
            assertThat(objectsWith(liveSeq)).isNotEmpty();
            assertAnswers(cell, settled);
        }
    }

    private List<Path> objectsWith(long seq) throws IOException {
        try (ObjectStore objects = ObjectStore.open("file://" + store(), null)) {
            return objects.listAll("").stream()
                    .filter(object -> object.key().contains("/segments/"))
                    .map(object -> store().resolve(object.key()))
                    .filter(file -> seqIn(file, 1) <= seq && seq <= seqIn(file, 0))
                    .toList();
        }
    }

    private static long seqIn(Path object, int part) {
        return Long.parseLong(object.getFileName().toString().split("-", -1)[part]);
    }

    private void moveAside(List<Path> objects) throws IOException {
        for (Path object : objects) {
            Files.move(object, root.resolve(object.getFileName()));
        }
    }

    private void moveBack(List<Path> objects) throws IOException {
        for (Path object : objects) {
            Files.move(root.resolve(object.getFileName()), object);
        }
    }

    /** A restart brings back a dropped segment that a checkpoint still lists. */
    private void fillUntilNoDiskHas(TestCell cell, long firstSeq) throws IOException {
        for (int replica = 0; replica < 3; replica++) {
            File history = DataFolder.existing(cell.folder(replica)).history().toFile();
            TestCell.awaitTrue(() -> {
                cell.settle("fill" + fills.incrementAndGet() + "-", 1);
                List<String> names = List.of(requireNonNullElse(history.list(), new String[0]));
                return names.stream().anyMatch(name -> name.endsWith(".hashes"))
                        && names.stream()
                                .noneMatch(name -> name.startsWith(firstSeq + "-") && name.endsWith(".events"));
            });
        }
    }

    @Test
    void aCellThatWasRestoredWhileItHadNoLeaderRenewsNothing() throws Exception {
        try (TestCell cell =
                new TestCell(root, 3, TestCell.SMALL, 0).archivingIn(store()).startAll()) {
            cell.admit("live", 1);
            fillUntilArchived(cell, 1);
            IntStream.range(0, 3).forEach(replica -> cell.setCut(replica, true));
            TestCell.awaitTrue(() -> cell.findLeader().isEmpty());
            try (ObjectStore store = ObjectStore.open("file://" + store(), null)) {
                String key = store.listAll("").get(0).key();
                String cluster = key.substring(0, key.indexOf('/'));
                new RestoreNotes(store)
                        .close(CellArchive.find(store, cluster, "eu").get(0));
            }
            TestCell.awaitTrue(() ->
                    IntStream.range(0, 3).allMatch(replica -> cell.get(replica).isReplaced()));

            IntStream.range(0, 3).forEach(replica -> cell.setCut(replica, false));

            assertThat(cell.ask(new Request.Renew("live0"))).isInstanceOf(Answer.Gone.class);
            TestCell.awaitTrue(() -> cell.ask(new Request.Sync()) instanceof Answer.Synced synced
                    && synced.fencedCells().contains("eu"));
            assertThat(cell.ask(new Request.Get("live0"))).isInstanceOf(Answer.Gone.class);
        }
    }

    /** The follower of a leader that is stopped may take itself for one that merely lags. */
    private static boolean isStoppedByTheArchive(TestCell cell, int replica) {
        return IntStream.range(0, 3)
                .filter(one ->
                        one == replica || ("r" + one).equals(cell.get(replica).leader()))
                .anyMatch(one ->
                        String.valueOf(cell.get(one).obstacle()).contains("the archive has seen the cell commit"));
    }

    private Path store() {
        return root.resolve("store");
    }

    private void fillUntilArchived(TestCell cell, long ids) {
        TestCell.awaitTrue(() -> {
            cell.settle("fill" + fills.incrementAndGet() + "-", 1);
            return fewestArchived(cell) >= ids;
        });
    }

    private static long fewestArchived(TestCell cell) {
        return IntStream.range(0, 3)
                .mapToLong(replica -> cell.get(replica).historySize().archivedIds())
                .min()
                .orElseThrow();
    }

    private static void awaitProblems(TestCell cell, String part) {
        TestCell.awaitTrue(() -> problems(cell).contains(part));
    }

    private static String problems(TestCell cell) {
        return ((Answer.Reported) cell.ask(new Request.Report()))
                .report()
                .archiveProblems()
                .toString();
    }

    private static List<Request> requestsFor(String id) {
        return List.of(
                new Request.Cancel(id),
                new Request.Submit(Samples.query(id), 10_000),
                new Request.Complete(id, null),
                new Request.Get(id));
    }

    private static void assertAnswers(TestCell cell, List<QueryRecord> settled) {
        for (int at = 0; at < settled.size(); at++) {
            QueryRecord record = settled.get(at);
            assertThat(cell.ask(requestsFor(record.id()).get(at % 4))).isEqualTo(new Answer.Recorded(record));
        }
    }
}
