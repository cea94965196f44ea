package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.DataFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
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
}
