package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.tollgate.admission.SideWork;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PlannerPoolTest {
    private final int[] runs = new int[50];

    private IntConsumer hand() {
        AtomicBoolean busy = new AtomicBoolean();
        return piece -> {
            assertThat(busy.getAndSet(true)).isFalse();
            runs[piece]++;
            busy.set(false);
        };
    }

    @Test
    void eachPieceIsDoneOnceByTheReturnAndNoHandIsUsedTwiceAtOnce() {
        List<IntConsumer> hands = Stream.generate(this::hand).limit(3).toList();
        int jobs = 0;
        for (PlannerPool planners : List.of(new PlannerPool(8, () -> {}), new PlannerPool(1, () -> {}))) {
            for (int job = 0; job < 2000; job++) {
                planners.begin(runs.length, hands).finish();
                assertThat(runs).containsOnly(++jobs);
            }
        }
    }

    @Test
    void aHelperWorksBesideTheCallerWhoHearsOfItsFailure() {
        Thread caller = Thread.currentThread();
        Phaser bothBegun = new Phaser(2);
        AtomicInteger finished = new AtomicInteger();
        IntConsumer hand = piece -> {
            bothBegun.arriveAndAwaitAdvance();
            finished.incrementAndGet();
            assertThat(Thread.currentThread()).isSameAs(caller);
        };
        assertThatIllegalStateException()
                .isThrownBy(() -> new PlannerPool(4, () -> {})
                        .begin(2, Collections.nCopies(2, hand))
                        .finish());
        assertThat(finished).hasValue(2);
    }

    @Test
    void helpersEndEveryJobWithoutTheCallerAndSaySo() throws InterruptedException {
        List<IntConsumer> hands = Stream.generate(this::hand).limit(8).toList();
        Semaphore ended = new Semaphore(0);
        PlannerPool planners = new PlannerPool(8, ended::release);
        for (int job = 1; job <= 2000; job++) {
            SideWork work = planners.begin(runs.length, hands);
            ended.acquire(1 + (runs.length - 1) / PlannerPool.PIECES_PER_CALL);
            assertThat(work.isUnderWay()).isFalse();
            assertThat(runs).containsOnly(job);
            work.finish();
        }
    }

    @Test
    void theCallerLearnsOfThePiecesBeforeASlowOneAndOfNoneAfterIt() throws InterruptedException {
        Semaphore progress = new Semaphore(0);
        Semaphore slow = new Semaphore(0);
        Semaphore others = new Semaphore(0);
        IntConsumer hand = piece -> {
            if (piece == 32) {
                slow.acquireUninterruptibly();
            }
            runs[piece]++;
            others.release();
        };
        SideWork work = new PlannerPool(8, progress::release).begin(runs.length, Collections.nCopies(3, hand));
        others.acquire(runs.length - 1);
        progress.acquire(2);

        assertThat(work.isUnderWay()).isTrue();
        assertThat(work.ended()).isEqualTo(32);
        slow.release();
        work.finish();
        assertThat(runs).containsOnly(1);
    }

    @Test
    void withNoHelpersNothingIsUnderWay() {
        assertThat(new PlannerPool(2, () -> {})
                        .begin(1, List.of(hand(), hand()))
                        .isUnderWay())
                .isFalse();
    }
}
