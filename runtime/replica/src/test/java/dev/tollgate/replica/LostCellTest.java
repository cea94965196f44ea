package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Amendment;
import dev.tollgate.model.ClusterConfig;
import dev.tollgate.model.Decision;
import dev.tollgate.replica.raft.recovery.Hearing;
import dev.tollgate.replica.store.Backup;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.OperatorOverride;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Terms;
import dev.tollgate.transport.FoundingTicket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Every disk of a cell loses its records at once. The cell stops until the operator accepts the loss. */
class LostCellTest {
    @TempDir
    Path root;

    @Test
    void emptyFoldersFoundNoCellEvenWithCopiesOfItsTickets() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("q", 1);
            cell.awaitAgreement();
            cell.stop(0, 1, 2);
            for (int replica = 0; replica < 3; replica++) {
                cell.empty(replica);
                // As when a kit that still has its tickets is copied again.
                Files.createFile(FoundingTicket.of(root, "r" + replica));
            }
            cell.startAll();

            cell.awaitObstacle(0, "no founding ticket");
            cell.assertNobodyLeads();
            acceptLoss(cell, 1);
            cell.admit("new", 1);
            cell.awaitAgreement();
        }
    }

    @Test
    void aCellOfBackupsWaitsForTheOperator() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            List<Decision> saved = goBack(cell, true);
            cell.startAll();

            cell.awaitObstacle(2, "backups");
            cell.assertNobodyLeads();
            acceptLoss(cell, 2);
            cell.assertKeeps(saved);
            cell.awaitAgreement();

            // They are backups no longer.
            cell.stop(0, 1, 2);
            cell.startAll().awaitAgreement();
        }
    }

    @Test
    @Timeout(300)
    void aRestoredReplicaIsReadyOnlyOnceARestartWouldNotTakeItForABackup() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            goBack(cell, true);
            cell.startAll().awaitObstacle(2, "backups");
            List<CompletableFuture<Boolean>> marked = IntStream.range(0, 3)
                    .mapToObj(replica -> CompletableFuture.supplyAsync(
                            () -> isMarkedOnceReady(cell, replica), task -> new Thread(task).start()))
                    .toList();
            acceptLoss(cell, 2);
            assertThat(marked).map(one -> one.get()).containsOnly(false);
        }
    }

    private static boolean isMarkedOnceReady(TestCell cell, int replica) {
        while (cell.get(replica).obstacle() != null) {
            LockSupport.parkNanos(200_000);
        }
        return Files.exists(cell.folder(replica).resolve("backup"));
    }

    @Test
    void aWitnessStopsACellOnUnmarkedCopies() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            List<Decision> saved = goBack(cell, false);
            cell.witnessed = furthest;
            cell.startAll();

            cell.awaitObstacle(0, "agent has seen the cell commit");
            cell.assertNobodyLeads();
            acceptLoss(cell, 0);
            cell.assertKeeps(saved);
            cell.awaitAgreement();

            // The witness need not forget.
            cell.stop(0, 1, 2);
            cell.startAll().awaitAgreement();
        }
    }

    @Test
    void soDoesOneThatIsHeardOnlyAfterTheLogHasGrownAgain() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            goBack(cell, false);
            cell.startAll().admit("again", 60);
            int leader = cell.leader();
            assertThat(cell.get(leader).committed().index()).isGreaterThan(furthest.index());

            cell.get(leader).witnessed("agent", furthest, Terms.NO_STAMP);

            assertThat(cell.ask(leader, new Request.Get("late0"))).isInstanceOf(Answer.Unavailable.class);
            assertThat(cell.get(leader).obstacle()).contains("gone back in time");
        }
    }

    @Test
    void andOneWhoseTermTheCellHasUsedAgain() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("q", 3);
            int leader = cell.leader();
            Replica replica = cell.get(leader);
            Position entry = replica.committed();
            long stamp = replica.stampOf(entry.term());
            replica.witnessed("agent", entry, stamp);
            cell.admit("after", 1);

            replica.witnessed("agent", entry, stamp + 2);

            assertThat(cell.ask(leader, new Request.Get("q0"))).isInstanceOf(Answer.Unavailable.class);
            TestCell.awaitTrue(() -> String.valueOf(replica.obstacle()).contains("gone back in time"));
        }
    }

    @Test
    void aCellThatStartsWholeWaitsForAWitnessAndOneReplicaDoesNot() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            cell.hearing = Hearing.ASKED;
            cell.startAll().admit("q", 1);
            cell.awaitAgreement();
            cell.stop(2);
            cell.start(2);
            cell.awaitAgreement();

            cell.stopAll();
            cell.startAll();

            for (int replica = 0; replica < 3; replica++) {
                cell.awaitObstacle(replica, "no node has answered");
            }
            cell.get(1).witnessesHeard(Hearing.ENOUGH);
            cell.assertKeeps(cell.admitted());
        }
    }

    @Test
    void noVersionOfTheTopologyIsUsedAgainAfterARestore() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            backUpForTwoRestores(cell);
            long lost = amend(cell);
            for (int restore = 0; restore < 2; restore++) {
                cell.witnessed = cell.get(cell.leader()).committed();
                restore(cell, restore);

                // Relays take only a higher version, so that comes without any change.
                long highest = lost;
                TestCell.awaitTrue(() -> inForce(cell).version() > highest);
                lost = amend(cell);
                assertThat(lost).isGreaterThan(highest);
                assertThat(Amendment.authorOf(lost)).isZero();
            }
        }
    }

    @Test
    void twoRestoresOfOneBackupGetDifferentVersionsThoughNoNodeRemembersTheFirst() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            backUpForTwoRestores(cell);
            List<Long> versions = new ArrayList<>();
            for (int restore = 0; restore < 2; restore++) {
                restore(cell, restore);
                TestCell.awaitTrue(() -> inForce(cell).version() > 1);
                versions.add(inForce(cell).version());
            }
            assertThat(versions).doesNotHaveDuplicates();
        }
    }

    private void backUpForTwoRestores(TestCell cell) throws IOException {
        cell.awaitAgreement();
        for (int copy = 0; copy < 6; copy++) {
            Backup.take(DataFolder.existing(cell.folder(0)), root.resolve("copy" + copy));
        }
    }

    private void restore(TestCell cell, int number) throws Exception {
        cell.stopAll();
        for (int replica = 0; replica < 3; replica++) {
            cell.empty(replica);
            Files.move(root.resolve("copy" + (3 * number + replica)), cell.folder(replica));
        }
        cell.startAll().awaitObstacle(0, "backups");
        acceptLoss(cell, 0);
    }

    private static ClusterConfig inForce(TestCell cell) {
        return ((Answer.Synced) cell.ask(new Request.Sync())).charter();
    }

    private static long amend(TestCell cell) {
        ClusterConfig base = inForce(cell);
        return ((Answer.Synced) cell.ask(new Request.Amend(base.topology(), base.version())))
                .charter()
                .version();
    }

    private Position furthest;

    /** Leaves the cell stopped, with every folder as it was before its last decisions. Returns the earlier ones. */
    private List<Decision> goBack(TestCell cell, boolean marked) throws IOException {
        List<Decision> saved = cell.admit("early", 3);
        cell.awaitAgreement();
        for (int replica = 0; replica < 3; replica++) {
            Backup.take(DataFolder.existing(cell.folder(replica)), root.resolve("copy" + replica));
        }
        cell.admit("late", 5);
        furthest = cell.get(cell.leader()).committed();
        cell.stop(0, 1, 2);
        for (int replica = 0; replica < 3; replica++) {
            cell.empty(replica);
            Files.move(root.resolve("copy" + replica), cell.folder(replica));
            if (!marked) {
                cell.passForSnapshot(replica);
            }
        }
        return saved;
    }

    private static void acceptLoss(TestCell cell, int replica) throws IOException, InterruptedException {
        OperatorOverride.order(DataFolder.existing(cell.folder(replica)), Duration.ofSeconds(30));
    }
}
