package dev.tollgate.server.spare;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SpareThreadTest {
    @Test
    void anUrgentTaskPassesAFullQueue() {
        try (SpareThread thread = new SpareThread()) {
            CompletableFuture<Void> busy = new CompletableFuture<>();
            CompletableFuture<List<String>> done = new CompletableFuture<>();
            List<String> order = new ArrayList<>();
            thread.run(now -> busy.join());

            boolean filled = thread.offer(100_000, now -> order.add("queued"));
            boolean overfilled = thread.offer(1, now -> order.add("dropped"));
            boolean passed = thread.offerFirst(1, now -> order.add("urgent"));
            thread.run(now -> done.complete(order));
            busy.complete(null);

            assertThat(List.of(filled, overfilled, passed)).containsExactly(true, false, true);
            assertThat(done.join()).containsExactly("urgent", "queued");
        }
    }
}
