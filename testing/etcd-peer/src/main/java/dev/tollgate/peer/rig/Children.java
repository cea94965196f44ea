package dev.tollgate.peer.rig;

import dev.tollgate.testbed.cluster.OnExit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Processes that are killed when this is closed, or when the JVM is told to end. */
public final class Children implements AutoCloseable {
    private final List<Process> processes = new ArrayList<>();
    private final OnExit onExit = new OnExit(this::kill);
    private final Path logs;

    public Children(Path logs) throws IOException {
        this.logs = Files.createDirectories(logs);
    }

    void start(String name, ProcessBuilder command) throws IOException, InterruptedException {
        command.redirectErrorStream(true).redirectOutput(log(name).toFile());
        onExit.unlessOver(() -> processes.add(command.start()));
    }

    Path log(String name) {
        return logs.resolve(name + ".log");
    }

    void requireAllRunning() throws IOException {
        if (!processes.stream().allMatch(Process::isAlive)) {
            throw new IOException("a process has ended. See " + logs);
        }
    }

    private void kill() throws InterruptedException {
        for (Process process : processes) {
            process.destroyForcibly().waitFor();
        }
    }

    @Override
    public void close() throws IOException {
        onExit.close();
    }
}
