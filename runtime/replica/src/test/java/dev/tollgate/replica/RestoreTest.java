package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.raft.recovery.Hearing;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Folders;
import dev.tollgate.replica.store.OperatorOverride;
import dev.tollgate.replica.store.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A whole cell is restored from one backup, and the operator accepts the loss. */
class RestoreTest {
    @TempDir
    Path root;

    @Test
    void aBackupOfWhatWasGivenUpIsThenRefused() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            cell.admit("kept", 1);
            backUp(cell, 3);
            cell.admitUntilPurged(0, 0);
            Backup.take(DataFolder.existing(cell.folder(0)), root.resolve("later"));
            restoreAll(cell, 3, 0);
            cell.awaitAgreement();

            restore(cell, 2, root.resolve("later"));
            cell.start(2);

            assertThat(cell.get(2).stopped())
                    .failsWithin(Duration.ofSeconds(60))
                    .withThrowableThat()
                    .withMessageContaining("gave up in an override");
        }
    }

    @Test
    void theOverrideMayBeGivenAtAReplicaThatWasAddedAfterTheBackup() throws Exception {
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, 0).foundedWith(3)) {
            cell.start(0, 1, 2);
            cell.admit("kept", 1);
            backUp(cell, 5);
            cell.grow();
            cell.admit("lost", 3);
            cell.witnessed = cell.get(cell.leader()).committed();

            restoreAll(cell, 5, 3);

            cell.admit("new", 1);
            cell.awaitAgreement();
        }
    }

    @Test
    void theLongestBackupMayBeOnAReplicaThatItsLogDoesNotMakeAVoter() throws Exception {
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, 0).foundedWith(3)) {
            cell.start(0, 1, 2);
            cell.admit("kept", 1);
            backUp(cell, 5);
            List<Decision> later = cell.admit("later", 1);
            cell.awaitAgreement();
            Folders.delete(root.resolve("backup3"));
            Backup.take(DataFolder.existing(cell.folder(0)), root.resolve("backup3"));
            cell.grow();

            restoreAll(cell, 5, 0);

            long deadline = System.nanoTime() + Duration.ofSeconds(15).toNanos();
            TestCell.awaitTrue(() -> cell.get(0).obstacle() == null || System.nanoTime() - deadline > 0);
            assertThat(cell.get(0).obstacle())
                    .as("what a voter still waits for")
                    .isNull();
            cell.awaitAgreement();
            cell.assertKeeps(later);
        }
    }

    /** Its log makes it a voter, but theirs do not, and it no longer reaches back to theirs. */
    @Test
    void orOnOneThatTheOthersLogsDoNot() throws Exception {
        try (TestCell cell = new TestCell(root, 5, TestCell.SMALL, 0).foundedWith(3)) {
            cell.start(0, 1, 2);
            cell.admit("kept", 1);
            backUp(cell, 5);
            cell.admitUntilPurged(0, cell.get(0).committed().index());
            cell.grow();
            List<Decision> later = cell.admit("later", 1);
            cell.awaitAgreement();
            Folders.delete(root.resolve("backup4"));
            Backup.take(DataFolder.existing(cell.folder(0)), root.resolve("backup4"));

            restoreAll(cell, 5, 4);

            cell.awaitAgreement();
            cell.assertKeeps(later);
        }
    }

    /** Both overrides go on in the same term, so only the stamps tell the two histories apart. */
    @Test
    void aBackupFromBetweenTwoRestoresIsSetAside() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("kept", 1);
            backUp(cell, 3);
            for (int copy = 0; copy < 3; copy++) {
                Backup.take(DataFolder.existing(cell.folder(0)), root.resolve("again" + copy));
            }
            restoreAll(cell, 3, 0);
            cell.admit("given-up", 1);
            cell.awaitAgreement();
            Backup.take(DataFolder.existing(cell.folder(0)), root.resolve("between"));
            for (int copy = 0; copy < 3; copy++) {
                Files.move(root.resolve("again" + copy), root.resolve("backup" + copy));
            }
            restoreAll(cell, 3, 0);
            List<Decision> later = cell.admit("later", 20);
            cell.awaitAgreement();

            restore(cell, 0, root.resolve("between"));
            cell.start(0);

            cell.awaitAgreement();
            cell.assertKeeps(later);
            assertThat(cell.get(0).find("given-up0")).isNull();
            assertThat(cell.folder(0)).isDirectoryContaining("glob:**/unproven-*");
        }
    }

    /** As backups from before feature level 2, these have no origin. The override is given where the shortest is. */
    @Test
    void anOverrideOnBackupsOfTwoClustersGoesOnWithOneHistory() throws Exception {
        try (TestCell twin = new TestCell(root.resolve("twin"), 3, TestCell.PLAIN, 0).startAll();
                TestCell cell = new TestCell(root.resolve("real"), 3, TestCell.PLAIN, 0).startAll()) {
            twin.admit("foreign", 1);
            twin.awaitAgreement();
            Backup.take(DataFolder.existing(twin.folder(0)), root.resolve("foreign"));
            Position foreignEnd = twin.get(twin.leader()).committed();
            TestCell.awaitTrue(() -> {
                cell.admit("q" + cell.admitted().size() + "-", 5);
                return cell.get(0).committed().index() > foreignEnd.index() + 20;
            });
            backUp(cell, 3);
            Folders.delete(root.resolve("backup1"));
            Files.move(root.resolve("foreign"), root.resolve("backup1"));
            Files.deleteIfExists(root.resolve("backup1/origin.smile"));

            restoreAll(cell, 3, 1);

            cell.awaitAgreement();
        }
    }

    /** The backup's log begins just after its checkpoint. */
    @Test
    void aCellGrowsAgainFromTheBackupOfARefilledReplica() throws Exception {
        try (TestCell cell = new TestCell(root, 5, TestCell.SMALL, 0).foundedWith(3)) {
            cell.start(0, 1, 2);
            refillFirst(cell);
            backUp(cell, 5);
            cell.grow();

            restoreAll(cell, 5, 0);
            cell.leader();

            assertSoonReady(cell.get(3));
            assertSoonReady(cell.get(4));
        }
    }

    /** The leader's log begins there too, but it no longer knows the term of the entry before. */
    @Test
    void suchABackupIsRefilledOnceTheOthersHaveALaterCheckpoint() throws Exception {
        try (TestCell cell = new TestCell(root, 5, TestCell.SMALL, 0).foundedWith(3)) {
            cell.start(0, 1, 2);
            refillFirst(cell);
            backUp(cell, 4);
            RaftTuning neverPurging = new RaftTuning(40_000, 1000, Duration.ofHours(1), 16 << 20);
            cell.ownTuning.replaceAll((replica, plain) -> neverPurging);
            restoreAll(cell, 3, 0);
            cell.admit("later", 300);

            restore(cell, 3, root.resolve("backup3"));
            cell.grow();

            cell.awaitAgreement();
        }
    }

    private static void refillFirst(TestCell cell) throws IOException {
        cell.admitUntilPurged(1, 0);
        cell.admitUntilPurged(2, 0);
        cell.stop(0);
        cell.empty(0);
        for (int replica = 0; replica < 5; replica++) {
            cell.ownTuning.put(replica, TestCell.PLAIN);
        }
        cell.start(0);
    }

    @Test
    void oneOverrideIsEnoughWhileTwoWaitForTheThird() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("kept", 1);
            cell.awaitAgreement();
            cell.stopAll();
            cell.start(0, 1);
            cell.awaitObstacle(0, "must hear from");
            cell.awaitObstacle(1, "must hear from");

            OperatorOverride.order(DataFolder.existing(cell.folder(0)), Duration.ofSeconds(30));

            assertSoonReady(cell.get(1));
            cell.assertKeeps(cell.admitted());
        }
    }

    /** One of them must first set another cluster's records aside, and no witness answers. */
    @Test
    void andWhileThreeOnBackupsWaitForTwo() throws Exception {
        try (TestCell cell = new TestCell(root.resolve("real"), 5, TestCell.PLAIN, 0)) {
            try (TestCell twin = new TestCell(root.resolve("twin"), 5, TestCell.PLAIN, 0).startAll()) {
                twin.awaitAgreement();
                Backup.take(DataFolder.existing(twin.folder(0)), root.resolve("foreign"));
            }
            Files.deleteIfExists(root.resolve("foreign/origin.smile"));
            cell.startAll().admit("kept", 20);
            backUp(cell, 2);
            cell.stopAll();
            restore(cell, 0, root.resolve("backup0"));
            restore(cell, 1, root.resolve("backup1"));
            restore(cell, 2, root.resolve("foreign"));
            cell.hearing = Hearing.ASKED;
            cell.start(0, 1, 2);

            OperatorOverride.order(DataFolder.existing(cell.folder(0)), Duration.ofSeconds(30));

            cell.awaitAgreement();
        }
    }

    /** The operator has not given up what it may have acknowledged to the missing one. */
    @Test
    void aReplicaThatStartsAfterAnOverrideStillWaits() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("kept", 1);
            cell.awaitAgreement();
            cell.stopAll();
            cell.start(0);
            OperatorOverride.order(DataFolder.existing(cell.folder(0)), Duration.ofSeconds(30));
            cell.awaitObstacle(0, "has yet to hear from a leader");

            cell.start(1);

            cell.assertNobodyLeads();
            cell.awaitObstacle(1, "must hear from");
        }
    }

    private static void assertSoonReady(Replica replica) {
        long deadline = System.nanoTime() + Duration.ofSeconds(15).toNanos();
        TestCell.awaitTrue(() -> replica.obstacle() == null || System.nanoTime() - deadline > 0);
        assertThat(replica.obstacle()).as("what a replica still waits for").isNull();
    }

    private void backUp(TestCell cell, int copies) throws IOException {
        cell.awaitAgreement();
        for (int copy = 0; copy < copies; copy++) {
            Backup.take(DataFolder.existing(cell.folder(0)), root.resolve("backup" + copy));
        }
    }

    private void restoreAll(TestCell cell, int replicas, int overriddenAt) throws Exception {
        cell.stopAll();
        for (int replica = 0; replica < replicas; replica++) {
            restore(cell, replica, root.resolve("backup" + replica));
        }
        cell.start(IntStream.range(0, replicas).toArray());
        cell.awaitObstacle(overriddenAt, "backups");
        OperatorOverride.order(DataFolder.existing(cell.folder(overriddenAt)), Duration.ofSeconds(30));
    }

    private static void restore(TestCell cell, int replica, Path backup) throws IOException {
        if (cell.get(replica) != null) {
            cell.stop(replica);
        }
        cell.empty(replica);
        Files.move(backup, cell.folder(replica));
    }
}
