package dev.tollgate.kubernetes;

import dev.tollgate.formats.Json;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.QueryId;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * All that the controller remembers of a Job. It is kept in an annotation there, and only moves forward.
 *
 * @param uid the Job's, since a copy of its manifest has the annotation too
 * @param queuedAfterS how old the Job was when this attempt began
 * @param leastPod the size of a pod that was larger than the template, as a LimitRange or a webhook can make it
 * @param admission null while it waits
 */
record JobState(
        String uid,
        int attempt,
        long queuedAfterS,
        @Nullable PodSize leastPod,
        @Nullable Admission admission) {

    /**
     * @param pods how many of that size may run at once
     * @param outageS the setting that its lease was sized for, which a later leader may not have
     * @param deletionS likewise. Releases before 0.7.0 wrote none.
     * @param maxRunS its tenant's limit at its admission
     * @param ownDeadlineS the activeDeadlineSeconds that the Job's author gave
     * @param deadlineS the one that the controller last wrote in its place. A stopping Job is suspended unless it has one.
     * @param stopping why the Job is being stopped, or null while it may run
     */
    record Admission(
            String id,
            String site,
            int pods,
            PodSize pod,
            boolean preemptible,
            int outageS,
            @Nullable Long deletionS,
            @Nullable Double maxRunS,
            @Nullable Long ownDeadlineS,
            @Nullable Long deadlineS,
            @Nullable String stopping) {
        Admission withDeadlineS(@Nullable Long other) {
            return new Admission(
                    id, site, pods, pod, preemptible, outageS, deletionS, maxRunS, ownDeadlineS, other, stopping);
        }

        Admission stoppedFor(String why) {
            return new Admission(
                    id, site, pods, pod, preemptible, outageS, deletionS, maxRunS, ownDeadlineS, null, why);
        }

        boolean suspends() {
            return stopping != null && deadlineS == null;
        }
    }

    /** One that the controller cannot have written for this Job counts as none. So no Job can name another's query. */
    static JobState of(Job job) {
        String uid = job.getMetadata().getUid();
        JobState first = new JobState(uid, 1, 0, null, null);
        String text = job.getMetadata().getAnnotations().get(Names.STATE);
        if (text == null) {
            return first;
        }
        try {
            JobState state = Json.parseReply(text.getBytes(StandardCharsets.UTF_8), JobState.class);
            Admission admission = state.admission;
            boolean own = uid.equals(state.uid)
                    && state.attempt > 0
                    && (admission == null
                            || (admission.id != null
                                    && admission.pod != null
                                    && QueryId.check(admission.id).startsWith(state.idPrefix(job))));
            return own ? state : first;
        } catch (InvalidInputException unreadable) {
            return first;
        }
    }

    String idPrefix(Job job) {
        return QueryId.prefixOfKubernetesJob(job.getMetadata().getNamespace(), uid, attempt);
    }

    JobState with(Admission other) {
        return new JobState(uid, attempt, queuedAfterS, leastPod, other);
    }

    JobState withLeastPod(PodSize other) {
        return new JobState(uid, attempt, queuedAfterS, other, admission);
    }

    JobState next(Job job, Instant now) {
        return new JobState(uid, attempt + 1, Jobs.ageS(job, now), leastPod, null);
    }

    boolean isBehind(JobState other) {
        return attempt != other.attempt ? attempt < other.attempt : stage() < other.stage();
    }

    private int stage() {
        return admission == null ? 0 : admission.stopping == null ? 1 : 2;
    }
}
