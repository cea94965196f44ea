package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.raft.recovery.Hearing;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas boot before their volumes are mounted. A rename stands for the mount, since it too keeps the seal. */
class LateVolumesTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"3, 2", "3, 3", "5, 3"})
    void aCellServesAgainOnceItsVolumesAreMountedOneByOne(int size, int late) throws IOException {
        try (TestCell cell = stoppedAfterAnAdmission(size)) {
            for (int replica = 0; replica < late; replica++) {
                unmount(cell, replica);
            }
            cell.startAll();
            IntStream.range(0, size).forEach(replica -> cell.awaitObstacle(replica, "tollgate replica override"));

            for (int replica = 0; replica < late; replica++) {
                mount(cell, replica);
            }

            cell.awaitAgreement();
            cell.assertKeeps(cell.admitted());
        }
    }

    @Test
    void aStartThatWaitedForWitnessesLeavesTheCellItsSpareDisk() throws IOException {
        try (TestCell cell = stoppedAfterAnAdmission(3)) {
            unmount(cell, 0);
            cell.hearing = Hearing.ASKED;
            cell.startAll();
            IntStream.range(0, 3).forEach(replica -> cell.awaitObstacle(replica, "no node has answered"));
            cell.stop(1);
            cell.empty(1);
            mount(cell, 0);
            cell.start(1);

            IntStream.range(0, 3).forEach(replica -> cell.get(replica).witnessesHeard(Hearing.ENOUGH));

            cell.awaitAgreement();
            cell.assertKeeps(cell.admitted());
        }
    }

    @Test
    void aBootOnSnapshotsThatAWitnessExposesLeavesTheRealVolumesSealed() throws IOException {
        try (TestCell cell = stoppedAfterAnAdmission(3)) {
            for (int replica = 0; replica < 3; replica++) {
                Backup.take(DataFolder.existing(cell.folder(replica)), root.resolve("snapshot" + replica));
            }
            cell.startAll().admit("late", 1);
            cell.awaitAgreement();
            cell.witnessed = cell.get(cell.leader()).committed();
            cell.stopAll();
            for (int replica = 0; replica < 3; replica++) {
                unmount(cell, replica);
                Files.move(root.resolve("snapshot" + replica), cell.folder(replica));
                cell.passForSnapshot(replica);
            }
            cell.startAll();
            IntStream.range(0, 3).forEach(replica -> cell.awaitObstacle(replica, "gone back in time"));

            for (int replica = 0; replica < 3; replica++) {
                mount(cell, replica);
            }

            cell.awaitAgreement();
            cell.assertKeeps(cell.admitted());
        }
    }

    @Test
    void aStartThatOnlyWaitedDoesNotHideAnEarlierMoveToAnotherFolder() throws IOException {
        try (TestCell cell = stoppedAfterAnAdmission(3)) {
            unmount(cell, 2);
            cell.startAll().awaitAgreement();
            cell.stop(1);
            cell.admit("late", 1);
            cell.stopAll();
            cell.empty(0);
            cell.empty(2);
            cell.startAll();
            IntStream.range(0, 3).forEach(replica -> cell.awaitObstacle(replica, "records may be missing"));

            mount(cell, 2);

            cell.awaitObstacle(2, "records may be missing");
            assertThat(cell.findLeader()).isEmpty();
        }
    }

    private TestCell stoppedAfterAnAdmission(int size) throws IOException {
        TestCell cell = new TestCell(root, size, TestCell.PLAIN, 0).startAll();
        cell.admit("early", 1);
        cell.awaitAgreement();
        cell.stopAll();
        return cell;
    }

    private void unmount(TestCell cell, int replica) throws IOException {
        Files.move(cell.folder(replica), root.resolve("volume" + replica));
    }

    private void mount(TestCell cell, int replica) throws IOException {
        cell.stop(replica);
        cell.empty(replica);
        Files.move(root.resolve("volume" + replica), cell.folder(replica));
        cell.start(replica);
    }
}
