package dev.tollgate.spark.executors;

import dev.tollgate.spark.plan.Scala;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.scheduler.Task;
import org.apache.spark.util.RpcUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On an executor, stops the tasks of one lease when it ends. A driver that is frozen or cut off can cancel nothing, so tasks run
 * only for the time that it last promised.
 */
final class TaskWatch {
    static final String KILL_REASON = "by Tollgate, since its lease has ended";

    private static final Logger LOG = LoggerFactory.getLogger(TaskWatch.class);
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);
    private static final Duration BETWEEN_ASKS = Duration.ofMillis(500);

    /** A task in one long call heeds no kill, and only its process's end stops it. One that merely waits takes no core. */
    private static final Duration MOST_CPU_AFTER_KILL = Duration.ofSeconds(5);

    /** A silent driver loses all its leases, so a halt costs no other statement. It comes within the lease's last second. */
    private static final Duration MOST_CPU_WITHOUT_DRIVER = Duration.ofMillis(600);

    private static final int EXIT_STATUS = 75;

    /** Its lock also guards each watch's tasks. */
    private static final Map<String, TaskWatch> BY_SLOTS = new HashMap<>();

    private final SparkEnv env = SparkEnv.get();
    private final String slots;
    private final List<Running> tasks = new ArrayList<>();
    private volatile long untilNanos = System.nanoTime();
    private volatile Duration mostCpu = MOST_CPU_WITHOUT_DRIVER;

    private final class Running {
        private final Task<?> task;
        private final long thread = Thread.currentThread().getId();
        private final TaskProcesses processes = TaskProcesses.ofThisThread(env.conf());
        private final PythonWorkers python = new PythonWorkers(env);
        private CompletableFuture<?> withPython = CompletableFuture.completedFuture(true);
        private boolean pythonWasKilled;
        private long cpuNanosAtKill = -1;

        Running(Task<?> task) {
            this.task = task;
        }

        /** One that was killed before it began never gets a context. */
        boolean hasEnded() {
            TaskContext context = task.context();
            return context == null ? cpuNanosAtKill >= 0 : context.isCompleted();
        }

        /** A killed task's thread may wait on a pipe, or end and leave its processes running. */
        void killProcessesIfKilled() {
            if (task.reasonIfKilled().isDefined()) {
                processes.kill();
                TaskContext context = task.context();
                if (context != null && (!pythonWasKilled || withPython.isDone())) {
                    pythonWasKilled = true;
                    withPython = CompletableFuture.runAsync(() -> python.kill(context), Threads::start);
                }
            }
        }

        void noteProcesses() {
            processes.note();
            TaskContext context = task.context();
            if (context != null && withPython.isDone()) {
                withPython = CompletableFuture.runAsync(() -> python.note(context), Threads::start);
            }
        }

        void stop() {
            processes.note();
            long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread);
            if (cpuNanosAtKill < 0) {
                cpuNanosAtKill = Math.max(0, cpuNanos);
                task.kill(true, KILL_REASON);
            } else if (cpuNanos - cpuNanosAtKill > mostCpu.toNanos()
                    && !env.executorId().equals("driver")) {
                LOG.error("A task goes on computing after its lease has ended, so this executor exits.");
                Runtime.getRuntime().halt(EXIT_STATUS);
            }
        }
    }

    private TaskWatch(String slots) {
        this.slots = slots;
    }

    /** On the thread that will run the task. */
    static void add(Task<?> task, String slots, Duration timeLeft) {
        synchronized (BY_SLOTS) {
            // What this thread starts from now on is not its last task's.
            BY_SLOTS.values().forEach(TaskWatch::forgetEnded);
            TaskWatch watch = BY_SLOTS.get(slots);
            if (watch == null) {
                watch = new TaskWatch(slots);
                Threads.start(watch::run);
                BY_SLOTS.put(slots, watch);
            }
            watch.hear(System.nanoTime(), timeLeft);
            watch.tasks.add(watch.new Running(task));
        }
    }

    private void run() {
        CompletableFuture<?> asking = CompletableFuture.completedFuture(true);
        long askedNanos = System.nanoTime();
        while (look()) {
            if (asking.isDone() && System.nanoTime() - askedNanos > BETWEEN_ASKS.toNanos()) {
                askedNanos = System.nanoTime();
                noteProcesses();
                asking = CompletableFuture.runAsync(this::ask, Threads::start);
            }
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
        }
    }

    /** False once no task is left. */
    private boolean look() {
        synchronized (BY_SLOTS) {
            forgetEnded();
            if (tasks.isEmpty()) {
                BY_SLOTS.remove(slots);
                return false;
            }
            if (System.nanoTime() - untilNanos >= 0) {
                tasks.forEach(Running::stop);
            }
            return true;
        }
    }

    private void forgetEnded() {
        List<Running> ended = tasks.stream().filter(Running::hasEnded).toList();
        tasks.forEach(Running::killProcessesIfKilled);
        tasks.removeAll(ended);
    }

    private void noteProcesses() {
        synchronized (BY_SLOTS) {
            tasks.forEach(Running::noteProcesses);
        }
    }

    /** The time counts from the question, since the answer may have been long on its way. */
    private void ask() {
        long sentNanos = System.nanoTime();
        Duration left = RpcUtils.makeDriverRef(LeaseTimes.NAME, env.conf(), env.rpcEnv())
                .askSync(slots, Scala.tag(Duration.class));
        hear(sentNanos, left);
    }

    /** A slow answer understates the time, so only the lease's end takes back an earlier promise. */
    private synchronized void hear(long sinceNanos, Duration left) {
        boolean ended = left.compareTo(Duration.ZERO) <= 0;
        long promisedNanos = sinceNanos + left.toNanos();
        mostCpu = ended ? MOST_CPU_AFTER_KILL : MOST_CPU_WITHOUT_DRIVER;
        if (ended || promisedNanos - untilNanos > 0) {
            untilNanos = promisedNanos;
        }
    }
}
