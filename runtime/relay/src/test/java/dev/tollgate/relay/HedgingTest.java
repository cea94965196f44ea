package dev.tollgate.relay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tollgate.relay.hop.ReadRefusal;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HedgingTest {
    private final Vertx vertx = Vertx.vertx();
    private final List<String> asked = new CopyOnWriteArrayList<>();

    @AfterEach
    void stop() {
        vertx.close().toCompletionStage().toCompletableFuture().join();
    }

    @Test
    void aNodeThatNeverAnswersIsPassedOverAndThenLeftAlone() {
        Hedging nodes = new Hedging(vertx, List.of("frozen", "failing", "sound"));
        assertThat(ask(nodes)).isEqualTo("sound");
        assertThat(asked).containsExactly("frozen", "failing", "sound");
        asked.clear();
        assertThat(ask(nodes)).isEqualTo("sound");
        assertThat(asked).startsWith("sound");
    }

    @Test
    void aRefusalIsAnAnswerAndAFailureOnlyWhenAllHaveFailed() {
        assertThatThrownBy(() -> ask(new Hedging(vertx, List.of("refusing", "frozen"))))
                .hasCauseInstanceOf(ReadRefusal.class);
        assertThatThrownBy(() -> ask(new Hedging(vertx, List.of("failing", "failing"))))
                .hasCauseInstanceOf(IllegalStateException.class);
    }

    private String ask(Hedging nodes) {
        return nodes.ask(this::call).toCompletionStage().toCompletableFuture().join();
    }

    private Future<String> call(String node) {
        asked.add(node);
        return switch (node) {
            case "frozen" -> Promise.<String>promise().future();
            case "failing" -> Future.failedFuture(new IllegalStateException());
            case "refusing" -> Future.failedFuture(new ReadRefusal(404, "unknown"));
            default -> Future.succeededFuture(node);
        };
    }
}
