package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.model.Decision;
import dev.tollgate.model.Lease;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.store.DataFolder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.ratis.util.NetUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicationTest {
    @TempDir
    Path root;

    @Test
    void decisionsSurviveTheLeaderAndThenEveryReplica() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.SMALL, 0).startAll()) {
            List<Decision> decisions = new ArrayList<>(cell.admit("a", 100));
            cell.ask(new Request.Complete("a0", null));
            int first = cell.leader();
            assertThat(cell.ask((first + 1) % 3, new Request.Get("a0"))).isInstanceOf(Answer.Unavailable.class);

            cell.stop(first);
            decisions.addAll(cell.admit("b", 100));
            cell.start(first);
            cell.awaitAgreement();
            cell.stop(0, 1, 2);
            cell.startAll();

            cell.assertKeeps(decisions);
            assertThat(state(cell, "a0")).isEqualTo(Lease.State.COMPLETED);
            assertThat(state(cell, "a1")).isEqualTo(Lease.State.HELD);
            cell.awaitAgreement();
        }
    }

    @Test
    void fiveReplicasOutliveTwoAndRefillBoth() throws IOException {
        try (TestCell cell = new TestCell(root, 5, TestCell.SMALL, 0).startAll()) {
            List<Decision> decisions = new ArrayList<>(cell.admit("a", 60));
            cell.awaitAgreement();
            cell.stop(0, 1);
            decisions.addAll(cell.admit("b", 60));
            cell.empty(0);
            cell.empty(1);
            cell.start(0, 1);
            cell.awaitAgreement();
            cell.stop(3, 4);
            cell.assertKeeps(decisions);
        }
    }

    @Test
    void aLeaderThatIsCutOffAnswersNothing() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("a", 1);
            cell.awaitAgreement();
            int stale = cell.leader();
            cell.setCut(stale, true);
            assertThat(Stream.of(new Request.Get("a0"), new Request.Submit(Samples.query("b0"), 60_000))
                            .parallel())
                    .allMatch(request -> cell.ask(stale, request) instanceof Answer.Unavailable);
            cell.ask(new Request.Complete("a0", null));

            cell.setCut(stale, false);
            cell.awaitAgreement();
            assertThat(cell.ask(new Request.Get("b0"))).isInstanceOf(Answer.Unknown.class);
        }
    }

    @Test
    void aBusyLeaderThatHearsNobodyStepsDown() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.awaitAgreement();
            int busy = cell.leader();
            cell.setCut(busy, true);
            CompletableFuture<Answer> answer = new CompletableFuture<>();
            TestCell.awaitTrue(() -> {
                cell.get(busy).request(new Request.Sync(), answer::complete);
                return answer.isDone();
            });
            assertThat(answer.join()).isInstanceOf(Answer.Unavailable.class);
        }
    }

    @Test
    void aSilentLeaderIsReplacedWithoutWaitingForRatisToLook() throws IOException {
        RaftTuning sleepy = new RaftTuning(32 << 20, 6, Duration.ofHours(1), 16 << 20, Duration.ofDays(1));
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            // Only one sleeps, and only it can win. An election that fails must wait for Ratis's timer.
            cell.ownTuning.put(2, sleepy);
            List<Decision> decisions = cell.startAll().admit("a", 10);
            if (cell.leader() == 2) {
                cell.decideWithout(List.of(2), "deposed");
                cell.cutOff(List.of());
            }
            cell.awaitAgreement();
            // Its first timer, which is short, runs out.
            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(2));
            int leader = cell.leader() % 2;
            cell.proxy(leader, 1 - leader).ban("ahead0");
            cell.admit("ahead", 1);

            cell.stop(leader);

            assertThat(cell.leader()).isEqualTo(2);
            cell.assertKeeps(decisions);
        }
    }

    @Test
    void aFollowerThatAloneLosesTouchOpensNoTerm() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.awaitAgreement();
            int follower = (cell.leader() + 1) % 3;
            cell.setCut(follower, true);
            Path termAndVote = DataFolder.existing(cell.folder(follower)).log().resolve("raft-meta");
            String before = Files.readString(termAndVote);

            LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(9));

            assertThat(termAndVote).hasContent(before);
        }
    }

    @Test
    void thePreferredReplicaGetsTheLeadBack() throws IOException {
        RaftTuning shortProbation = new RaftTuning(32 << 20, 6, Duration.ofSeconds(1), 16 << 20);
        try (TestCell cell = new TestCell(root, 3, shortProbation, 0).startAll()) {
            cell.awaitAgreement();
            cell.stop(0);
            List<Decision> decisions = cell.admit("a", 10);
            cell.start(0);
            TestCell.awaitTrue(() -> cell.leader() == 0);
            cell.assertKeeps(decisions);
        }
    }

    @Test
    void aTakenPortIsExplained() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            int port = NetUtils.createSocketAddr(cell.config(0).listen().raft()).getPort();
            try (ServerSocket taken = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                assertThatThrownBy(() -> cell.start(0)).hasMessageContaining("listen.raft");
            }
        }
    }

    private static Lease.State state(TestCell cell, String id) {
        return ((Answer.Recorded) cell.ask(new Request.Get(id)))
                .record()
                .lease()
                .state();
    }

    @Test
    void aDiskThatCannotBeWrittenIsNoFaultOfTheConfiguration() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            Files.createDirectories(cell.folder(0).resolve("lock"));
            // The command line takes a FileSystemException for a wrong path, and exits with 2.
            assertThatThrownBy(() -> cell.start(0))
                    .isExactlyInstanceOf(IOException.class)
                    .hasMessageContaining("read-only");
        }
    }
}
