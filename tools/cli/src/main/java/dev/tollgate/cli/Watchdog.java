package dev.tollgate.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A second process, which stops the command of a {@code run} that is killed or frozen, so that none outlives its lease. */
final class Watchdog implements AutoCloseable {
    private static final long POLL_MS = 50;
    private static final int POLLS_PER_LISTING = 10;
    private static final long GRACE_MS = 1000;
    private static final String WATCH = "watch ";
    private static final Pattern COMMAND_LINE =
            Pattern.compile("\0" + Pattern.quote(Watchdog.class.getName()) + "\0(\\d{13,18})\0");

    /** Whatever stops or kills the process group of {@code run} must not reach it. macOS has no setsid. */
    private static final String IN_OWN_GROUP =
            "command -v setsid >/dev/null && exec setsid \"$@\"; exec perl -e 'setpgrp; exec @ARGV' \"$@\"";

    private final Process process;
    private final PrintStream orders;
    private long toldMs;

    private Watchdog(Process process) {
        this.process = process;
        orders = new PrintStream(process.getOutputStream(), true, StandardCharsets.UTF_8);
    }

    /** Returns once it runs, so that a command that is started afterwards is watched from its first moment. */
    static Watchdog start(long mark, JobFolder folder) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        "/bin/sh",
                        "-c",
                        IN_OWN_GROUP,
                        "watchdog",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx32m",
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-XX:-UsePerfData",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Watchdog.class.getName(),
                        Long.toString(mark),
                        folder.path().toString())
                .redirectError(Redirect.DISCARD);
        builder.environment().keySet().removeIf(name -> name.matches(".*JAVA(_TOOL)?_OPTIONS"));
        Process started = builder.start();
        for (int letter = 0; letter != '\n'; ) {
            letter = started.getInputStream().read();
            if (letter < 0) {
                throw new IOException("The process that watches the command has ended as it started.");
            }
        }
        return new Watchdog(started);
    }

    /** The mark that a process watches, if its {@code /proc/PID/cmdline} shows it to be a watchdog. */
    static Optional<Long> markIn(String commandLine) {
        Matcher watchdog = COMMAND_LINE.matcher(commandLine);
        return watchdog.find() ? Optional.of(Long.parseLong(watchdog.group(1))) : Optional.empty();
    }

    void watch(ProcessHandle command) {
        orders.println(WATCH + command.pid());
    }

    /** Lets the command live for this long from {@code fromMs}, which was read from {@link #nowMs} before the time left. */
    void allow(long fromMs, Duration left) {
        long untilMs = fromMs + left.toMillis();
        if (untilMs - toldMs > POLL_MS || toldMs == 0) {
            orders.println(untilMs);
            toldMs = untilMs;
        }
    }

    /** It says so before it sends any signal. */
    boolean hasStoppedTheCommand() throws IOException {
        return process.getInputStream().available() > 0;
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    public static void main(String[] arguments) throws InterruptedException {
        ProcessFamily family = new ProcessFamily(Long.parseLong(arguments[0]));
        Queue<Long> heads = new ConcurrentLinkedQueue<>();
        AtomicLong untilMs = new AtomicLong(Long.MAX_VALUE);
        AtomicBoolean orphaned = new AtomicBoolean();
        Thread reader = new Thread(() -> {
            try {
                new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                        .lines()
                        .forEach(line -> {
                            if (line.startsWith(WATCH)) {
                                heads.add(Long.parseLong(line.substring(WATCH.length())));
                            } else {
                                untilMs.set(Long.parseLong(line));
                            }
                        });
            } finally {
                orphaned.set(true);
            }
        });
        reader.setDaemon(true);
        reader.start();
        System.out.println("ready");
        boolean due = false;
        for (int turn = 0; !due; turn++) {
            Thread.sleep(POLL_MS);
            due = orphaned.get() || nowMs() + 2 * POLL_MS >= untilMs.get();
            while (!heads.isEmpty()) {
                ProcessHandle.of(heads.remove()).ifPresent(family::add);
            }
            if (turn % POLLS_PER_LISTING == 0) {
                family.refresh();
            }
        }
        System.out.println("stopping");
        new JobFolder(Path.of(arguments[1])).close();
        family.stop(Duration.ofMillis(Math.min(GRACE_MS, untilMs.get() - POLL_MS - nowMs())));
    }

    /** On Linux, macOS and Windows all processes of a machine share this clock. */
    static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }
}
