package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.replica.store.Position;
import dev.tollgate.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Replicas that have their whole log, but whose ledgers have yet to apply it. */
@Timeout(120)
class UnappliedLogTest {
    @TempDir
    Path root;

    @Test
    void aRestartedReplicaIsReadyOnlyOnceItHasAppliedItsLog() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("before", 5);
            cell.awaitAgreement();
            Position committed = cell.get(cell.leader()).committed();
            int restarted = followers(cell)[0];
            cell.stop(restarted);
            cell.setCut(restarted, true);
            cell.start(restarted);

            try (HeldLedger held = new HeldLedger(cell.get(restarted))) {
                cell.setCut(restarted, false);
                cell.awaitObstacle(restarted, "still applying its log");
                assertThat(held.division.getInfo().getLastAppliedIndex()).isLessThan(committed.index());
            }

            TestCell.awaitTrue(() -> cell.get(restarted).obstacle() == null);
            assertThat(cell.get(restarted).committed()).isGreaterThanOrEqualTo(committed);
        }
    }

    @Test
    void theNextInRankLetsAnotherBeElectedWhileItIsBehind() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            int leader = settledLeader(cell);
            int[] followers = followers(cell);
            RaftServer.Division other = Internals.division(cell.get(followers[1]));

            try (HeldLedger held = fallBehind(cell, followers[0])) {
                cell.setCut(leader, true);
                TestCell.awaitTrue(() ->
                        other.getInfo().isLeader() || held.division.getInfo().isLeader());
                assertThat(other.getInfo().isLeader()).isTrue();
            }

            cell.admit("after", 3);
        }
    }

    @Test
    void aReplicaThatIsBehindIsElectedIfNoOtherCanBe() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            int leader = settledLeader(cell);
            int[] followers = followers(cell);
            cell.get(followers[1]).prepareToStop();

            try (HeldLedger held = fallBehind(cell, followers[0])) {
                cell.setCut(leader, true);
                TestCell.awaitTrue(held.division.getInfo()::isLeader);
            }

            cell.admit("after", 3);
        }
    }

    @Test
    @KnownBug("NEW5380")
    void aNewLeaderDecidesThoughItsOnlyFollowerIsBehind() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            int leader = settledLeader(cell);
            int[] followers = followers(cell);

            try (HeldLedger unused = fallBehind(cell, followers[0])) {
                cell.setCut(leader, true);
                TestCell.awaitTrue(Internals.division(cell.get(followers[1])).getInfo()::isLeaderReady);
                CompletableFuture<Answer> answer = new CompletableFuture<>();
                cell.get(followers[1]).request(new Request.Sync(), answer::complete);

                assertThat(answer).succeedsWithin(Duration.ofSeconds(3)).isInstanceOf(Answer.Synced.class);
            }
        }
    }

    @Test
    void aLeaderThatIsAboutToStopPassesOverAFollowerThatIsBehind() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            int leader = settledLeader(cell);
            int[] followers = followers(cell);

            try (HeldLedger held = fallBehind(cell, followers[0])) {
                cell.get(leader).prepareToStop();
                TestCell.awaitTrue(() -> held.division.getInfo().isLeader()
                        || cell.ask(followers[1], new Request.Sync()) instanceof Answer.Synced);
                assertThat(held.division.getInfo().isLeader()).isFalse();
            }
        }
    }

    private static int settledLeader(TestCell cell) {
        return DepartureTest.settledLeader(cell, 3);
    }

    /** The better ranked comes first. */
    private static int[] followers(TestCell cell) {
        int leader = cell.leader();
        return IntStream.range(0, 3).filter(replica -> replica != leader).toArray();
    }

    /** It is a few entries behind, and no more are written. So both followers have the same log, and either could win. */
    private static HeldLedger fallBehind(TestCell cell, int follower) throws ReflectiveOperationException, IOException {
        HeldLedger held = new HeldLedger(cell.get(follower));
        cell.ask(new Request.Sync());
        cell.awaitObstacle(follower, "s behind its log");
        return held;
    }

    /** Keeps a running replica from applying any entry. */
    private static final class HeldLedger implements AutoCloseable {
        final RaftServer.Division division;
        private final CompletableFuture<Void> released = new CompletableFuture<>();

        HeldLedger(Replica replica) throws ReflectiveOperationException, IOException {
            division = Internals.division(replica);
            CompletableFuture<Void> held = new CompletableFuture<>();
            Thread holder = new Thread(() -> {
                synchronized (division.getStateMachine()) {
                    held.complete(null);
                    released.join();
                }
            });
            holder.setDaemon(true);
            holder.start();
            held.join();
        }

        @Override
        public void close() {
            released.complete(null);
        }
    }
}
