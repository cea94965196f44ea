package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.OperatorOverride;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Replicas are emptied, moved and backed up while their cell goes on deciding. */
class RepairTest {
    @TempDir
    Path root;

    @Test
    void anEmptiedFollowerIsRefilledFromTheLogByTheSameLeader() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("q", 50);
            cell.awaitAgreement();
            int follower = (cell.leader() + 1) % 3;
            cell.stop(follower);
            cell.empty(follower);
            cell.start(follower);
            cell.awaitAgreement();
            assertThat(cell.get(follower).events(0, 1000)).hasSize(51);
        }
    }

    @Test
    void everyReplicaInTurnIsReplacedAtANewAddressFromACheckpoint() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            List<Decision> decisions = new ArrayList<>(cell.admit("first", 150));
            for (int replica : new int[] {2, 1, 0}) {
                cell.awaitAgreement();
                cell.stop(replica);
                cell.empty(replica);
                cell.move(replica);
                for (int other : new int[] {(replica + 1) % 3, (replica + 2) % 3}) {
                    cell.get(other).readdress(cell.config(other));
                }
                cell.start(replica);
                decisions.addAll(cell.admit("during" + replica + "-", 50));
            }
            cell.awaitAgreement();
            cell.assertKeeps(decisions);
            Path log = DataFolder.existing(cell.folder(2)).log();
            assertThat(log.toFile().list()).noneMatch(name -> name.matches("log_(inprogress_0|0-.*)"));
        }
    }

    @Test
    void aTornEndOfAnyShapeIsDropped() throws IOException {
        Random random = new Random(1);
        List<UnaryOperator<byte[]>> tears = List.of(
                bytes -> Arrays.copyOf(bytes, bytes.length - 3),
                bytes -> overwrite(bytes, () -> (byte) random.nextInt()),
                bytes -> overwrite(bytes, () -> (byte) 0xff),
                bytes -> Arrays.copyOf(bytes, Math.min(2000, bytes.length)),
                bytes -> Arrays.copyOf(bytes, 5),
                bytes -> new byte[0]);
        // With checkpoints, so that the last tears leave a log that ends before the checkpoint.
        RaftTuning oneSegment = new RaftTuning(40_000, 1, Duration.ofHours(1), 16 << 20);
        try (TestCell cell = new TestCell(root, 3, oneSegment, 0).startAll()) {
            cell.admit("q", 80);
            int follower = (cell.leader() + 1) % 3;
            for (UnaryOperator<byte[]> tear : tears) {
                cell.admit("before" + tears.indexOf(tear) + "-", 10);
                cell.awaitAgreement();
                cell.stop(follower);
                Path segment = cell.openSegment(follower);
                Files.write(segment, tear.apply(Files.readAllBytes(segment)));
                cell.start(follower);
            }
            cell.awaitAgreement();
            assertThat(cell.get(follower).events(0, 1000)).hasSize(141);
        }
    }

    private static byte[] overwrite(byte[] bytes, Supplier<Byte> filler) {
        for (int at = Math.max(8, bytes.length - 200); at < bytes.length; at++) {
            bytes[at] = filler.get();
        }
        return bytes;
    }

    @Test
    void backupsTakenUnderLoadHoldEveryEarlierDecision() throws Exception {
        List<Decision> decisions;
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            cell.awaitAgreement();
            decisions = cell.admit("before", 150);
            CompletableFuture<?> load = CompletableFuture.runAsync(() -> cell.admit("during", 300));
            for (int replica = 0; replica < 3; replica++) {
                Backup.take(DataFolder.existing(cell.folder(replica)), root.resolve("restored/r" + replica));
            }
            load.join();
        }
        try (TestCell restored = new TestCell(root.resolve("restored"), 3, TestCell.SMALL, 0).startAll()) {
            TestCell.awaitTrue(() -> restored.get(0).obstacle().contains("backups"));
            OperatorOverride.order(DataFolder.existing(restored.folder(0)), Duration.ofSeconds(30));
            restored.assertKeeps(decisions);
            restored.awaitAgreement();
        }
    }

    @Test
    void aFailingDiskStopsItsReplicaAndTheOthersGoOn() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            cell.awaitAgreement();
            int failing = cell.leader();
            Path log = DataFolder.existing(cell.folder(failing)).log();
            Files.move(log, root.resolve("unplugged"));
            List<Decision> decisions = cell.admit("q", 100);

            assertThat(cell.get(failing).stopped())
                    .failsWithin(Duration.ofSeconds(30))
                    .withThrowableThat()
                    .withMessageContainingAll(cell.folder(failing).toString(), "has stopped", "empty folder");
            assertThat(cell.ask(failing, new Request.Sync())).isInstanceOf(Answer.Unavailable.class);
            cell.assertKeeps(decisions);
        }
    }
}
