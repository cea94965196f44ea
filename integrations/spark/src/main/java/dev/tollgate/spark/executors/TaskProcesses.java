package dev.tollgate.spark.executors;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.function.Failable;

/** The processes that one task's thread has started, as {@code TRANSFORM} and {@code pipe} do. Only Linux tells which those are. */
final class TaskProcesses {
    /** These serve other tasks too, and Spark itself ends a killed task's worker. */
    private static final Pattern SHARED = Pattern.compile("pyspark\\.(daemon|worker)|SparkR/worker/daemon\\.R");

    private static final String OWN_COMMAND =
            ProcessHandle.current().info().commandLine().orElse("");

    private final Path list = Path.of(Failable.get(new File("/proc/thread-self/children")::getCanonicalPath));
    private final Set<ProcessHandle> earlier = children();

    /** One whose parent has ended can no longer be found, so they are remembered. */
    private final Set<ProcessHandle> started = new HashSet<>();

    private TaskProcesses() {}

    static TaskProcesses ofThisThread() {
        return new TaskProcesses();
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
    private static boolean isTheTasksOwn(ProcessHandle child) {
        return child.info()
                .commandLine()
                .filter(command -> !command.contains("jspawnhelper") && !command.equals(OWN_COMMAND))
                .filter(SHARED.asPredicate().negate())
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
