package dev.tollgate.replica.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.replica.Samples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    private static final Identity EU = Identity.of(Samples.charter(3), "eu");

    @TempDir
    Path root;

    @Test
    void aFolderThatItCreatesIsClosedToOtherUsers() throws Exception {
        new DataFolder(root.resolve("new"), EU).claim().close();
        assertThat(Files.getPosixFilePermissions(root.resolve("new")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void anotherCellsOrClustersDataIsRefusedAndLeftAlone() throws IOException {
        new DataFolder(root, EU).claim().close();
        for (Identity other : List.of(Identity.of(Samples.charter(3), "us"), Identity.of(Samples.charter(5), "eu"))) {
            assertThatThrownBy(() -> new DataFolder(root, other).claim())
                    .hasMessageContaining("holds cell 'eu' of cluster " + EU.cluster());
        }
        assertThat(DataFolder.existing(root).identity()).isEqualTo(EU);
    }

    /** Tests may run as root, so a path that is too long to delete stands in for another user's files. */
    @Test
    void aBackupsLinksThatCannotBeDeletedDoNotPreventAStart() throws IOException {
        DataFolder data = new DataFolder(root, EU);
        data.claim().close();
        String deep = ("d".repeat(200) + "/").repeat(12);
        Path outside = root.resolve("outside");
        Files.createDirectories(outside.resolve(deep));
        Path inside = Files.createDirectories(data.scratch().resolve("backup-1/" + deep))
                .resolve("inside");
        Files.move(outside, inside);
        try {
            data.claim().close();
        } finally {
            Files.move(inside, outside);
        }
    }

    /** The draft that is there already stands in for root's strict umask. */
    @Test
    void theReplicasUserCanReadAnotherUsersOverride() throws Exception {
        DataFolder data = new DataFolder(root, EU);
        Path order = data.overrideFile();
        Files.createFile(
                order.resolveSibling(order.getFileName() + ".draft"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        FutureTask<Void> command = new FutureTask<>(() -> {
            OperatorOverride.order(data, Duration.ofMinutes(5));
            return null;
        });
        new Thread(command).start();
        while (!Files.exists(order) && !command.isDone()) {
            Thread.sleep(5);
        }

        String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(order));
        Files.delete(order);
        command.get();

        assertThat(mode).isEqualTo("rw-r--r--");
    }

    @Test
    void aLaterFormatIsRefused() throws IOException {
        Files.writeString(root.resolve("identity.json"), "{\"format\": 2, \"shards\": []}");
        assertThatThrownBy(() -> new DataFolder(root, EU).claim()).hasMessageContaining("format 2");
    }

    @Test
    void someoneElsesFolderIsRefusedAndLeftAlone() throws IOException {
        Path notes = Files.createFile(
                Files.createDirectories(root.resolve("scratch")).resolve("notes.txt"));
        assertThatThrownBy(() -> new DataFolder(root, EU).claim()).hasMessageContaining("not a replica's data folder");
        assertThat(notes).exists();
    }

    @Test
    void anOverrideDoesNotWaitForALaterStart() throws IOException {
        DataFolder data = new DataFolder(root, EU);
        data.claim().close();
        assertThatThrownBy(() -> OperatorOverride.order(data, Duration.ZERO)).hasMessageContaining("not running");
        assertThat(data.overrideFile()).doesNotExist();

        Files.createFile(data.overrideFile());
        data.claim().close();
        assertThat(data.overrideFile()).doesNotExist();
    }

    @Test
    void anOverrideWhoseCommandHasDiedIsNoOrder() throws IOException {
        DataFolder data = new DataFolder(root, EU);
        Files.createFile(data.overrideFile());

        assertThat(OperatorOverride.take(data)).isFalse();
        assertThat(data.overrideFile()).doesNotExist();
    }

    @Test
    void theStartsOfOtherReplicasOutlastARestartButNotADowngrade() throws IOException {
        DataFolder data = new DataFolder(root, EU);
        Starts starts = new Starts(Map.of("r1", new Starts.Start(5, 7)), Map.of(), null, false);
        data.claim().close();
        starts.write(data);
        Folders.delete(data.scratch());
        data.claim().close();
        Folders.delete(data.scratch());
        Files.createDirectory(data.scratch());
        data.claim().close();
        data.claim().close();
        assertThat(Starts.read(data)).isEqualTo(starts);

        // As any release does when it starts.
        Folders.delete(data.scratch());
        Files.createDirectories(data.scratch().resolve("history"));

        data.claim().close();
        assertThat(Starts.read(data).outdated()).isTrue();
    }
}
