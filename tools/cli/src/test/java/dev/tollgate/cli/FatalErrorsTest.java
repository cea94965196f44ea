package dev.tollgate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testbed.cluster.Jvm;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.util.ExitUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FatalErrorsTest {
    @ParameterizedTest
    @ValueSource(strings = {"main", "other"})
    void anErrorInAnyThreadEndsTheProcess(String thread) throws Exception {
        Process node = new ProcessBuilder(
                        Jvm.java(), "-cp", System.getProperty("java.class.path"), Doomed.class.getName(), thread)
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(node.waitFor(60, TimeUnit.SECONDS)).isTrue();
            assertThat(node.exitValue()).isEqualTo(1);
            assertThat(node.getInputStream()).asString(UTF_8).contains("planted");
        } finally {
            node.destroyForcibly();
        }
    }

    /** Like a node, it has a thread that would run for ever. */
    static final class Doomed {
        public static void main(String[] args) {
            FatalErrors.exitOnAny();
            ExitUtils.disableSystemExit();
            new Thread(() -> LockSupport.parkNanos(TimeUnit.MINUTES.toNanos(5))).start();
            if (args[0].equals("main")) {
                fail();
            }
            new Thread(Doomed::fail).start();
        }

        private static void fail() {
            throw new UnsatisfiedLinkError("planted");
        }
    }
}
