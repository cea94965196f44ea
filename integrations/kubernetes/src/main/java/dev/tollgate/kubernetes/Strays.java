package dev.tollgate.kubernetes;

import static java.util.stream.Collectors.groupingBy;

import io.fabric8.kubernetes.api.model.Pod;
import java.util.List;
import java.util.Set;

/** Stops the pods whose Job was removed or lost its label while no copy led. Nobody renews their lease. */
final class Strays {
    private Strays() {}

    /** {@code unkept} are the live pods whose Jobs have no keeper. */
    static void stop(Surroundings around, List<Pod> unkept) {
        JobPods.undeleted(unkept).stream()
                .filter(pod -> pod.getMetadata().getAnnotations().containsKey(Names.QUERY_ID))
                .collect(groupingBy(pod -> pod.getMetadata().getNamespace()))
                .forEach((namespace, pods) -> {
                    // The watch of Jobs may be behind that of pods.
                    Set<String> jobs = around.api().managedJobs(namespace);
                    List<Pod> strays = pods.stream()
                            .filter(pod ->
                                    !jobs.contains(pod.getMetadata().getLabels().get(Names.JOB_UID)))
                            .toList();
                    around.stopper().delete(strays, Long.MAX_VALUE, true);
                });
    }
}
