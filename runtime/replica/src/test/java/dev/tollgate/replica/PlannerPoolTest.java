package dev.tollgate.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.Phaser;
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
        for (PlannerPool planners : List.of(new PlannerPool(8), new PlannerPool(1))) {
            for (int job = 0; job < 2000; job++) {
                planners.begin(runs.length, hands).run();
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
                .isThrownBy(() -> new PlannerPool(4)
                        .begin(2, Collections.nCopies(2, hand))
                        .run());
        assertThat(finished).hasValue(2);
    }
}
