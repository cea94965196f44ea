package dev.tollgate.spark.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RootTest {
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aHungMountGivesItsLastAnswerAndIsAskedOnce() {
        AtomicInteger asked = new AtomicInteger();
        CompletableFuture<String> thawed = new CompletableFuture<>();
        Root root = new Root("link", () -> asked.incrementAndGet() == 1 ? "first" : thawed.join());
        root.lookUp().answer().join();

        assertThat(root.lookUp().path()).isEqualTo("first");
        Root.Lookup hung = root.lookUp();
        assertThat(hung.isLate()).isTrue();

        thawed.complete("second");
        hung.answer().join();
        assertThat(hung.path()).isEqualTo("second");
        assertThat(asked).hasValue(2);
    }
}
