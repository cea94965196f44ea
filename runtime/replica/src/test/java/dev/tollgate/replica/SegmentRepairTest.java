package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Request;
import dev.tollgate.model.FeatureLevel;
import dev.tollgate.model.Lease;
import dev.tollgate.replica.store.Checkpoint;
import dev.tollgate.replica.store.Checkpoints;
import dev.tollgate.replica.store.DamagedFileException;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Inspection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cell's history is in segments, or on its way there, while files are lost and replicas are emptied. */
class SegmentRepairTest {
    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({".events, true", ".events, false", ".ids, true", ".ids, false"})
    void aMissingFileIsFetchedFromAnotherReplicaAndSoundSegmentsAreKept(String kind, boolean whileStopped)
            throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            cell.admitUntilPurged(0, 150);
            // Held leases would keep the cell logging, and a later checkpoint might not need the file.
            cell.admitted().forEach(decision -> cell.ask(new Request.Cancel(decision.id())));
            cell.awaitAgreement();
            int victim = (cell.leader() + 1) % 3;
            if (whileStopped) {
                cell.stop(victim);
            }
            Path sound = files(cell, victim, ".events").get(1);
            Path sameFile = Files.createLink(root.resolve("link"), sound);
            Files.delete(files(cell, victim, kind).get(0));
            if (whileStopped) {
                cell.start(victim);
            }

            TestCell.awaitTrue(() -> isWhole(cell, victim));

            cell.awaitAgreement();
            assertThat(Files.isSameFile(sound, sameFile)).isTrue();
            assertKnowsAll(cell, victim);
        }
    }

    @Test
    void aReplicaThatMetDamageWhileApplyingChecksAllItsFilesAtItsNextStart() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            cell.admitUntilPurged(0, 150);
            cell.awaitAgreement();
            int victim = (cell.leader() + 1) % 3;
            DataFolder data = DataFolder.existing(cell.folder(victim));
            cell.stop(victim);
            Path first = files(cell, victim, ".events").get(0);
            Files.write(first, new byte[(int) Files.size(first)]);
            Inspection.noteFault(data, new DamagedFileException(first, "a block has a wrong length"));
            assertThat(data.root().resolve("bad-block")).exists();
            cell.admitted().stream().limit(20).forEach(decision -> cell.ask(new Request.Cancel(decision.id())));

            cell.start(victim);
            cell.awaitAgreement();
            assertKnowsAll(cell, victim);
            assertThat(data.root().resolve("bad-block")).doesNotExist();
        }
    }

    @Test
    void aCellMigratesOnceItsLevelRisesAndRefillsAReplicaThatStillHasTables() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0)
                .foundedAt(FeatureLevel.FOUR)
                .startAll()) {
            cell.admitUntilPurged(2, 150);
            cell.awaitAgreement();
            assertThat(DataFolder.existing(cell.folder(0)).history()).doesNotExist();
            cell.stop(2);

            cell.ask(new Request.RaiseFeatureLevel(FeatureLevel.FIVE));
            String early = cell.admitted().get(0).id();
            cell.ask(new Request.Cancel(early));
            TestCell.awaitTrue(() -> cell.hasMigrated(0) && cell.hasMigrated(1));
            cell.admitUntilPurged(
                    cell.leader(), cell.get(cell.leader()).committed().index());
            cell.start(2);

            cell.awaitAgreement();
            assertThat(cell.hasMigrated(2)).isTrue();
            for (int replica = 0; replica < 3; replica++) {
                assertKnowsAll(cell, replica);
                assertThat(cell.get(replica).find(early).ending()).isEqualTo(Lease.State.CANCELLED);
            }
        }
    }

    private static void assertKnowsAll(TestCell cell, int replica) {
        assertThat(cell.admitted())
                .allSatisfy(made ->
                        assertThat(cell.get(replica).find(made.id()).decision()).isEqualTo(made));
    }

    private static boolean isWhole(TestCell cell, int replica) {
        try {
            Checkpoint latest = latest(cell, replica);
            if (latest != null) {
                latest.verify();
            }
            return latest != null;
        } catch (IOException damagedOrMoving) {
            return false;
        }
    }

    private static Checkpoint latest(TestCell cell, int replica) throws IOException {
        return new Checkpoints(DataFolder.existing(cell.folder(replica))).latest();
    }

    private static List<Path> files(TestCell cell, int replica, String kind) throws IOException {
        return latest(cell, replica).sharedFiles().stream()
                .filter(file -> file.toString().endsWith(kind))
                .toList();
    }
}
