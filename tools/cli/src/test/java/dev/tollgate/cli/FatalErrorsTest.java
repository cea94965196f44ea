package dev.tollgate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tollgate.testbed.cluster.Jvm;
import dev.tollgate.transport.EventLoops;
import dev.tollgate.transport.Watched;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.util.ExitUtils;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

class FatalErrorsTest {
    @ParameterizedTest
    @ValueSource(strings = {"main", "other", "event loop", "netty", "file watch", "grpc", "ratis"})
    void anErrorInAnyThreadEndsTheProcess(String thread, @TempDir Path folder) throws Exception {
        Process node = new ProcessBuilder(
                        Jvm.java(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Doomed.class.getName(),
                        thread,
                        folder.toString())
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
        public static void main(String[] args) throws IOException {
            FatalErrors.exitOnAny();
            ExitUtils.disableSystemExit();
            new Thread(() -> LockSupport.parkNanos(TimeUnit.MINUTES.toNanos(5))).start();
            LoggerFactory.getLogger("harmless").warn("An exception ends nothing.", new IOException());
            LoggerFactory.getLogger(Doomed.class).info("Nor does a probe.", new NoClassDefFoundError());
            LoggerFactory.getLogger("harmless").error("Nor does a request.", new StackOverflowError());
            Exception caught = new CompletionException(new OutOfMemoryError("planted"));
            switch (args[0]) {
                case "main" -> fail();
                case "other" -> new Thread(Doomed::fail).start();
                case "event loop" -> new EventLoops().next().runOnContext(nothing -> fail());
                case "netty" -> GlobalEventExecutor.INSTANCE.execute(Doomed::fail);
                case "file watch" -> failToReadAgain(Path.of(args[1], "revoked.json"));
                case "grpc" -> Logger.getLogger("io.grpc").log(Level.SEVERE, "Caught", caught);
                default ->
                    LoggerFactory.getLogger("org.apache.ratis.grpc.server").warn("Caught", caught);
            }
        }

        private static void failToReadAgain(Path file) throws IOException {
            new Watched<>(List.of(file), () -> {
                if (Files.exists(file)) {
                    fail();
                }
                return "";
            });
            Files.createFile(file);
        }

        private static void fail() {
            throw new UnsatisfiedLinkError("planted");
        }
    }
}
