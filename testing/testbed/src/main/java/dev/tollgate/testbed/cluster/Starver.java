package dev.tollgate.testbed.cluster;

import dev.tollgate.deploy.ClusterFile.Node;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;

/**
 * Lets a process run for 10 ms in every 100. A cgroup's quota of a tenth of a core does that to a busy process, but
 * needs root. This is harsher on an idle one, which a quota would never stop.
 */
public final class Starver {
    /** The reads are timers that start no process. They also see the input end, even if this JVM is killed. */
    private static final String SHELL = """
            lasts() { read -r -t "$1"; [ $? -gt 128 ]; }
            while kill -STOP "$0" && lasts 0.09 && kill -CONT "$0" && lasts 0.01; do :; done
            kill -CONT "$0"
            """;

    private final Process shell;

    public Starver(Node node) throws IOException {
        shell = new ProcessBuilder("bash", "-c", SHELL, Long.toString(node.pid()))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
    }

    /** Returns once the process runs freely. */
    public void end() throws IOException, InterruptedException {
        shell.getOutputStream().close();
        shell.waitFor();
    }
}
