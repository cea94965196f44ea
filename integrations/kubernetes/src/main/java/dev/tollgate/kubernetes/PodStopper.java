package dev.tollgate.kubernetes;

import static java.util.Objects.requireNonNullElse;

import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.client.KubernetesClientException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Deletes pods, many at a time. Kubernetes' Job controller would stop only 10 a second at its default rate. A pod that has
 * changed since it was seen may be left, since the watch brings that change, and with it another step.
 */
final class PodStopper {
    private static final int THREADS = 64;
    private static final int THREADS_FOR_ONE_JOB = 32;

    private final ApiServer api;
    private final Executor threads = Executors.newFixedThreadPool(THREADS);

    PodStopper(ApiServer api) {
        this.api = api;
    }

    /** Unless {@code counted}, their endings do not use up their Job's backoffLimit. */
    void delete(List<Pod> pods, long graceS, boolean counted) {
        forEach(pods, pod -> {
            if (!counted && Jobs.isTracked(pod)) {
                api.untrack(pod);
            }
            api.delete(pod, Math.min(graceS, Jobs.graceS(pod.getSpec())));
        });
    }

    void untrack(List<Pod> pods) {
        forEach(pods, api::untrack);
    }

    /** Whoever deletes a pod may name any grace, and the Job's deadline does not shorten that. */
    void limitGrace(List<Pod> pods, long graceS) {
        List<Pod> slow = pods.stream()
                .filter(pod -> requireNonNullElse(pod.getMetadata().getDeletionGracePeriodSeconds(), 0L) > graceS)
                .toList();
        delete(slow, graceS, true);
    }

    private void forEach(List<Pod> pods, Consumer<Pod> write) {
        AtomicInteger next = new AtomicInteger();
        Runnable worker = () -> {
            for (int i = next.getAndIncrement(); i < pods.size(); i = next.getAndIncrement()) {
                Pod pod = pods.get(i);
                ApiServer.unlessOutdated(() -> write.accept(pod));
            }
        };
        try {
            CompletableFuture.allOf(IntStream.range(0, Math.min(pods.size(), THREADS_FOR_ONE_JOB))
                            .mapToObj(i -> CompletableFuture.runAsync(worker, threads))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException fault) {
            throw fault.getCause() instanceof KubernetesClientException failed ? failed : fault;
        }
    }
}
