package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.replica.Samples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupLockTest {
    @Test
    void aBackupDeletesWhatAKilledOneHasLeftAndNothingElse(@TempDir Path root) throws IOException {
        DataFolder data = new DataFolder(root.resolve("data"), Identity.of(Samples.charter(3), "eu"));
        data.claim().close();
        try (Seal seal = Seal.open(data)) {
            seal.affix();
        }
        Path backups = root.resolve("backups");
        BackupLock killed = new BackupLock(data, backups.resolve("monday"));
        killed.close();
        Files.createDirectories(killed.links.resolve("raft"));
        Files.createDirectories(killed.draft.resolve("raft"));
        Path ofAnotherReplica = Files.createDirectory(backups.resolve("us.partial-" + UUID.randomUUID()));

        Backup.take(data, backups.resolve("tuesday"));
        Backup.take(data, backups.resolve("wednesday"));

        assertThat(killed.links).doesNotExist();
        assertThat(Folders.list(backups))
                .containsExactly(backups.resolve("tuesday"), ofAnotherReplica, backups.resolve("wednesday"));
    }
}
