package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.admission.Answer;
import dev.tollgate.admission.Request;
import dev.tollgate.testing.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowPollsTest {
    @TempDir
    Path root;

    @Test
    void replicasWhoseConnectionsTakeLongerToOpenThanAPollMayStillElectALeader() throws Exception {
        try (TestCell cell = new TestCell(root, 3, TestCell.PLAIN, 0)) {
            for (int pair = 0; pair < 9; pair++) {
                cell.proxy(pair / 3, pair % 3).openSlowly(3200);
            }
            cell.startAll().assertKeeps(cell.admit("first", 1));
        }
    }

    @Test
    @KnownBug("NEW2345")
    void replicasThatTakeFourSecondsToAnswerDecideWithinAMinute() throws Exception {
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, 4000).startAll()) {
            firstToDecide(cell, Duration.ofMinutes(1));
        }
    }

    /** A start takes 20 round trips, and more on a busy machine. So it bounds the elections, and not the time. */
    @Test
    void replicasThatTakeTwoSecondsToAnswerStillElectALeader() throws Exception {
        try (TestCell cell = new TestCell(root, 5, TestCell.PLAIN, 2000).startAll()) {
            Replica leader = firstToDecide(cell, Duration.ofMinutes(3));

            assertThat(leader.committed().term()).isLessThanOrEqualTo(3);
            cell.assertKeeps(cell.admit("first", 1));
        }
    }

    private static Replica firstToDecide(TestCell cell, Duration limit) throws InterruptedException {
        CompletableFuture<Replica> first = new CompletableFuture<>();
        for (long start = System.nanoTime(); !first.isDone(); Thread.sleep(500)) {
            assertThat(Duration.ofNanos(System.nanoTime() - start))
                    .as("the time without a decision")
                    .isLessThan(limit);
            for (Replica replica : IntStream.range(0, 5).mapToObj(cell::get).toList()) {
                replica.request(new Request.Submit(Samples.query("first0"), 10_000), answer -> {
                    if (answer instanceof Answer.Recorded) {
                        first.complete(replica);
                    }
                });
            }
        }
        return first.join();
    }
}
