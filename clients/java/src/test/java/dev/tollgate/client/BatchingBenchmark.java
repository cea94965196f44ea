package dev.tollgate.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What one client adds to waits that a scripted node sets. Run it with {@code -Dtest=BatchingBenchmark}. */
class BatchingBenchmark {
    private static final int SECONDS = 6;

    @ParameterizedTest
    @CsvSource({"10000, true", "30, true", "2000, true", "2000, false", "30000, true", "30000, false"})
    void measure(int perSecond, boolean streamed) {
        Random random = new Random();
        int[] scriptedMs = random.doubles((long) perSecond * SECONDS)
                .mapToInt(draw -> draw < 0.7 ? 20 + (int) (draw * 150) : draw < 0.995 ? 300 : 1000)
                .toArray();
        try (HttpNode served = new HttpNode();
                TollgateClient client = TollgateClient.connect(ClientOptions.of(List.of(served.url())))) {
            FakeNode node = served.node;
            node.streams = streamed;
            node.script = (op, id) -> node.after(scriptedMs[Integer.parseInt(id)], FakeNode.held(id, 30));
            AtomicLong cpuNanos = new AtomicLong();
            long[] addedUs = new long[scriptedMs.length];
            CompletableFuture<?>[] answers = new CompletableFuture<?>[scriptedMs.length];
            long startUs = ClientClock.micros();
            for (int i = 0; i < scriptedMs.length; i++) {
                int index = i;
                long dueUs = startUs + i * 1_000_000L / perSecond;
                LockSupport.parkNanos((dueUs - ClientClock.micros()) * 1000);
                answers[i] = client.submit(ClientRig.query(Integer.toString(i))).thenAccept(record -> {
                    assertThat(record.id()).isEqualTo(Integer.toString(index));
                    addedUs[index] = ClientClock.micros() - dueUs - scriptedMs[index] * 1000L;
                    if (index == scriptedMs.length - 1) {
                        cpuNanos.set(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());
                    }
                });
            }
            CompletableFuture.allOf(answers).join();
            Arrays.sort(addedUs);
            int batched = node.batchSizes.stream().mapToInt(size -> size - 1).sum();
            System.out.printf(
                    "RESULT %d/s, streamed %s: added p50 %.1f ms, p99 %.1f ms; %d requests; %.0f us of CPU a call%n",
                    perSecond,
                    streamed,
                    addedUs[addedUs.length / 2] / 1e3,
                    addedUs[addedUs.length * 99 / 100] / 1e3,
                    node.asked.size() - batched,
                    cpuNanos.get() / 1e3 / addedUs.length);
        }
    }
}
