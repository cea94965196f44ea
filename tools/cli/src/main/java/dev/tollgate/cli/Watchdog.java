package dev.tollgate.cli;

import dev.tollgate.cli.WatchdogOrders.Grant;
import dev.tollgate.cli.WatchdogOrders.Kind;
import dev.tollgate.clock.BootClock;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A second process, which keeps the command of a {@code run} to its lease and its speed, even if that is killed or frozen. */
final class Watchdog implements AutoCloseable {
    private static final long POLL_MS = 50;
    private static final long PACING_POLL_MS = 10;
    private static final int POLLS_PER_LISTING = 10;
    private static final long GRACE_MS = 1000;
    private static final String READY_AT = "ready at ";
    private static final Pattern COMMAND_LINE =
            Pattern.compile("\0" + Pattern.quote(Watchdog.class.getName()) + "\0(\\d{13,18})\0");

    /** Whatever stops or kills the process group of {@code run} must not reach it. macOS has no setsid. */
    private static final String IN_OWN_GROUP =
            "command -v setsid >/dev/null && exec setsid \"$@\"; exec perl -e 'setpgrp; exec @ARGV' \"$@\"";

    private final Process process;
    private final PrintStream orders;

    /** How far its clock is ahead of this process's, at least. The two differ by the suspends before it started. */
    private final long aheadMs;

    private long toldMs;
    private Grant toldGrant = new Grant(1, 0, 1);

    private Watchdog(Process process, long aheadMs) {
        this.process = process;
        this.aheadMs = aheadMs;
        orders = new PrintStream(process.getOutputStream(), true, StandardCharsets.UTF_8);
    }

    /** Returns once it runs, so that a command that is started afterwards is watched from its first moment. */
    static Watchdog start(long mark, JobFolder folder, boolean adoptsOrphans) throws IOException {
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
                        folder.path().toString(),
                        Boolean.toString(adoptsOrphans),
                        Long.toString(ProcessHandle.current().pid()))
                .redirectError(Redirect.DISCARD);
        builder.environment().keySet().removeIf(name -> name.matches(".*JAVA(_TOOL)?_OPTIONS"));
        Process started = builder.start();
        String line;
        do {
            line = readLine(started); // The JVM may print warnings first.
        } while (!line.startsWith(READY_AT));
        return new Watchdog(started, Long.parseLong(line.substring(READY_AT.length())) - nowMs());
    }

    /** It reads no further, since {@link #hasStoppedTheCommand} looks for more. */
    private static String readLine(Process watchdog) throws IOException {
        StringBuilder line = new StringBuilder();
        while (true) {
            int letter = watchdog.getInputStream().read();
            if (letter < 0) {
                throw new IOException("The process that watches the command has ended as it started.");
            } else if (letter == '\n') {
                return line.toString();
            }
            line.append((char) letter);
        }
    }

    /** The mark that a process watches, if its {@code /proc/PID/cmdline} shows it to be a watchdog. */
    static Optional<Long> markIn(String commandLine) {
        Matcher watchdog = COMMAND_LINE.matcher(commandLine);
        return watchdog.find() ? Optional.of(Long.parseLong(watchdog.group(1))) : Optional.empty();
    }

    void watch(ProcessHandle command) {
        orders.println(Kind.WATCH + " " + command.pid());
    }

    /** Lets the command live for this long from {@code fromMs}, which was read from {@link #nowMs} before the time left. */
    void allow(long fromMs, Duration left) {
        long untilMs = fromMs + left.toMillis();
        if (untilMs - toldMs > POLL_MS || toldMs == 0) {
            orders.println(Kind.ALLOW + " " + (untilMs + aheadMs));
            toldMs = untilMs;
        }
    }

    /** Has the command paused as much as keeps it to the grant, whose time is by {@link #nowMs}. */
    void pace(Grant grant) {
        if (grant.speed() != toldGrant.speed()
                || (grant.speed() > grant.floor() && Math.abs(grant.untilMs() - toldGrant.untilMs()) > POLL_MS)) {
            orders.println(Kind.PACE + " " + grant.speed() + " " + (grant.untilMs() + aheadMs) + " " + grant.floor());
            toldGrant = grant;
        }
    }

    void unpause() {
        orders.println(Kind.UNPAUSE);
    }

    boolean isAlive() {
        return process.isAlive();
    }

    /** It says so before it sends any signal. */
    boolean hasStoppedTheCommand() throws IOException {
        return process.getInputStream().available() > 0;
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        ProcessFamily family = new ProcessFamily(Long.parseLong(arguments[0]));
        if (Boolean.parseBoolean(arguments[2])) {
            ProcessHandle.of(Long.parseLong(arguments[3])).ifPresent(family::includeOrphansOf);
        }
        WatchdogOrders orders = WatchdogOrders.fromStandardInput();
        System.out.print(READY_AT);
        System.out.println(nowMs());
        try {
            for (int turn = 0; goesOnAfter(POLL_MS, orders, family); turn++) {
                if (orders.grant != null) {
                    keepPace(orders, family);
                }
                if (turn % POLLS_PER_LISTING == 0) {
                    family.refresh();
                }
            }
        } finally {
            System.out.println("stopping");
            new JobFolder(Path.of(arguments[1])).close();
            family.stop(Duration.ofMillis(Math.min(GRACE_MS, orders.untilMs - POLL_MS - nowMs())));
        }
    }

    private static void keepPace(WatchdogOrders orders, ProcessFamily family) throws IOException, InterruptedException {
        try (Pauser pauser = new Pauser(family, nowMs())) {
            for (Grant grant = orders.grant;
                    grant != null && goesOnAfter(PACING_POLL_MS, orders, family);
                    grant = orders.grant) {
                pauser.keepTo(grant.speedAt(nowMs()), nowMs());
            }
        }
    }

    /** Sleeps, unless the command is due to be stopped, and returns whether it may still live. */
    private static boolean goesOnAfter(long sleepMs, WatchdogOrders orders, ProcessFamily family)
            throws InterruptedException {
        if (!isDue(orders)) {
            Thread.sleep(sleepMs);
        }
        boolean due = isDue(orders);
        while (!orders.heads.isEmpty()) {
            ProcessHandle.of(orders.heads.remove()).ifPresent(family::add);
        }
        return !due;
    }

    private static boolean isDue(WatchdogOrders orders) {
        return orders.orphaned || nowMs() + 2 * POLL_MS >= orders.untilMs;
    }

    static long nowMs() {
        return BootClock.nanos() / 1_000_000;
    }
}
