package dev.tollgate.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WakeUpTest {
    private final AtomicInteger wakes = new AtomicInteger();
    private final WakeUp wakeUp = new WakeUp(wakes::incrementAndGet);

    @Test
    void aBatchWakesOnceAtItsEnd() {
        for (int batch = 0; batch < 2; batch++) {
            WakeUp.gathering(() -> {
                wakeUp.request();
                WakeUp.gathering(wakeUp::request);
                assertThat(wakes).hasValue(0);
            });
            assertThat(wakes.getAndSet(0)).isEqualTo(1);
        }
    }

    @Test
    void oneThreadsBatchHoldsUpNoOtherThread() {
        WakeUp.gathering(() -> {
            wakeUp.request();
            CompletableFuture.runAsync(wakeUp::request, task -> new Thread(task).start())
                    .join();
            assertThat(wakes).hasValue(1);
        });
        assertThat(wakes).hasValue(2);
    }

    @Test
    void aBatchThatFailsStillWakes() {
        assertThatThrownBy(() -> WakeUp.gathering(() -> {
                    wakeUp.request();
                    throw new IllegalStateException();
                }))
                .isInstanceOf(IllegalStateException.class);
        assertThat(wakes).hasValue(1);
        wakeUp.request();
        assertThat(wakes).hasValue(2);
    }

    @Test
    @Timeout(60)
    void aMailboxDeliversMoreThanOneTurnTakesInOrder() throws InterruptedException {
        List<Integer> sent = IntStream.range(0, 5000).boxed().toList();
        List<Integer> taken = new ArrayList<>();
        CountDownLatch missing = new CountDownLatch(sent.size());
        try (EventLoops loops = new EventLoops()) {
            Mailbox<Integer> mailbox = new Mailbox<>(loops.next(), item -> {
                taken.add(item);
                missing.countDown();
            });
            WakeUp.gathering(() -> sent.forEach(mailbox::post));
            missing.await();
        }
        assertThat(taken).isEqualTo(sent);
    }
}
