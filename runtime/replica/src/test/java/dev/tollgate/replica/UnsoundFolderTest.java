package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Seal;
import dev.tollgate.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replicas 0 and 2 admit a query while replica 1 is down. Then all stop, replica 0's disk is lost, and replica 2 comes
 * back on a folder that has no mark and lacks the admission. The cell must wait.
 */
class UnsoundFolderTest {
    @TempDir
    Path root;

    @Test
    void aCopyOfTheFilesIsNotTakenForTheFolder() throws IOException {
        try (TestCell cell = agreed()) {
            cell.stop(1);
            copy(cell.folder(2), root.resolve("copy"));

            admitAndStop(cell);
            putBack(cell, root.resolve("copy"));

            assertWaits(cell);
        }
    }

    @Test
    void norIsABackupThatHasNoMark() throws IOException {
        try (TestCell cell = agreed()) {
            cell.stop(1);
            Backup.take(DataFolder.existing(cell.folder(2)), root.resolve("backup"));
            Files.delete(DataFolder.existing(root.resolve("backup")).backupMark());

            admitAndStop(cell);
            putBack(cell, root.resolve("backup"));

            assertWaits(cell);
        }
    }

    @Test
    void norIsTheVeryFolderThatTheReplicaHasSinceMovedFrom() throws IOException {
        try (TestCell cell = agreed()) {
            cell.stop(2);
            Files.move(cell.folder(2), root.resolve("left"));
            cell.start(2);
            cell.awaitAgreement();
            cell.stop(1);

            admitAndStop(cell);
            putBack(cell, root.resolve("left"));

            assertWaits(cell);
        }
    }

    @Test
    void norIsAnEmptiedOneThatHasATermAndNoRecords() throws IOException {
        try (TestCell cell = agreed()) {
            cell.stop(1);
            cell.admit("late", 1);
            cell.stop(2);
            cell.empty(2);
            cell.proxy(0, 1).ban("late0");
            cell.proxy(0, 2).ban("late0");
            cell.start(1, 2);
            cell.awaitObstacle(2, "has yet to reach");
            cell.stop(0, 1, 2);

            assertWaits(cell);
        }
    }

    /** A snapshot keeps the inodes, so its seal holds. */
    @Test
    @KnownBug("OP18")
    void norIsASnapshotOfItsVolume() throws IOException {
        try (TestCell cell = agreed()) {
            cell.stop(1);
            copy(cell.folder(2), root.resolve("snapshot"));
            admitAndStop(cell);
            putBack(cell, root.resolve("snapshot"));
            Seal.affix(DataFolder.existing(cell.folder(2)));
            cell.empty(0);

            cell.startAll();

            TestCell.awaitTrue(() -> cell.findLeader().isPresent()
                    || String.valueOf(cell.get(2).obstacle()).contains("may be missing"));
            if (cell.findLeader().isPresent()) {
                cell.assertKeeps(cell.admitted());
            }
        }
    }

    @Test
    void oneLostDiskAloneStopsNothing() throws IOException {
        try (TestCell cell = agreed()) {
            cell.stop(1);
            admitAndStop(cell);
            cell.empty(0);

            cell.startAll().awaitAgreement();

            cell.assertKeeps(cell.admitted());
        }
    }

    private TestCell agreed() throws IOException {
        TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll();
        cell.admit("early", 1);
        cell.awaitAgreement();
        return cell;
    }

    private static void admitAndStop(TestCell cell) {
        cell.admit("late", 1);
        cell.stop(0, 2);
    }

    private static void putBack(TestCell cell, Path folder) throws IOException {
        cell.empty(2);
        Files.move(folder, cell.folder(2));
    }

    private static void assertWaits(TestCell cell) throws IOException {
        cell.empty(0);
        cell.startAll();
        for (int replica = 0; replica < 3; replica++) {
            cell.awaitObstacle(replica, "acknowledged records may be missing");
        }
        assertThat(cell.findLeader()).isEmpty();
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }
}
