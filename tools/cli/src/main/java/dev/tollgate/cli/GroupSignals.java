package dev.tollgate.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.Set;

/**
 * Tells whether this process's group was told to end, as by Ctrl-C. A command can die of that before the JVM has run its
 * handler. An idle process of the group gets the signal at the same moment as the command, and its status shows it.
 */
final class GroupSignals implements AutoCloseable {
    /** Those of SIGHUP, SIGINT and SIGTERM. */
    private static final Set<Integer> SIGNALLED = Set.of(129, 130, 143);

    private final Process idle;

    GroupSignals() throws IOException {
        idle = new ProcessBuilder("cat")
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
    }

    /** It hears of nothing afterwards. */
    boolean anyCame() throws IOException, InterruptedException {
        idle.getOutputStream().close();
        return SIGNALLED.contains(idle.waitFor());
    }

    @Override
    public void close() {
        idle.destroyForcibly();
    }
}
