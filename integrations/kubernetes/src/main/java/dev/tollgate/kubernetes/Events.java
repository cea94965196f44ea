package dev.tollgate.kubernetes;

import io.fabric8.kubernetes.api.model.EventBuilder;
import io.fabric8.kubernetes.api.model.ObjectMeta;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import io.fabric8.kubernetes.client.KubernetesClient;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes what {@code kubectl describe} shows, on threads of its own, so that no Job waits for that. */
final class Events {
    private static final int MOST_QUEUED = 100_000;
    private static final int LONGEST_MESSAGE = 1000;

    /** Kubernetes keeps an event for an hour. */
    private static final Duration REPEAT = Duration.ofMinutes(30);

    /** A full site's reason can change with every release. */
    private static final Duration BETWEEN_WAITS = Duration.ofSeconds(30);

    enum Reason {
        WAITING("Waiting", "Normal"),
        ADMITTED("Admitted", "Normal"),
        STOPPED("Stopped", "Warning"),
        REFUSED("Refused", "Warning"),
        INVALID("Invalid", "Warning");

        final String word;
        final String type;

        Reason(String word, String type) {
            this.word = word;
            this.type = type;
        }
    }

    /** One Job's events. It leaves out what the Job has just been told. */
    final class Teller {
        private final Supplier<Job> job;
        private @Nullable Reason lastReason;
        private String lastMessage = "";
        private Instant lastTime = Instant.MIN;

        private Teller(Supplier<Job> job) {
            this.job = job;
        }

        synchronized void tell(Reason reason, String message) {
            Instant now = date.instant();
            if (reason == lastReason && message.equals(lastMessage) && now.isBefore(lastTime.plus(REPEAT))) {
                return;
            }
            lastReason = reason;
            lastMessage = message;
            lastTime = now;
            metrics.told(reason);
            try {
                (reason == Reason.WAITING ? waits : others).execute(() -> write(reason, message, now));
            } catch (RejectedExecutionException full) {
                lastReason = null;
            }
        }

        synchronized void tellWait(String message) {
            if (lastReason != Reason.WAITING || !date.instant().isBefore(lastTime.plus(BETWEEN_WAITS))) {
                tell(Reason.WAITING, message);
            }
        }

        private void write(Reason reason, String message, Instant time) {
            try {
                create(job.get().getMetadata(), reason, message, time);
            } catch (RuntimeException fault) {
                metrics.failed(fault);
                synchronized (this) {
                    lastReason = null;
                }
            }
        }
    }

    private final KubernetesClient client;
    private final Metrics metrics;
    private final InstantSource date;
    private final Executor waits = lane();
    private final Executor others = lane();

    Events(KubernetesClient client, Metrics metrics, InstantSource date) {
        this.client = client;
        this.metrics = metrics;
        this.date = date;
    }

    Teller teller(Supplier<Job> job) {
        return new Teller(job);
    }

    private void create(ObjectMeta job, Reason reason, String message, Instant time) {
        String when = time.truncatedTo(ChronoUnit.SECONDS).toString();
        client.resource(new EventBuilder()
                        .withNewMetadata()
                        .withNamespace(job.getNamespace())
                        .withGenerateName(job.getName() + "-")
                        .endMetadata()
                        .withNewInvolvedObject()
                        .withApiVersion("batch/v1")
                        .withKind("Job")
                        .withNamespace(job.getNamespace())
                        .withName(job.getName())
                        .withUid(job.getUid())
                        .endInvolvedObject()
                        .withNewSource("tollgate", null)
                        .withType(reason.type)
                        .withReason(reason.word)
                        .withMessage(message.substring(0, Math.min(LONGEST_MESSAGE, message.length())))
                        .withFirstTimestamp(when)
                        .withLastTimestamp(when)
                        .withCount(1)
                        .build())
                .create();
    }

    private static Executor lane() {
        return new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new ArrayBlockingQueue<>(MOST_QUEUED));
    }
}
