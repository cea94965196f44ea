package dev.tollgate.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.raft.recovery.Hearing;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Terms;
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
    void norIsOneThatIsWrittenBackOverTheSameFiles() throws IOException {
        try (TestCell cell = agreed()) {
            cell.stop(1);
            copy(cell.folder(2), root.resolve("copy"));

            admitAndStop(cell);
            try (Stream<Path> files = Files.walk(root.resolve("copy"))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    Path original = cell.folder(2).resolve(root.resolve("copy").relativize(file));
                    if (Files.exists(original)) {
                        Files.write(original, Files.readAllBytes(file));
                    }
                }
            }

            assertWaits(cell);
        }
    }

    @Test
    void norIsOneWithAFlippedBitInItsNewestRecords() throws IOException {
        try (TestCell cell = agreed()) {
            cell.stop(1);
            admitAndStop(cell);

            byte[] log = Files.readAllBytes(cell.openSegment(2));
            log[new String(log, ISO_8859_1).indexOf("late0")] ^= 1;
            Files.write(cell.openSegment(2), log);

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

    /** A snapshot keeps its seal, so only what another node has stored can tell. That node is awaited. */
    @Test
    void norIsASnapshotOfItsVolume() throws IOException {
        try (TestCell cell = agreed()) {
            cell.stop(1);
            copy(cell.folder(2), root.resolve("snapshot"));
            cell.admit("late", 1);
            Position seen = cell.get(cell.leader()).committed();
            cell.stop(0, 2);
            putBack(cell, root.resolve("snapshot"));
            cell.passForSnapshot(2);
            cell.empty(0);
            cell.hearing = Hearing.ASKED;

            cell.startAll();

            for (int replica = 0; replica < 3; replica++) {
                cell.awaitObstacle(replica, "no node has answered");
            }
            for (int replica = 0; replica < 3; replica++) {
                cell.get(replica).witnessed("agent", seen, Terms.NO_STAMP);
                cell.get(replica).witnessesHeard(Hearing.ENOUGH);
            }
            cell.awaitObstacle(2, "gone back in time");
            assertThat(cell.findLeader()).isEmpty();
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
