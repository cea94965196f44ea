package dev.tollgate.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.transport.EventLoops;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class HeldProbesTest {
    private static final SiteHealth.Count SEVEN = new SiteHealth.Count(7, null);

    @Test
    void aProbeIsAnsweredAtOnceWhenTheCoresAreKnown() {
        try (EventLoops loops = new EventLoops()) {
            CompletableFuture<SiteHealth.Count> answer = new CompletableFuture<>();
            new HeldProbes(loops.vertx(), () -> Optional.of(SEVEN)).answer(answer::complete);
            assertThat(answer).isCompletedWithValue(SEVEN);
        }
    }

    @Test
    void aProbeThatComesWhileTheCoresAreUnknownGetsTheNextCount() throws Exception {
        try (EventLoops loops = new EventLoops()) {
            AtomicReference<Optional<SiteHealth.Count>> count = new AtomicReference<>(Optional.empty());
            CompletableFuture<SiteHealth.Count> answer = new CompletableFuture<>();
            new HeldProbes(loops.vertx(), () -> count.getAndSet(Optional.of(SEVEN))).answer(answer::complete);
            assertThat(answer.get()).isEqualTo(SEVEN);
        }
    }
}
