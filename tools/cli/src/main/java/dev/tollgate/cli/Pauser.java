package dev.tollgate.cli;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Pauses and resumes processes, through a shell, since Java can send neither signal. The shell resumes them when its input
 * ends, so they do not stay paused if this process is killed.
 */
final class Pauser {
    /** Each line names all that must be paused. An empty one resumes them. */
    private static final String SHELL = """
            while read -r wanted; do
              if [ -n "$wanted" ]; then kill -STOP $wanted; else kill -CONT $paused; fi
              paused=$wanted
            done
            kill -CONT $paused""";

    private @Nullable Process shell;
    private String paused = "";

    void pause(ProcessFamily family) throws IOException {
        tell(family.living().map(member -> String.valueOf(member.pid())).collect(Collectors.joining(" ")));
    }

    void resume() throws IOException {
        if (isPausing()) {
            tell("");
        }
    }

    boolean isPausing() {
        return !paused.isEmpty();
    }

    private void tell(String wanted) throws IOException {
        try {
            write(shell == null ? start() : shell, wanted);
        } catch (IOException shellHasEnded) {
            write(start(), paused + "\n" + wanted);
        }
        paused = wanted;
    }

    private Process start() throws IOException {
        ProcessBuilder builder = new ProcessBuilder("bash", "--posix", "-c", SHELL)
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD);
        builder.environment().clear();
        shell = builder.start();
        return shell;
    }

    private static void write(Process shell, String lines) throws IOException {
        shell.getOutputStream().write((lines + "\n").getBytes(StandardCharsets.US_ASCII));
        shell.getOutputStream().flush();
    }
}
