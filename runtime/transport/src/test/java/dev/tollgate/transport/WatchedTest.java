package dev.tollgate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatchedTest {
    @Test
    void aChangeThatCouldNotBeReadIsTriedAgain(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("tokens"), "old");
        AtomicBoolean readable = new AtomicBoolean(true);
        try (Watched<String> watched = new Watched<>(List.of(file), () -> {
            if (!readable.get()) {
                throw new IOException("Permission denied");
            }
            return Files.readString(file);
        })) {
            readable.set(false);
            Files.writeString(file, "revoked");
            watched.poll();
            assertThat(watched.get()).isEqualTo("old");
            assertThat(watched.stale()).isTrue();

            readable.set(true);
            watched.poll();
            assertThat(watched.get()).isEqualTo("revoked");
            assertThat(watched.stale()).isFalse();
        }
    }
}
