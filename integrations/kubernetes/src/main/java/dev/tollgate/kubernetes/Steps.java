package dev.tollgate.kubernetes;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs Jobs' steps. Jobs that hold room have their own threads, so no crowd of waiting ones delays them. A Job is in a lane at most once. */
final class Steps {
    private record Lane(Executor threads, Set<String> queued) {
        Lane(int threads) {
            this(Executors.newFixedThreadPool(threads), ConcurrentHashMap.newKeySet());
        }
    }

    private final Lane urgent = new Lane(16);
    private final Lane ordinary = new Lane(4);
    private final Consumer<String> step;
    private final Metrics metrics;

    Steps(Consumer<String> step, Metrics metrics) {
        this.step = step;
        this.metrics = metrics;
    }

    void ask(String key, boolean isUrgent) {
        Lane lane = isUrgent ? urgent : ordinary;
        if (!lane.queued().add(key)) {
            return;
        }
        long askedNs = System.nanoTime();
        lane.threads().execute(() -> {
            lane.queued().remove(key);
            if (isUrgent) {
                metrics.delayed(System.nanoTime() - askedNs);
            }
            try {
                step.accept(key);
            } catch (RuntimeException fault) {
                metrics.failed(fault);
            }
        });
    }
}
