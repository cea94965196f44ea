package dev.tollgate.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.transport.EventLoops;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class HeldProbesTest {
    @Test
    void aProbeIsAnsweredAtOnceWhenTheCoresAreKnown() {
        try (EventLoops loops = new EventLoops()) {
            CompletableFuture<Long> answer = new CompletableFuture<>();
            new HeldProbes(loops.vertx(), () -> OptionalLong.of(7)).answer(answer::complete);
            assertThat(answer).isCompletedWithValue(7L);
        }
    }

    @Test
    void aProbeThatComesWhileTheCoresAreUnknownGetsTheNextCount() throws Exception {
        try (EventLoops loops = new EventLoops()) {
            AtomicReference<OptionalLong> count = new AtomicReference<>(OptionalLong.empty());
            CompletableFuture<Long> answer = new CompletableFuture<>();
            new HeldProbes(loops.vertx(), () -> count.getAndSet(OptionalLong.of(7))).answer(answer::complete);
            assertThat(answer.get()).isEqualTo(7);
        }
    }
}
