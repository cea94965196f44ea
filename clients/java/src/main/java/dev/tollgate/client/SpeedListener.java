package dev.tollgate.client;

import dev.tollgate.model.Speed;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes on only the speeds that differ from the last. Only the client's thread uses it. */
final class SpeedListener {
    private final Consumer<Speed> listener;
    private @Nullable Speed told;

    SpeedListener(Consumer<Speed> listener) {
        this.listener = listener;
    }

    void tell(Speed speed) {
        if (told == null
                || told.speed() != speed.speed()
                || !told.cores().equals(speed.cores())
                || !Objects.equals(told.limitedBy(), speed.limitedBy())) {
            told = speed;
            // A listener that throws must not keep other holders from hearing.
            var unused = CompletableFuture.completedFuture(speed).thenAccept(listener);
        }
    }
}
