package dev.tollgate.spark.run;

import dev.tollgate.spark.PlacementException;
import dev.tollgate.spark.executors.Threads;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;

/** Runs a stage's steps side by side, and stops them when their lease or a site that they need is lost. */
final class Supervisor {
    /** Something on a thread of its own, which needs those sites and links. It returns what notes its result. */
    record Step(String jobTag, Set<String> resources, FutureTask<Runnable> task) {}

    private final SparkSession session;
    private final Runnable checkLease;
    private final Supplier<List<String>> down;

    Supervisor(SparkSession session, Runnable checkLease, Supplier<List<String>> down) {
        this.session = session;
        this.checkLease = checkLease;
        this.down = down;
    }

    Step start(Set<String> resources, Callable<Runnable> body) {
        String tag = "tollgate-" + UUID.randomUUID();
        return new Step(tag, resources, fork(() -> {
            session.sparkContext().addJobTag(tag);
            return body.call();
        }));
    }

    /**
     * Waits for all, and returns the first fault. It stops those that a lost site holds up, and all if the lease ends.
     * Results are noted here, on the caller's thread, so a step that ends after it was given up changes nothing.
     */
    @Nullable
    Throwable await(List<Step> steps) {
        Throwable first = null;
        try {
            for (Step step : steps) {
                Throwable fault = await(step);
                first = first == null ? fault : first;
                if (fault != null && !isHeldUp(step)) {
                    return fault;
                }
            }
            return first;
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new PlacementException("The query was interrupted.", interrupted);
        } finally {
            steps.forEach(this::noteOrStop);
        }
    }

    private @Nullable Throwable await(Step step) throws InterruptedException {
        while (true) {
            checkLease.run();
            try {
                step.task().get(Lease.WATCH_MS, TimeUnit.MILLISECONDS);
                return null;
            } catch (ExecutionException failed) {
                Throwable cause = failed;
                while (cause instanceof ExecutionException && cause.getCause() != null) {
                    cause = cause.getCause();
                }
                return cause;
            } catch (TimeoutException stillRunning) {
                if (isHeldUp(step)) {
                    stop(step);
                    return new PlacementException("A site or link of the placement is down.");
                }
            }
        }
    }

    private void noteOrStop(Step step) {
        if (step.task().isDone()) {
            try {
                step.task().get().run();
            } catch (ExecutionException | InterruptedException unfinished) {
                // Its work is still to do.
            }
        } else {
            stop(step);
        }
    }

    /** A step may be about to start its next job, so its jobs are cancelled until it has ended. */
    private void stop(Step step) {
        Threads.start(() -> {
            while (!step.task().isDone() && !session.sparkContext().isStopped()) {
                session.sparkContext().cancelJobsWithTag(step.jobTag(), "by Tollgate");
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(Lease.WATCH_MS));
            }
        });
    }

    <T> FutureTask<T> fork(Callable<T> body) {
        FutureTask<T> task = new FutureTask<>(() -> {
            SparkSession.setActiveSession(session);
            return body.call();
        });
        Threads.start(task);
        return task;
    }

    /** Waits for all before it fails, so that a step which has ended has no job left. */
    static <T> List<T> joinAll(List<FutureTask<T>> tasks) throws InterruptedException, ExecutionException {
        List<T> results = new ArrayList<>();
        ExecutionException first = null;
        for (FutureTask<T> task : tasks) {
            try {
                results.add(task.get());
            } catch (ExecutionException fault) {
                first = first == null ? fault : first;
            }
        }
        if (first != null) {
            throw first;
        }
        return results;
    }

    private boolean isHeldUp(Step step) {
        return !Collections.disjoint(down.get(), step.resources());
    }
}
