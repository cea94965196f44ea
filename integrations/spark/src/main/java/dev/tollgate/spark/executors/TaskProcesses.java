package dev.tollgate.spark.executors;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.SparkConf;

/** The processes that one task's thread has started, as {@code TRANSFORM} and {@code pipe} do. Only Linux tells which those are. */
final class TaskProcesses {
    private static final String OWN_COMMAND =
            ProcessHandle.current().info().commandLine().orElse("");

    private final Path list = Path.of(Failable.get(new File("/proc/thread-self/children")::getCanonicalPath));
    private final Set<ProcessHandle> earlier = children();

    /** One whose parent has ended can no longer be found, so they are remembered. */
    private final Set<ProcessHandle> started = new HashSet<>();

    /** What marks the commands of Python's and R's daemons, which serve other tasks too. */
    private final List<String> daemons;

    private TaskProcesses(List<String> daemons) {
        this.daemons = daemons;
    }

    static TaskProcesses ofThisThread(SparkConf conf) {
        return new TaskProcesses(List.of(
                "-m " + conf.get("spark.python.daemon.module", "pyspark.daemon"),
                "-m pyspark.daemon",
                "SparkR/worker/daemon.R"));
    }

    void note() {
        started.removeIf(process -> !process.isAlive());
        for (ProcessHandle child : children()) {
            if (!earlier.contains(child) && isTheTasksOwn(child)) {
                started.add(child);
                child.descendants().forEach(started::add);
            }
        }
    }

    void kill() {
        note();
        started.forEach(ProcessHandle::destroyForcibly);
    }

    /** While a process is being started, it has the command of this one or of Java's helper. */
    private boolean isTheTasksOwn(ProcessHandle child) {
        return child.info()
                .commandLine()
                .filter(command -> !command.contains("jspawnhelper") && !command.equals(OWN_COMMAND))
                .filter(command -> daemons.stream().noneMatch(command::contains))
                .isPresent();
    }

    private Set<ProcessHandle> children() {
        try {
            return Stream.of(StringUtils.split(Files.readString(list)))
                    .flatMap(id -> ProcessHandle.of(Long.parseLong(id)).stream())
                    .collect(Collectors.toSet());
        } catch (IOException noSuchThread) {
            return Set.of();
        }
    }
}
