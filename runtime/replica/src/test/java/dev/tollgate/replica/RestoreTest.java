package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.OperatorOverride;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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

    private void backUp(TestCell cell, int copies) throws IOException {
        cell.awaitAgreement();
        // The log moves on meanwhile, and the longest must go to a replica that it makes a voter.
        for (int copy = copies - 1; copy >= 0; copy--) {
            Backup.take(DataFolder.existing(cell.folder(0)), root.resolve("backup" + copy));
        }
    }

    private void restoreAll(TestCell cell, int replicas, int overriddenAt) throws Exception {
        cell.stopAll();
        for (int replica = 0; replica < replicas; replica++) {
            restore(cell, replica, root.resolve("backup" + replica));
        }
        cell.startAll();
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
