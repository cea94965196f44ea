package dev.tollgate.kubernetes;

import static java.util.Objects.requireNonNullElse;

import io.fabric8.kubernetes.api.model.HasMetadata;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.PodSpec;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import java.time.Duration;
import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Facts about a Job or a pod, as Kubernetes states them. */
final class Jobs {
    private static final long DEFAULT_GRACE_S = 30;
    private static final Set<String> ENDINGS = Set.of("Complete", "Failed", "SuccessCriteriaMet", "FailureTarget");

    private Jobs() {}

    static boolean isManaged(Job job) {
        return "true".equals(job.getMetadata().getLabels().get(Names.MANAGED));
    }

    static boolean isSuspended(Job job) {
        return Boolean.TRUE.equals(job.getSpec().getSuspend());
    }

    /** Whether it will never want another pod. That is never undone. */
    static boolean isOver(Job job) {
        return job.isMarkedForDeletion() || hasFinished(job);
    }

    static boolean hasFinished(Job job) {
        return has(job, ENDINGS);
    }

    static boolean hasMissedDeadline(Job job) {
        return job.getStatus() != null
                && job.getStatus().getConditions().stream().anyMatch(one -> "DeadlineExceeded".equals(one.getReason()));
    }

    static boolean hasEverStarted(Job job) {
        return job.getStatus() != null && job.getStatus().getStartTime() != null;
    }

    /** When its activeDeadlineSeconds count from. Until Kubernetes has seen a resume, the Job has its last run's time. */
    static @Nullable Instant runningSince(Job job) {
        return hasEverStarted(job) && !has(job, Set.of("Suspended"))
                ? Instant.parse(job.getStatus().getStartTime())
                : null;
    }

    static long ageS(Job job, Instant now) {
        Instant created = Instant.parse(job.getMetadata().getCreationTimestamp());
        return Math.max(0, Duration.between(created, now).toSeconds());
    }

    static PodSpec template(Job job) {
        return job.getSpec().getTemplate().getSpec();
    }

    static long graceS(Job job) {
        return graceS(template(job));
    }

    /** Kubernetes accepts a negative one, and gives the pod 1 s. */
    static long graceS(PodSpec pod) {
        return Math.max(1, requireNonNullElse(pod.getTerminationGracePeriodSeconds(), DEFAULT_GRACE_S));
    }

    /** How many pods it would run at once from now on. */
    static int podsAtOnce(Job job) {
        int parallelism = requireNonNullElse(job.getSpec().getParallelism(), 1);
        Integer completions = job.getSpec().getCompletions();
        return completions == null ? parallelism : Math.min(parallelism, Math.max(1, completions - succeeded(job)));
    }

    /** Kubernetes calls such a Job complete once one pod has succeeded and none runs, however the others ended. */
    static boolean isWorkQueue(Job job) {
        return job.getSpec().getCompletions() == null;
    }

    static boolean hasASuccess(Job job) {
        var uncounted = job.getStatus() == null ? null : job.getStatus().getUncountedTerminatedPods();
        return succeeded(job) > 0
                || (uncounted != null && !uncounted.getSucceeded().isEmpty());
    }

    private static int succeeded(Job job) {
        return job.getStatus() == null ? 0 : requireNonNullElse(job.getStatus().getSucceeded(), 0);
    }

    /** Whether Kubernetes has yet to count the pod's ending. */
    static boolean isTracked(Pod pod) {
        return pod.hasFinalizer(Names.TRACKING);
    }

    static boolean hasSucceeded(Pod pod) {
        return pod.getStatus() != null && "Succeeded".equals(pod.getStatus().getPhase());
    }

    static boolean isGated(PodSpec pod) {
        return pod.getSchedulingGates().stream().anyMatch(gate -> Names.GATE.equals(gate.getName()));
    }

    /** Whether it runs or yet may. One that is being deleted runs until its kubelet says otherwise. */
    static boolean isLive(Pod pod) {
        String phase = pod.getStatus() == null ? null : pod.getStatus().getPhase();
        return !"Succeeded".equals(phase) && !"Failed".equals(phase);
    }

    /** The versions of built-in objects are numbers that only grow. */
    static long version(HasMetadata object) {
        return Long.parseLong(object.getMetadata().getResourceVersion());
    }

    private static boolean has(Job job, Set<String> conditions) {
        return job.getStatus() != null
                && job.getStatus().getConditions().stream()
                        .anyMatch(one -> conditions.contains(one.getType()) && "True".equals(one.getStatus()));
    }
}
