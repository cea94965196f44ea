package dev.tollgate.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Assignment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Problem;
import dev.tollgate.objects.ObjectStore;
import dev.tollgate.replica.archive.GraceNotes;
import dev.tollgate.replica.store.CellArchive;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.testing.KnownBug;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cell goes on without its archive for its grace, and no longer. */
class ArchiveGraceTest {
    private static final int SHORT_S = 10;
    private static final Request LONG_LEASE =
            new Request.Submit(Samples.query("q").withLeaseS(3600), 10_000);

    @TempDir
    Path root;

    private ObjectStore store;

    @BeforeEach
    void open() throws IOException {
        store = ObjectStore.open("file://" + Files.createDirectory(folder()), null);
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void neitherAnEmptyStoreNorARestartGivesItMoreGrace() throws Exception {
        try (TestCell cell = cell().archivingIn(folder(), SHORT_S).startAll()) {
            awaitBinding();
            assertThat(remainingS(cell.ask(LONG_LEASE))).isLessThan(SHORT_S);

            Files.move(folder(), root.resolve("away"));
            Files.createDirectory(folder());
            awaitRefusal(cell);
            cell.stopAll();
            cell.startAll().leader();
            assertThat(IntStream.range(0, 3).mapToObj(replica -> cell.ask(replica, new Request.Renew("q"))))
                    .allMatch(Answer.Unavailable.class::isInstance);
            awaitRefusal(cell);

            Files.move(root.resolve("away"), folder(), StandardCopyOption.ATOMIC_MOVE);
            assertThat(cell.ask(new Request.Renew("q"))).isInstanceOf(Answer.Recorded.class);
        }
    }

    @Test
    void aRestoreThatIsCalledOffLetsItGoOn() throws Exception {
        try (TestCell cell = cell().archivingIn(folder(), SHORT_S).startAll()) {
            GraceNotes notes = awaitBinding();
            cell.ask(LONG_LEASE);
            String mark = notes.withhold();
            awaitRefusal(cell);

            notes.lift();

            assertThat(cell.ask(new Request.Renew("q"))).isInstanceOf(Answer.Recorded.class);
            notes.withhold();
            notes.noteOutwaited(mark);
            assertThat(notes.isOutwaited()).as("by a wait that was interrupted").isFalse();
        }
    }

    @Test
    void theArchiveKnowsOfAnOlderLeaseAndKeepsItsFirstGrace() throws Exception {
        try (TestCell cell = cell().startAll()) {
            cell.ask(LONG_LEASE);
            cell.stopAll();
            cell.archivingIn(folder(), 600).startAll();
            GraceNotes notes = awaitBinding();
            assertThat(requireNonNull(notes.binding()).earlierLeasesS()).isBetween(3400, 3610);

            cell.stopAll();
            cell.archivingIn(folder(), 3000).startAll();

            assertThat(remainingS(cell.ask(new Request.Renew("q")))).isBetween(400.0, 600.0);
            assertThat(requireNonNull(notes.binding()).graceS()).isEqualTo(600);
        }
    }

    @Test
    void aReplicaThatRunsWithoutTheArchiveDecidesNothingAndHandsTheLeadOn() throws Exception {
        try (TestCell cell = cell().archivingIn(folder()).startAll()) {
            awaitBinding();
            cell.stop(0);
            cell.withoutArchive().start(0);
            cell.archivingIn(folder()).admit("before", 1);
            cell.awaitAgreement();
            int leader = cell.leader();

            // After this, no other replica that runs has the whole log, so it is elected.
            cell.setCut(3 - leader, true);
            cell.admit("q", 1);
            cell.stop(leader);
            cell.setCut(3 - leader, false);

            TestCell.awaitTrue(() -> {
                assertThat(cell.ask(0, LONG_LEASE)).isInstanceOf(Answer.Unavailable.class);
                return cell.ask(3 - leader, LONG_LEASE) instanceof Answer.Recorded;
            });
        }
    }

    @Test
    void aCopyCountsAsTheOriginalOnceEveryReplicaHasMovedToIt() throws Exception {
        try (TestCell cell = cell().archivingIn(folder()).startAll()) {
            GraceNotes original = awaitBinding();
            TestCell.awaitTrue(() -> readersOf(original).equals(List.of(true, true, true)));
            cell.stopAll();
            Path copy = copyOfTheStore();
            try (ObjectStore moved = ObjectStore.open("file://" + copy, null)) {
                GraceNotes copied =
                        new GraceNotes(moved, generationsWithABinding().get(0));
                assertThat(readersOf(copied)).containsExactly(false, false, false);

                cell.archivingIn(copy).startAll();

                TestCell.awaitTrue(() -> readersOf(copied).equals(List.of(true, true, true)));
            }
        }
    }

    @Test
    void aGraceThatIsWithheldIsAProblemUntilItIsLifted() throws Exception {
        try (TestCell cell = cell().archivingIn(folder(), SHORT_S).startAll()) {
            GraceNotes notes = awaitBinding();

            notes.withhold();
            TestCell.awaitTrue(() -> problemsOf(cell).contains(Problem.GRACE_WITHHELD));
            notes.lift();
            TestCell.awaitTrue(() -> !problemsOf(cell).contains(Problem.GRACE_WITHHELD));
        }
    }

    @Test
    void noArchiveIsBegunInAStoreThatIgnoresConditions() throws Exception {
        try (CarelessBucket bucket = new CarelessBucket(folder());
                TestCell cell = cell().archivingIn(bucket.asArchive(root, 600)).startAll()) {
            TestCell.awaitTrue(() -> problemsOf(cell).contains(Problem.ARCHIVE_UNSAFE));

            assertThat(remainingS(cell.ask(LONG_LEASE))).isGreaterThan(600);
            assertThat(store.listAll("")).singleElement().asString().contains("branches/0");
        }
    }

    @Test
    void anArchiveThatIsInSuchAStoreAlreadyGoesOnAndKeepsItsGrace() throws Exception {
        try (CarelessBucket bucket = new CarelessBucket(folder());
                TestCell cell = cell().archivingIn(folder(), 600).startAll()) {
            GraceNotes notes = awaitBinding();
            cell.stopAll();

            cell.archivingIn(bucket.asArchive(root, 60)).startAll();

            cell.ask(LONG_LEASE);
            TestCell.awaitTrue(() -> bucket.written.stream().anyMatch(key -> key.endsWith(".events")));
            TestCell.awaitTrue(() -> problemsOf(cell).contains(Problem.ARCHIVE_UNSAFE));
            assertThat(bucket.written).noneMatch(key -> key.endsWith("period.json") || key.endsWith("binding.json"));
            assertThat(requireNonNull(notes.binding()).graceS()).isEqualTo(600);
        }
    }

    @Test
    void aNewCellGetsItsFoundingOnlyOnceTheArchiveHasThatVersion() throws Exception {
        try (TestCell cell = cell().archivingIn(folder()).startAll()) {
            awaitBinding();
            cell.ask(LONG_LEASE);
            ClusterConfig before = ((Answer.Synced) cell.ask(new Request.Sync())).charter();
            List<String> site = List.of(before.topology().sites().get(0).name());
            Request add =
                    new Request.Assign("new", new Assignment(true, site, List.of(), null, null), before.version());
            Files.move(folder(), root.resolve("away"));

            TestCell.awaitTrue(() -> cell.ask(cell.leader(), add).toString().contains("once the archive has"));

            Files.move(root.resolve("away"), folder());
            assertThat(cell.ask(add)).isInstanceOf(Answer.Synced.class);
        }
    }

    @Test
    @KnownBug("NEW5020")
    void theStoreThatACellHasLeftNoLongerCountsAsTheOriginal() throws Exception {
        try (TestCell cell = cell().archivingIn(folder()).startAll()) {
            GraceNotes left = awaitBinding();
            cell.stopAll();
            cell.archivingIn(copyOfTheStore()).startAll().ask(LONG_LEASE);

            assertThat(readersOf(left)).contains(false);
        }
    }

    @Test
    @KnownBug("MA39")
    void aCellServesAfterARebootOfAllItsReplicasWhileItsStoreIsDown() throws Exception {
        try (TestCell cell = cell().archivingIn(folder()).startAll()) {
            awaitBinding();
            cell.ask(LONG_LEASE);
            cell.stopAll();
            Files.move(folder(), root.resolve("away"));
            for (int replica = 0; replica < 3; replica++) {
                Files.deleteIfExists(DataFolder.existing(cell.folder(replica)).graceFile());
            }

            assertThat(cell.startAll().ask(new Request.Renew("q"))).isInstanceOf(Answer.Recorded.class);
        }
    }

    @Test
    @KnownBug("MA13")
    void aRestoreFindsEveryDecisionThatWasAnswered() throws Exception {
        try (TestCell cell = cell().archivingIn(folder()).startAll()) {
            awaitBinding();
            cell.ask(LONG_LEASE);
            Files.move(folder(), root.resolve("away"));
            cell.settle("late", 1);
            long answered = ((Answer.Synced) cell.ask(new Request.Sync())).seq();
            cell.stopAll();
            Files.move(root.resolve("away"), folder());

            String[] prefix = generationsWithABinding().get(0).split("/", -1);
            assertThat(CellArchive.find(store, prefix[0], prefix[1]).get(0).lastSeq())
                    .isGreaterThanOrEqualTo(answered);
        }
    }

    private Path copyOfTheStore() throws IOException, InterruptedException {
        Path copy = root.resolve("copy");
        assertThat(new ProcessBuilder("cp", "-a", folder().toString(), copy.toString())
                        .start()
                        .waitFor())
                .isZero();
        return copy;
    }

    private static List<Boolean> readersOf(GraceNotes notes) {
        try {
            return List.copyOf(notes.readers().values());
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    private static List<String> problemsOf(TestCell cell) {
        return ((Answer.Reported) cell.ask(new Request.Report()))
                .report().archiveProblems().stream().map(Problem::kind).toList();
    }

    /** The file of a machine that has rebooted counts for nothing. */
    @Test
    void replicasThatHaveRebootedGetTheirGraceFromOneThatHasNot() throws Exception {
        try (TestCell cell = cell().archivingIn(folder()).startAll()) {
            awaitBinding();
            cell.ask(LONG_LEASE);
            cell.awaitAgreement();
            Path kept = DataFolder.existing(cell.folder(2)).graceFile();
            TestCell.awaitTrue(() -> Files.exists(kept));
            cell.stopAll();
            Files.move(folder(), root.resolve("away"));
            for (int replica : List.of(0, 1)) {
                Files.deleteIfExists(DataFolder.existing(cell.folder(replica)).graceFile());
            }

            cell.startAll();

            assertThat(remainingS(cell.ask(new Request.Renew("q")))).isGreaterThan(3500);
        }
    }

    private TestCell cell() throws IOException {
        return new TestCell(root, 3, TestCell.SMALL, 0);
    }

    private Path folder() {
        return root.resolve("store");
    }

    private GraceNotes awaitBinding() {
        TestCell.awaitTrue(() -> !generationsWithABinding().isEmpty());
        return new GraceNotes(store, generationsWithABinding().get(0));
    }

    private List<String> generationsWithABinding() {
        try {
            return store.listAll("").stream()
                    .filter(object -> object.key().endsWith("grace/binding.json"))
                    .map(object -> object.key().replace("grace/binding.json", ""))
                    .toList();
        } catch (IOException fault) {
            throw new UncheckedIOException(fault);
        }
    }

    private static void awaitRefusal(TestCell cell) {
        TestCell.awaitTrue(() -> cell.ask(cell.leader(), new Request.Renew("q")) instanceof Answer.Unavailable refusal
                && refusal.toString().contains("grace"));
    }

    private static double remainingS(Answer answer) {
        return requireNonNull(((Answer.Recorded) answer).record().lease()).remainingS();
    }
}
