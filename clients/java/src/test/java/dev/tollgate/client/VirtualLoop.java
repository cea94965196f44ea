package dev.tollgate.client;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Runs tasks on the test's own thread, in virtual time, so that no outcome depends on the machine's speed. */
final class VirtualLoop implements Loop {
    private static final long LONGEST_WAIT_US = 3_600_000_000L;

    private record Task(long atUs, long number, Runnable action) {}

    private final Queue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atUs).thenComparingLong(Task::number));
    private long nowUs = 1_000_000_000;
    private long suspendedUs;
    private long added;
    private boolean running;

    /** Runs once, on the next thread that hands over a task. */
    volatile Runnable beforeNextTask = () -> {};

    void pass(long millis) {
        CompletableFuture<Boolean> passed = new CompletableFuture<>();
        after(millis * 1000, () -> passed.complete(true));
        await(passed);
    }

    /** Time passes and nothing runs, as in a process that is stopped. */
    void freeze(long millis) {
        nowUs += millis * 1000;
    }

    /** The clock moves on and the timers do not, as in a machine that is suspended. */
    void suspend(long millis) {
        suspendedUs += millis * 1000;
    }

    @Override
    public long micros() {
        return nowUs + suspendedUs;
    }

    @Override
    public void execute(Runnable task) {
        Runnable before = beforeNextTask;
        beforeNextTask = () -> {};
        before.run();
        after(0, task);
    }

    @Override
    public void after(long delayUs, Runnable task) {
        tasks.add(new Task(nowUs + Math.max(0, delayUs), added++, task));
    }

    @Override
    public void every(long periodUs, Runnable task) {
        after(periodUs, () -> {
            task.run();
            every(periodUs, task);
        });
    }

    @Override
    public boolean mayBlock() {
        return !running;
    }

    @Override
    public <T> T await(CompletableFuture<T> future) {
        long giveUpUs = nowUs + LONGEST_WAIT_US;
        while (!future.isDone()) {
            if (running || tasks.isEmpty() || nowUs > giveUpUs) {
                throw new AssertionError("This would wait for ever.");
            }
            Task next = tasks.remove();
            nowUs = Math.max(nowUs, next.atUs);
            running = true;
            try {
                next.action.run();
            } finally {
                running = false;
            }
        }
        return BlockingClient.await(future);
    }

    @Override
    public void close() {}
}
