package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.CatchUpOrder;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Folders;
import dev.tollgate.replica.store.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    @Test
    void aBackupIsClosedToOtherUsers(@TempDir Path root) throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("q", 1);
            cell.awaitAgreement();
            Path backup = root.resolve("backups/monday");

            Backup.take(DataFolder.existing(cell.folder(0)), backup);

            assertThat(Files.getPosixFilePermissions(backup)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
        }
    }

    @Test
    void aReplicaThatHasYetToBeRefilledIsNotBackedUp(@TempDir Path root) throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("q", 1);
            cell.awaitAgreement();
            cell.stop(1, 2);
            cell.empty(1);
            cell.start(1);

            assertThatThrownBy(() -> Backup.take(DataFolder.existing(cell.folder(1)), root.resolve("monday")))
                    .hasMessageContaining("has not caught up");
            assertThat(root.resolve("monday")).doesNotExist();
        }
    }

    @Test
    void aSealedReplicaIsBackedUpOnlyOnceItHasWhatItsCellHasAcknowledged(@TempDir Path root) throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.awaitAgreement();
            cell.setCut(2, true);
            cell.admit("missed", 1);
            DataFolder data = DataFolder.existing(cell.folder(2));

            assertThatThrownBy(() -> CatchUpOrder.give(data, Duration.ofSeconds(2)))
                    .hasMessageContaining("has not caught up");

            cell.setCut(2, false);
            CatchUpOrder.give(data, Duration.ofMinutes(1));
            assertThat(cell.get(2).find("missed0")).isNotNull();
        }
    }

    @Test
    void aRunningReplicaOfTheLastReleaseIsNotTakenToHaveCaughtUp(@TempDir Path root) throws IOException {
        DataFolder data = new DataFolder(root, Identity.of(Samples.charter(3), "eu"));
        Files.createDirectories(data.scratch());

        assertThatThrownBy(() -> CatchUpOrder.give(data, Duration.ZERO)).hasMessageContaining("earlier release");
    }

    @Test
    void damageInTheOpenSegmentFailsABackup(@TempDir Path root) throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("q", 3);
            cell.awaitAgreement();
            cell.stopAll();
            DamageTest.flipBit(cell.openSegment(1), 20);

            assertThatThrownBy(() -> Backup.take(DataFolder.existing(cell.folder(1)), root.resolve("backups/monday")))
                    .hasMessageContaining("is damaged");
            assertThat(root.resolve("backups")).isEmptyDirectory();
        }
    }

    @Test
    void aReadOnlyFolderIsBackedUpWithoutAWriteToIt(@TempDir Path root) throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            cell.awaitAgreement();
            cell.admitUntilPurged(1, 1);
            cell.stopAll();
            DataFolder data = DataFolder.existing(cell.folder(1));
            Map<Path, Long> before = timesOfLastWrites(data.root());

            Backup.takeReadOnly(data, root.resolve("monday"));

            assertThat(timesOfLastWrites(data.root())).isEqualTo(before);
            assertThat(new Checkpoints(DataFolder.existing(root.resolve("monday")))
                            .latest()
                            .position())
                    .isEqualTo(new Checkpoints(data).latest().position());
        }
    }

    @Test
    void aBackupHasItsOwnCopiesOfTheSegments(@TempDir Path root) throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            cell.admitUntilPurged(1, 100);
            cell.awaitAgreement();
            cell.stopAll();
            DataFolder data = DataFolder.existing(cell.folder(1));

            Backup.take(data, root.resolve("monday"));
            Backup.takeReadOnly(data, root.resolve("tuesday"));
            for (Path file : Folders.list(data.history())) {
                DamageTest.flipBit(file, 0);
            }

            for (String day : List.of("monday", "tuesday")) {
                Checkpoint saved = new Checkpoints(DataFolder.existing(root.resolve(day))).latest();
                assertThat(saved.sharedFiles()).isNotEmpty();
                saved.verify();
            }
        }
    }

    private static Map<Path, Long> timesOfLastWrites(Path folder) throws IOException {
        try (Stream<Path> entries = Files.walk(folder)) {
            return entries.collect(
                    Collectors.toMap(entry -> entry, entry -> entry.toFile().lastModified()));
        }
    }
}
