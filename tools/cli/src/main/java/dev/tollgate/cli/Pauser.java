package dev.tollgate.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;

/** Keeps a family of processes to a speed with SIGSTOP and SIGCONT. Java can send neither, so a shell does. */
final class Pauser implements AutoCloseable {
    /** If this process is killed, nothing may be left to resume or stop the family. So the shell kills it when its input ends. */
    private static final String SHELL = """
            while read -r signal named; do
              family=$named
              kill -s "$signal" $family
            done
            kill -s KILL $family""";

    private static final long SEARCH_MS = 500;

    private final ProcessFamily family;
    private final DutyCycle cycle;
    private final Process shell;
    private String named = "";
    private boolean paused;

    /** Whether the last listing found nobody who had been started just before the pause. */
    private boolean allPaused;

    private long searchAtMs;

    Pauser(ProcessFamily family, long nowMs) throws IOException {
        this.family = family;
        cycle = new DutyCycle(nowMs);
        searchAtMs = nowMs;
        ProcessBuilder builder = new ProcessBuilder("/bin/sh", "-c", SHELL)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD);
        builder.environment().clear();
        shell = builder.start();
    }

    /** Is called many times a second. */
    void keepTo(double speed, long nowMs) throws IOException {
        if (cycle.pauses(speed, nowMs) != paused) {
            paused = !paused;
            allPaused = false;
            signal(paused ? "STOP" : "CONT");
        }
        if (nowMs >= searchAtMs) {
            searchAtMs = nowMs + SEARCH_MS;
            family.search();
        } else if (paused && !allPaused) {
            family.refresh();
        } else {
            return;
        }
        String listed = family.members().map(one -> Long.toString(one.pid())).collect(Collectors.joining(" "));
        allPaused = listed.equals(named);
        named = listed;
        signal(paused ? "STOP" : "0");
    }

    /** Lets the family run, since a paused process does not act on SIGTERM. */
    @Override
    public void close() throws IOException {
        signal("CONT");
        named = "";
        signal("0");
        shell.getOutputStream().close();
    }

    private void signal(String name) throws IOException {
        shell.getOutputStream().write((name + " " + named + "\n").getBytes(StandardCharsets.US_ASCII));
        shell.getOutputStream().flush();
    }
}
