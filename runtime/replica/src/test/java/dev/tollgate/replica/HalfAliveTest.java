package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.replica.raft.ratis.RaftTuning;
import dev.tollgate.replica.store.Terms;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica that cannot do its work ends, or makes way. */
class HalfAliveTest {
    private static final RaftTuning SHORT_PROBATION = new RaftTuning(32 << 20, 6, Duration.ofSeconds(1), 16 << 20);

    @TempDir
    Path root;

    @Test
    void anErrorInAChoreStopsTheReplica() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            cell.start(0);
            Object participant =
                    Internals.read(Internals.read(Internals.read(cell.get(0), "consensus"), "engine"), "participant");
            Supplier<Terms> failing = () -> {
                throw new OutOfMemoryError("planted");
            };

            Internals.field(participant, "terms").set(participant, failing);

            assertThatThrownBy(() -> cell.get(0).stopped().get(1, TimeUnit.MINUTES))
                    .hasRootCauseMessage("planted");
        }
    }

    @Test
    void aLeaderWhoseTurnsKeepFailingMakesWay() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            AtomicBoolean hasLed = new AtomicBoolean();
            cell.ownTuning.putAll(Map.of(1, SHORT_PROBATION, 2, SHORT_PROBATION));
            cell.ownPolicy.put(0, (estate, index) -> {
                hasLed.set(true);
                throw new IllegalStateException("planted");
            });
            cell.startAll();
            TestCell.awaitTrue(hasLed::get);

            TestCell.awaitTrue(() -> Stream.of(1, 2)
                    .anyMatch(replica -> cell.ask(replica, new Request.Sync()) instanceof Answer.Synced));
        }
    }

    @Test
    void aLeaderWhoseThreadIsBlockedMakesWayAndSaysWhy() throws IOException {
        CompletableFuture<Void> diskAnswers = new CompletableFuture<>();
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("before", 1);
            int stuck = TestCell.await(() -> {
                int leader = cell.leader();
                CompletableFuture<Boolean> onItsThread = new CompletableFuture<>();
                cell.get(leader).request(new Request.Sync(), answer -> {
                    onItsThread.complete(answer instanceof Answer.Synced);
                    if (answer instanceof Answer.Synced) {
                        diskAnswers.join();
                    }
                });
                return onItsThread.join() ? Optional.of(leader) : Optional.empty();
            });
            try {
                cell.awaitObstacle(stuck, "has been blocked");
                TestCell.awaitTrue(() -> Stream.of((stuck + 1) % 3, (stuck + 2) % 3)
                        .anyMatch(replica -> cell.ask(replica, new Request.Sync()) instanceof Answer.Synced));
            } finally {
                diskAnswers.complete(null);
            }
        }
    }

    @Test
    void aRequestWhoseHandlerFailsIsAnsweredAndInTheEndRefused() throws IOException {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0).startAll()) {
            cell.admit("before", 1);

            assertThat(cell.ask(new Request.Amend(null, 1)))
                    .isInstanceOfSatisfying(
                            Answer.Invalid.class,
                            refusal -> assertThat(refusal.problem()).contains("fails on this request"));

            cell.admit("after", 1);
        }
    }
}
