package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.Decision;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.store.DataFolder;
import dev.tollgate.replica.store.Position;
import dev.tollgate.replica.store.Starts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FiveReplicasTest {
    @TempDir
    Path root;

    @Test
    void whileOneIsGoneEachOtherCanLoseItsDiskInTurn() throws IOException {
        try (TestCell cell = new TestCell(root, 5, TestCell.SMALL, 0).startAll()) {
            List<Decision> decisions = new ArrayList<>(cell.admit("a", 20));
            cell.awaitAgreement();
            cell.stop(4);
            for (int replica = 0; replica < 4; replica++) {
                cell.stop(replica);
                cell.empty(replica);
                cell.start(replica);
                decisions.addAll(cell.admit("b" + replica + "-", 10));
                cell.awaitAgreement();
            }
            cell.assertKeeps(decisions);
        }
    }

    /** The records are on three. Two of those are gone, the third has forgotten them, and it meets the other two. */
    @Test
    void whileTwoAreGoneARestartedOneStaysOut() throws IOException {
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, 0).startAll()) {
            cell.awaitAgreement();
            cell.setCut(3, true);
            cell.setCut(4, true);
            List<Decision> acknowledged = cell.admit("q", 20);
            cell.stop(0, 1, 2);
            cell.empty(2);
            cell.start(2);
            cell.setCut(3, false);
            cell.setCut(4, false);

            cell.awaitObstacle(2, "must hear from");
            cell.assertNobodyLeads();
            cell.start(0, 1);
            cell.assertKeeps(acknowledged);
        }
    }

    @Test
    void aCellOfThreeGrowsToFiveAndThenOutlivesTwoOfItsFounders() throws IOException {
        try (TestCell cell = new TestCell(root, 5, TestCell.SMALL, 0).foundedWith(3)) {
            cell.start(0, 1, 2);
            List<Decision> decisions = new ArrayList<>(cell.admit("a", 150));
            cell.awaitAgreement();

            cell.listAll();
            cell.get(0).readdress(cell.config(0));
            cell.get(1).readdress(cell.config(1));
            cell.start(3, 4);
            decisions.addAll(cell.admit("b", 20));
            assertThat(cell.get(3).obstacle())
                    .as("while a founder lists only three")
                    .isNotNull();
            cell.get(2).readdress(cell.config(2));
            cell.awaitAgreement();

            cell.stop(0, 1);
            decisions.addAll(cell.admit("c", 20));
            cell.stop(2, 3, 4);
            cell.empty(4);
            cell.startAll().awaitAgreement();
            cell.assertKeeps(decisions);
        }
    }

    @Test
    void aRestartedReplicaRejoinsAnIdleCellWhileAnotherIsDown() throws IOException {
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, 0).startAll()) {
            cell.awaitAgreement();
            int leader = cell.leader();
            int restarted = (leader + 1) % 5;
            cell.stop(restarted, (leader + 2) % 5);
            // The leader logs that they are silent, and then nothing more.
            TestCell.awaitTrue(() -> {
                Position before = cell.get(leader).committed();
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(8));
                return cell.get(leader).committed().equals(before);
            });

            cell.start(restarted);

            TestCell.awaitTrue(() -> cell.get(restarted).obstacle() == null);
        }
    }

    @Test
    void whileAGrowthWaitsForTheFifthTheVotersRestartAsInACellOfThree() throws IOException {
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, 0).foundedWith(3)) {
            cell.start(0, 1, 2);
            cell.admit("a", 3);
            cell.awaitAgreement();
            cell.stop(0, 1, 2);
            cell.listAll();

            cell.start(0, 1, 2, 3);
            awaitReady(cell, 0, 1, 2);
            cell.stop(2);
            cell.empty(2);
            cell.start(2);
            awaitReady(cell, 2);

            cell.assertKeeps(cell.admitted());
            cell.start(4);
            cell.awaitAgreement();
        }
    }

    /** Such a newcomer may hold a vote or a change of voters that a founder has forgotten. */
    @Test
    void newcomersThatJoinedAndWentAreAwaitedOnlyIfNobodyLeads() throws IOException {
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, 0).foundedWith(3)) {
            cell.start(0, 1, 2);
            cell.admit("a", 3);
            cell.awaitAgreement();
            cell.stop(2);
            DataFolder data = DataFolder.existing(cell.folder(2));
            Starts before = Starts.read(data);
            Map<String, Starts.Start> joined = new HashMap<>(before.joined());
            joined.putAll(Map.of("r3", new Starts.Start(1, 3), "r4", new Starts.Start(1, 5)));
            new Starts(joined, joined, before.ofFolder(), false).write(data);
            cell.listAll();

            cell.start(2);
            awaitReady(cell, 2);

            cell.stopAll();
            cell.start(0, 1, 2);
            cell.awaitObstacle(2, "must hear from");
            cell.assertNobodyLeads();
            cell.start(3, 4);
            cell.assertKeeps(cell.admitted());
        }
    }

    @Test
    void theLeadIsNotHandedToAPreferredReplicaThatCannotWin() throws IOException {
        RaftTuning shortProbation = new RaftTuning(32 << 20, 6, Duration.ofSeconds(1), 16 << 20);
        try (TestCell cell = new TestCell(root, 5, shortProbation, 0).startAll()) {
            cell.awaitAgreement();
            cell.setCut(0, true);
            TestCell.awaitTrue(() -> cell.get(0).leader() == null);
            cell.admit("q", 1);
            int leader = cell.leader();
            Position before = cell.get(leader).committed();

            cell.proxy(0, leader).setCut(false);
            cell.proxy(leader, 0).setCut(false);
            TestCell.awaitCommitted(cell.get(0), before);
            cell.stop(IntStream.range(1, 5)
                    .filter(other -> other != leader)
                    .limit(2)
                    .toArray());
            // Several probations.
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(5));

            assertThat(cell.get(cell.leader()).committed().term()).isEqualTo(before.term());
            cell.setCut(0, false);
            TestCell.awaitTrue(() -> cell.leader() == 0);
        }
    }

    private static void awaitReady(TestCell cell, int... replicas) {
        TestCell.awaitTrue(() ->
                IntStream.of(replicas).allMatch(replica -> cell.get(replica).obstacle() == null));
    }
}
