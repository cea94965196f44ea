package dev.tollgate.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** A second process, which stops the command of a {@code run} that is killed or frozen, so that none outlives its lease. */
final class Watchdog implements AutoCloseable {
    private static final long POLL_MS = 50;
    private static final int POLLS_PER_LISTING = 10;
    private static final long GRACE_MS = 1000;

    private final Process process;
    private final PrintStream deadlines;
    private long toldMs;

    private Watchdog(Process process) {
        this.process = process;
        deadlines = new PrintStream(process.getOutputStream(), true, StandardCharsets.UTF_8);
    }

    /** Returns once it runs, so that a command that is started afterwards is watched from its first moment. */
    static Watchdog start() throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx32m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:-UsePerfData",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Watchdog.class.getName())
                .redirectError(Redirect.DISCARD);
        builder.environment().keySet().removeIf(name -> name.matches(".*JAVA(_TOOL)?_OPTIONS"));
        Process started = builder.start();
        if (started.getInputStream().read() < 0) {
            throw new IOException("The process that watches the command has ended as it started.");
        }
        return new Watchdog(started);
    }

    void watch(Process command, Duration left) {
        deadlines.println(command.pid());
        deadlines.println(nowMs() + left.toMillis());
    }

    /** Lets the command live for this long from now. */
    void allow(Duration left) {
        long untilMs = nowMs() + left.toMillis();
        if (untilMs - toldMs > POLL_MS || toldMs == 0) {
            deadlines.println(untilMs);
            toldMs = untilMs;
        }
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        System.out.println("ready");
        ProcessHandle command =
                ProcessHandle.of(Long.parseLong(orders.readLine())).orElseThrow();
        AtomicLong untilMs = new AtomicLong(Long.parseLong(orders.readLine()));
        AtomicBoolean orphaned = new AtomicBoolean();
        Thread reader = new Thread(() -> {
            try {
                orders.lines().forEach(line -> untilMs.set(Long.parseLong(line)));
            } finally {
                orphaned.set(true);
            }
        });
        reader.setDaemon(true);
        reader.start();
        ProcessFamily family = new ProcessFamily(command);
        int turn = 0;
        do {
            if (turn++ % POLLS_PER_LISTING == 0) {
                family.refresh();
            }
            Thread.sleep(POLL_MS);
        } while (!orphaned.get() && nowMs() < untilMs.get());
        family.stop(Duration.ofMillis(Math.min(GRACE_MS, untilMs.get() - nowMs())));
    }

    /** On Linux, macOS and Windows all processes of a machine share this clock. */
    private static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }
}
