package dev.tollgate.cli;

import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/** Keeps a family of processes to a speed with SIGSTOP and SIGCONT, in a {@link StopOrder}. Java can send neither, so a shell does. */
final class Pauser implements AutoCloseable {
    /**
     * It answers each order with one byte. If this process is killed, nothing may be left to resume or stop the family. So the
     * shell kills those that signal 0 has named when its input ends.
     */
    private static final String SHELL = """
            trap '' PIPE
            while read -r signal named; do
              [ "$signal" = 0 ] && family=$named
              kill -s "$signal" $named
              echo
            done
            kill -s KILL $family""";

    private static final long SEARCH_MS = 500;

    /** The family runs on while a pause takes hold, so one call waits this long for parents to stop. The next call goes on. */
    private static final Duration LONGEST_TURN = Duration.ofMillis(10);

    private static final Duration POLL = Duration.ofNanos(200_000);

    private final ProcessFamily family;
    private final DutyCycle cycle;
    private final StopOrder order = new StopOrder();
    private final Process shell;
    private List<ProcessHandle> named = List.of();
    private boolean paused;

    /** Whether the last listing found nobody who had been started just before the pause. */
    private boolean allPaused;

    private long searchAtMs;
    private long unansweredOrders;

    Pauser(ProcessFamily family, long nowMs) throws IOException {
        this.family = family;
        cycle = new DutyCycle(nowMs);
        searchAtMs = nowMs;
        ProcessBuilder builder = new ProcessBuilder("/bin/sh", "-c", SHELL).redirectError(Redirect.DISCARD);
        builder.environment().clear();
        shell = builder.start();
    }

    /** Is called many times a second. */
    void keepTo(double speed, long nowMs) throws IOException {
        if (cycle.pauses(speed, nowMs) != paused) {
            paused = !paused;
            allPaused = false;
            signal("CONT", order.resume());
        }
        boolean stoppedAll = paused && !allPaused && stop(nowMs);
        if (nowMs >= searchAtMs) {
            searchAtMs = nowMs + SEARCH_MS;
            family.search();
            if (allPaused) {
                order.startAgain();
            }
        } else if (stoppedAll) {
            family.refresh();
        } else {
            return;
        }
        List<ProcessHandle> listed = family.members().toList();
        allPaused = stoppedAll && listed.equals(named);
        named = listed;
        send("0", named);
        if (paused && !allPaused) {
            stop(nowMs);
        }
    }

    /** Returns whether each named process has been sent its signal. */
    private boolean stop(long nowMs) throws IOException {
        long endNanos = System.nanoTime() + LONGEST_TURN.toNanos();
        while (!order.hasReached(named) && System.nanoTime() - endNanos < 0) {
            // Until the shell has caught up, a parent may still be stopped from the last pause.
            if (hasCaughtUp()) {
                signal("STOP", order.next(named, nowMs));
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
        return order.hasReached(named);
    }

    /** Lets the family run, since a paused process does not act on SIGTERM. */
    @Override
    public void close() throws IOException {
        signal("CONT", order.resume());
        send("0", List.of());
        shell.getOutputStream().close();
    }

    private void takeAnswers() throws IOException {
        InputStream answers = shell.getInputStream();
        unansweredOrders -= answers.readNBytes(answers.available()).length;
    }

    private boolean hasCaughtUp() throws IOException {
        takeAnswers();
        if (unansweredOrders > 0 && !shell.isAlive()) {
            throw new IOException("The shell that pauses the command has ended.");
        }
        return unansweredOrders == 0;
    }

    private void signal(String name, List<ProcessHandle> processes) throws IOException {
        if (!processes.isEmpty()) {
            send(name, processes);
        }
    }

    private void send(String name, List<ProcessHandle> processes) throws IOException {
        String pids = processes.stream().map(one -> Long.toString(one.pid())).collect(Collectors.joining(" "));
        shell.getOutputStream().write((name + " " + pids + "\n").getBytes(StandardCharsets.US_ASCII));
        shell.getOutputStream().flush();
        unansweredOrders++;
        takeAnswers();
    }
}
