package dev.tollgate.spark.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.model.CapacityView;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class HeadroomTest {
    @Test
    void itIsWhatOthersHaveNotReservedAndOneCallServesAllWhoAsk() {
        CompletableFuture<CapacityView> answer = new CompletableFuture<>();
        AtomicInteger calls = new AtomicInteger();
        Headroom headroom = new Headroom(
                () -> {
                    calls.incrementAndGet();
                    return answer;
                },
                () -> Map.of("fra", 1500L),
                Duration.ofHours(1));
        assertThat(headroom.coresAt("fra")).isEqualTo(Integer.MAX_VALUE);

        answer.complete(new CapacityView(List.of(site("fra", 10_500), site("sin", 12_000)), List.of(), List.of()));

        assertThat(headroom.coresAt("fra")).isEqualTo(3);
        assertThat(headroom.coresAt("sin")).isEqualTo(1);
        assertThat(calls).hasValue(1);
    }

    private static CapacityView.ResourceView site(String name, long reserved) {
        return new CapacityView.ResourceView(name, 12_000, 12_000, reserved, 0, 0, "all", true);
    }
}
