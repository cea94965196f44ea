package dev.tollgate.cli;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A second process, which keeps the command of a {@code run} to its speed and its lease. So a {@code run} that is killed or
 * frozen leaves no command that outruns either.
 */
final class Watchdog implements AutoCloseable {
    private static final long POLL_MS = 50;
    private static final long PACING_POLL_MS = 10;
    private static final long LISTING_MS = 500;
    private static final long SPEED_LIFE_MS = 500;
    private static final long GRACE_MS = 1000;

    /** Becomes the command once the file $1 is gone. It gives up if the process $2 ends first. */
    private static final String GATE =
            "while [ -e \"$1\" ]; do kill -0 \"$2\" 2>/dev/null || exit; sleep 0.01; done; shift 2; exec -- \"$@\"";

    /** Signals to the whole process group are for {@code run} to act on. The watchdog ends when that does. */
    private static final String DEAF = "trap '' HUP INT TERM; exec \"$@\"";

    /** The command may live until {@code untilMs}. It falls to its floor if no new order comes by {@code speedUntilMs}. */
    private record Order(long untilMs, double speed, long speedUntilMs, double floor) {
        static Order now(Duration left, double speed, double floor) {
            long nowMs = nowMs();
            return new Order(nowMs + left.toMillis(), speed, nowMs + SPEED_LIFE_MS, floor);
        }

        static Order parse(String line) {
            String[] words = line.split(" ", -1);
            return new Order(
                    Long.parseLong(words[0]),
                    Double.parseDouble(words[1]),
                    Long.parseLong(words[2]),
                    Double.parseDouble(words[3]));
        }

        String line() {
            return untilMs + " " + speed + " " + speedUntilMs + " " + floor;
        }

        double speedAt(long nowMs) {
            return nowMs < speedUntilMs ? speed : floor;
        }
    }

    private static final class Inbox {
        volatile Order latest;
        volatile boolean orphaned;

        Inbox(Order first) {
            latest = first;
        }

        void readToTheEnd(BufferedReader lines) {
            try {
                lines.lines().forEach(line -> latest = Order.parse(line));
            } finally {
                orphaned = true;
            }
        }
    }

    private final Process process;
    private final PrintStream orders;
    private @Nullable Order told;

    private Watchdog(Process process) {
        this.process = process;
        orders = new PrintStream(process.getOutputStream(), true, StandardCharsets.UTF_8);
    }

    /** Returns once it runs, so that {@link #launch} need not wait for it. */
    static Watchdog start() throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        "bash",
                        "--posix",
                        "-c",
                        DEAF,
                        "tollgate",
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

    /** Starts the command, but holds it back until its process ID has been sent here. So none ever runs unwatched. */
    Process launch(ProcessBuilder command, Duration left, double speed, double floor) throws IOException {
        Order first = Order.now(left, speed, floor);
        Path gate = Files.createTempFile("tollgate-gate", "");
        try {
            Process started = command.command(behind(gate, ProcessHandle.current(), command.command()))
                    .start();
            orders.println(started.pid() + "\n" + first.line());
            return started;
        } finally {
            Files.delete(gate);
        }
    }

    static List<String> behind(Path gate, ProcessHandle opener, List<String> command) {
        return Stream.concat(
                        Stream.of(
                                "bash",
                                "--posix",
                                "-c",
                                GATE,
                                "tollgate",
                                gate.toString(),
                                String.valueOf(opener.pid())),
                        command.stream())
                .toList();
    }

    /** Lets the command live for this long from now, and run at this speed until the next call is overdue. */
    void allow(Duration left, double speed, double floor) {
        Order order = Order.now(left, speed, floor);
        if (told == null || told.floor < 1 || Math.abs(order.untilMs - told.untilMs) > POLL_MS) {
            orders.println(order.line());
            told = order;
        }
    }

    boolean isAlive() {
        return process.isAlive();
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        BufferedReader lines = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        // Cold, a listing can take longer on a busy machine than a short lease has left.
        new ProcessFamily(ProcessHandle.current()).refresh();
        System.out.println("ready");
        ProcessHandle command =
                ProcessHandle.of(Long.parseLong(lines.readLine())).orElseThrow();
        Inbox inbox = new Inbox(Order.parse(lines.readLine()));
        Thread reader = new Thread(() -> inbox.readToTheEnd(lines));
        reader.setDaemon(true);
        reader.start();
        ProcessFamily family = new ProcessFamily(command);
        try {
            keepPace(family, inbox);
        } finally {
            family.stop(Duration.ofMillis(Math.min(GRACE_MS, inbox.latest.untilMs - nowMs())));
        }
    }

    /** Returns, with the family running, once it must be stopped. */
    private static void keepPace(ProcessFamily family, Inbox inbox) throws IOException, InterruptedException {
        DutyCycle cycle = new DutyCycle(nowMs());
        Pauser pauser = new Pauser();
        long listAtMs = nowMs();
        do {
            Order order = inbox.latest;
            boolean pauses = cycle.pauses(order.speedAt(nowMs()), nowMs());
            if (!pauses) {
                pauser.resume();
            } else if (!pauser.isPausing()) {
                family.glance();
                pauser.pause(family);
            }
            if (nowMs() >= listAtMs) {
                family.refresh();
                listAtMs = nowMs() + LISTING_MS;
                if (pauses) {
                    pauser.pause(family);
                }
            }
            Thread.sleep(order.floor < 1 ? PACING_POLL_MS : POLL_MS);
        } while (!inbox.orphaned && nowMs() < inbox.latest.untilMs);
        // A paused process would not act on SIGTERM.
        pauser.resume();
    }

    /** On Linux, macOS and Windows all processes of a machine share this clock. */
    private static long nowMs() {
        return System.nanoTime() / 1_000_000;
    }
}
