package dev.tollgate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testbed.cluster.Jvm;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BoundedStopTest {
    @Test
    void aNodeWhoseStopHangsEndsAllTheSame() throws Exception {
        Process node = new ProcessBuilder(
                        Jvm.java(), "-cp", System.getProperty("java.class.path"), Frozen.class.getName())
                .start();
        try {
            assertThat(node.inputReader().lines().anyMatch("running"::equals)).isTrue();

            node.destroy();

            assertThat(node.waitFor(60, TimeUnit.SECONDS)).isTrue();
            assertThat(node.exitValue()).isEqualTo(1);
        } finally {
            node.destroyForcibly();
        }
    }

    static final class Frozen {
        public static void main(String[] args) {
            Runnable hang = new CompletableFuture<Void>()::join;
            BoundedStop.atExit(hang, Duration.ofMillis(100));
            System.out.println("running");
            hang.run();
        }
    }
}
