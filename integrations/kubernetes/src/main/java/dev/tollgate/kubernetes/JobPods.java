package dev.tollgate.kubernetes;

import dev.tollgate.client.Reservation;
import dev.tollgate.formats.Json;
import dev.tollgate.kubernetes.JobState.Admission;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import java.net.URI;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Starts and ends the pods of an admitted Job. Each is born with a scheduling gate, which only the controller takes off. */
record JobPods(Surroundings around, Job job, Admission admission) {
    /** So that a wide Job's step ends soon, and the next looks at its lease. */
    private static final int MOST_IN_A_STEP = 64;

    /** Their cores are already another's. A grace of 0 would remove a pod before its kubelet had stopped it. */
    private static final long PREEMPTED_GRACE_S = 2;

    private static final Comparator<Pod> BY_NAME =
            Comparator.comparing(pod -> pod.getMetadata().getName());

    static PodSize largest(List<Pod> pods) {
        return pods.stream().map(pod -> PodSize.of(pod.getSpec())).reduce(PodSize.NONE, PodSize::max);
    }

    /** The gated pods for which the admission has room. */
    List<Pod> readyToStart(List<Pod> watched) {
        List<Pod> ready = fitting(watched);
        // Only an edit gives a Job more pods than were admitted. The watch may not show yet which of them have started.
        return ready.isEmpty() || watched.size() <= admission.pods()
                ? ready
                : fitting(around.api().livePods(job));
    }

    void start(List<Pod> ready, Reservation lease, Runnable ifMoreAreLeft) {
        String site = lease.placement().parts().get(0).site();
        Map<String, String> annotations = new HashMap<>();
        annotations.put(Names.QUERY_ID, lease.id());
        annotations.put(Names.SITE, site);
        annotations.put(Names.PLACEMENT, Json.text(lease.placement()));
        URI relay = around.settings().relays().get(site);
        if (relay != null) {
            annotations.put(Names.RELAY, relay.toString());
        }
        for (Pod pod : ready) {
            if (lease.mayRun()) {
                ApiServer.unlessOutdated(() -> around.api().start(pod, site, annotations));
            }
        }
        if (ready.size() == MOST_IN_A_STEP) {
            ifMoreAreLeft.run();
        }
    }

    /** Those that nobody has deleted yet. */
    static List<Pod> undeleted(List<Pod> live) {
        return live.stream().filter(pod -> !pod.isMarkedForDeletion()).toList();
    }

    void limitGrace(List<Pod> live, boolean hasLostItsCores) {
        around.stopper().limitGrace(live, graceS(hasLostItsCores));
    }

    /** The Job must have been read after these pods were seen, or they could be its next attempt's. */
    void delete(List<Pod> undeleted, boolean hasLostItsCores) {
        // Until Kubernetes has failed a work queue, the loss of its last pod would complete it.
        boolean couldComplete =
                Jobs.isWorkQueue(job) && admission.pods() > 1 && !Jobs.isSuspended(job) && !Jobs.isOver(job);
        List<Pod> doomed =
                undeleted.stream().sorted(BY_NAME).skip(couldComplete ? 1 : 0).toList();
        around.stopper().delete(doomed, graceS(hasLostItsCores), Jobs.isOver(job));
    }

    private long graceS(boolean hasLostItsCores) {
        return hasLostItsCores ? Math.min(PREEMPTED_GRACE_S, Jobs.graceS(job)) : Jobs.graceS(job);
    }

    private List<Pod> fitting(List<Pod> live) {
        long started = live.stream().filter(pod -> !Jobs.isGated(pod.getSpec())).count();
        return live.stream()
                .filter(pod -> Jobs.isGated(pod.getSpec()) && !pod.isMarkedForDeletion())
                .filter(pod -> pod.hasOwnerReferenceFor(job))
                .sorted(BY_NAME)
                .limit(Math.min(MOST_IN_A_STEP, Math.max(0, admission.pods() - started)))
                .toList();
    }
}
