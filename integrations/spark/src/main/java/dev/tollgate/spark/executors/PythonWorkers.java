package dev.tollgate.spark.executors;

import dev.tollgate.spark.plan.Scala;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.lang3.ThreadUtils;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.python.BasePythonRunner;
import org.apache.spark.api.python.PythonWorker;
import org.apache.spark.api.python.PythonWorkerFactory;
import scala.collection.Seq;

/**
 * The Python workers that serve one task, and the processes that those have started, as PySpark's {@code pipe} does. A daemon forks
 * the workers, so only Spark's private lists say whose they are. Those are locked while a daemon starts, so each call can block.
 */
final class PythonWorkers {
    /** One whose parent has ended can no longer be found, so {@code started} remembers them. */
    private record Forked(PythonWorkerFactory factory, ProcessHandle process, Set<ProcessHandle> started) {}

    /** Spark has a thread for each. */
    private record Use(PythonWorker worker, TaskContext task) {
        /** Each of a task's partitions has a context of its own. */
        boolean isBy(TaskContext other) {
            return task.taskAttemptId() == other.taskAttemptId();
        }
    }

    private final SparkEnv env;
    private final Map<PythonWorker, Forked> workers = new HashMap<>();

    PythonWorkers(SparkEnv env) {
        this.env = env;
    }

    synchronized void note(TaskContext task) {
        for (PythonWorkerFactory factory : factories()) {
            uses().stream().filter(use -> use.isBy(task)).forEach(use -> note(factory, use.worker));
        }
        for (Forked forked : workers.values()) {
            forked.started.removeIf(process -> !process.isAlive());
            if (forked.process.isAlive()) {
                forked.process.descendants().forEach(forked.started::add);
            }
        }
    }

    /** The worker goes first, since it would take a killed script's output for complete. */
    synchronized void kill(TaskContext task) {
        note(task);
        workers.forEach((worker, forked) -> {
            if (!worker.channel().isOpen() || !wasHandedBack(forked.factory, worker, task)) {
                forked.process.destroyForcibly();
                forked.started.forEach(ProcessHandle::destroyForcibly);
            }
        });
    }

    private void note(PythonWorkerFactory factory, PythonWorker worker) {
        synchronized (factory) {
            scala.collection.Map<PythonWorker, ProcessHandle> processes = field(factory, "daemonWorkers");
            for (ProcessHandle process : Scala.list(processes.get(worker).toList())) {
                workers.putIfAbsent(worker, new Forked(factory, process, new HashSet<>()));
            }
        }
    }

    private static boolean wasHandedBack(PythonWorkerFactory factory, PythonWorker worker, TaskContext task) {
        synchronized (factory) {
            Seq<PythonWorker> idle = field(factory, "idleWorkers");
            return idle.contains(worker)
                    || uses().stream()
                            .anyMatch(use -> use.worker.equals(worker)
                                    && !use.isBy(task)
                                    && !use.task.isCompleted()
                                    && !use.task.isInterrupted());
        }
    }

    private List<PythonWorkerFactory> factories() {
        synchronized (env) {
            scala.collection.Map<?, PythonWorkerFactory> factories = field(env, "pythonWorkers");
            return Scala.list(factories.values().toList());
        }
    }

    private static List<Use> uses() {
        return ThreadUtils.getAllThreads().stream()
                .filter(BasePythonRunner.MonitorThread.class::isInstance)
                .map(monitor -> new Use(field(monitor, "worker"), field(monitor, "context")))
                .toList();
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <T> T field(Object owner, String name) {
        return (T) Failable.get(() -> FieldUtils.readField(owner, name, true));
    }
}
