package dev.tollgate.spark.relay;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.spark.TaskContext;
import org.apache.spark.util.ThreadUtils;
import org.jspecify.annotations.Nullable;

/** Runs requests to relays side by side. Each input of a query has its own queue, so a slow route holds up no other. */
final class Requests {
    /** Each takes a slot at every relay on its route, and a connection on every link. */
    static final int MOST_AT_ONCE = 24;

    static final ExecutorService THREADS = ThreadUtils.newDaemonCachedThreadPool("tollgate-read");

    private static final Map<String, Requests> BY_INPUT = new HashMap<>();

    private final String input;
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int running;

    private Requests(String input) {
        this.input = input;
    }

    static <T> Future<T> submit(RelayClient input, Callable<T> request) {
        FutureTask<T> task = new FutureTask<>(request);
        synchronized (BY_INPUT) {
            Requests queue = BY_INPUT.computeIfAbsent(input.url(), Requests::new);
            queue.waiting.add(task);
            if (queue.running < MOST_AT_ONCE) {
                queue.running++;
                THREADS.execute(queue::drain);
            }
        }
        return task;
    }

    /** Spark may kill a task without interrupting its thread, so the wait looks for that too. */
    static <T> T await(Future<T> request) throws IOException {
        while (true) {
            try {
                return request.get(100, TimeUnit.MILLISECONDS);
            } catch (TimeoutException notYet) {
                TaskContext task = TaskContext.get();
                if (task != null) {
                    task.killTaskIfInterrupted();
                }
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("Interrupted while waiting for a relay.");
            } catch (ExecutionException failed) {
                throw failed.getCause() instanceof IOException fault ? fault : new IOException(failed.getCause());
            }
        }
    }

    private void drain() {
        for (Runnable next = next(); next != null; next = next()) {
            next.run();
            // Cancelling one request interrupts this thread, which must not fail the next.
            boolean unused = Thread.interrupted();
        }
    }

    private @Nullable Runnable next() {
        synchronized (BY_INPUT) {
            if (waiting.isEmpty() && --running == 0) {
                BY_INPUT.remove(input);
            }
            return waiting.poll();
        }
    }
}
