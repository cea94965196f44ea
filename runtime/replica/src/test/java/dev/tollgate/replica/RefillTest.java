package dev.tollgate.replica;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.model.Decision;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DataFolder;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage in one replica's files never reaches a copy, and is mended from the others. */
class RefillTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aFollowerIsRefilledOverTlsFromTheReplicaWhoseFilesAreWhole(int level) throws Exception {
        Certificates authority = new Certificates(root.resolve("authority"));
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).foundedAt(level)) {
            for (int replica = 0; replica < 3; replica++) {
                cell.security.put(replica, authority.issue(root.resolve("tls" + replica), authority));
            }
            List<Decision> decisions = cell.startAll().admit("q", 200);
            cell.awaitAgreement();
            int leader = cell.leader();
            int follower = (leader + 1) % 3;
            cell.stop(follower);
            cell.empty(follower);
            flipBit(eventFile(cell.folder(leader)));
            cell.start(follower);

            TestCell.awaitTrue(() -> cell.get(follower).obstacle() == null);
            TestCell.awaitTrue(() -> cell.get(follower).events(0, 1000).size() == 201);
            TestCell.awaitTrue(() -> isWhole(cell.folder(follower)) && isWhole(cell.folder(leader)));
            TestCell.awaitTrue(() -> !Files.exists(cell.folder(follower).resolve("incoming")));
            cell.assertKeeps(decisions);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void theScrubMendsALeaderWhileItGoesOnDeciding(int level) throws IOException {
        try (TestCell cell =
                new TestCell(root, 3, TestCell.SMALL, 0).foundedAt(level).startAll()) {
            List<Decision> decisions = cell.admit("q", 200);
            int leader = cell.leader();
            flipBit(eventFile(cell.folder(leader)));
            assertThat(isWhole(cell.folder(leader))).isFalse();
            List<Decision> during = cell.admit("during", 100);

            TestCell.awaitTrue(() -> isWhole(cell.folder(leader)));
            assertThat(cell.get(leader).stopped()).isNotDone();
            cell.awaitAgreement();
            cell.assertKeeps(decisions);
            cell.assertKeeps(during);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void aBackupOfADamagedFileFailsAndLeavesNothing(int level) throws IOException {
        try (TestCell cell = new TestCell(
                        root,
                        3,
                        new RaftTuning(40_000, 100, Duration.ofHours(1), 16_000).withHistorySegmentBytes(3000),
                        0)
                .foundedAt(level)
                .startAll()) {
            cell.admit("q", 200);
            cell.awaitAgreement();
        }
        DataFolder data = DataFolder.existing(root.resolve("r0"));
        Path segment;
        try (var files = Files.list(data.log())) {
            segment = files.filter(file -> file.toString().matches(".*/log_0-\\d+"))
                    .findFirst()
                    .orElseThrow();
        }
        Path backups = Files.createDirectory(root.resolve("backups"));
        for (Path file : List.of(eventFile(data.root()), segment)) {
            flipBit(file);
            assertThatThrownBy(() -> Backup.take(data, backups.resolve("copy")))
                    .hasMessageContainingAll(file.getFileName().toString(), "damaged");
            assertThat(backups).isEmptyDirectory();
            flipBit(file);
        }
        Backup.take(data, backups.resolve("copy"));
    }

    private static boolean isWhole(Path folder) {
        try {
            latest(folder).verify();
            return true;
        } catch (IOException damagedOrMoving) {
            return false;
        }
    }

    private static Checkpoint latest(Path folder) throws IOException {
        return new Checkpoints(DataFolder.existing(folder)).latest();
    }

    /** The oldest segment or table of events, which nothing rewrites. */
    private static Path eventFile(Path folder) throws IOException {
        for (Path file : latest(folder).sharedFiles()) {
            if (file.toString().endsWith(".events")) {
                return file;
            }
        }
        for (Path file : latest(folder).files()) {
            if (file.toString().endsWith(".sst")
                    && new String(Files.readAllBytes(file), ISO_8859_1).contains("events")) {
                return file;
            }
        }
        throw new AssertionError("There is no table of events in " + folder);
    }

    private static void flipBit(Path file) throws IOException {
        try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
            bytes.seek(100);
            int old = bytes.read();
            bytes.seek(100);
            bytes.write(old ^ 4);
        }
    }
}
