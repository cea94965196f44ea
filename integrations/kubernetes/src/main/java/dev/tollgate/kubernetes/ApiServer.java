package dev.tollgate.kubernetes;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tollgate.formats.Json;
import io.fabric8.kubernetes.api.model.HasMetadata;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.PodSchedulingGate;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientException;
import io.fabric8.kubernetes.client.dsl.base.PatchContext;
import io.fabric8.kubernetes.client.dsl.base.PatchType;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The controller's reads and writes of Jobs and pods. No read comes from a cache. Every patch names the version that it
 * builds on, and fails with 409 if that is not the latest.
 */
final class ApiServer {
    private static final PatchContext MERGE = PatchContext.of(PatchType.JSON_MERGE);

    private final KubernetesClient client;

    ApiServer(KubernetesClient client) {
        this.client = client;
    }

    /** Whether the object has changed or gone since it was read. */
    static boolean isOutdated(RuntimeException fault) {
        return fault instanceof KubernetesClientException failed
                && Set.of(404, 409).contains(failed.getCode());
    }

    /** For a write to a pod. The watch brings its change, and with it another step. */
    static void unlessOutdated(Runnable write) {
        try {
            write.run();
        } catch (KubernetesClientException fault) {
            if (!isOutdated(fault)) {
                throw fault;
            }
        }
    }

    /** Whether a repeat would fail too. */
    static boolean isRefusal(KubernetesClientException fault) {
        return Set.of(400, 403, 422).contains(fault.getCode());
    }

    /** Null if it is gone, even if another Job has its name. */
    @Nullable
    Job latest(Job job) {
        Job found = client.resource(job).get();
        return found != null
                        && found.getMetadata().getUid().equals(job.getMetadata().getUid())
                ? found
                : null;
    }

    /** The UIDs of the namespace's Jobs that have the controller's label. */
    Set<String> managedJobs(String namespace) {
        return client
                .batch()
                .v1()
                .jobs()
                .inNamespace(namespace)
                .withLabel(Names.MANAGED, "true")
                .list()
                .getItems()
                .stream()
                .map(job -> job.getMetadata().getUid())
                .collect(Collectors.toSet());
    }

    List<Pod> livePods(Job job) {
        return pods(job).stream().filter(Jobs::isLive).toList();
    }

    List<Pod> pods(Job job) {
        return client.pods()
                .inNamespace(job.getMetadata().getNamespace())
                .withLabel(Names.JOB_UID, job.getMetadata().getUid())
                .list()
                .getItems();
    }

    /** Writes the state, and makes the Job's spec and finalizer agree with it. */
    Job save(Job job, JobState state) {
        ObjectNode patch = patchOf(job);
        ObjectNode metadata = patch.withObjectProperty("metadata");
        metadata.withObjectProperty("annotations").put(Names.STATE, Json.text(state));
        JobState.Admission admission = state.admission();
        var finalizers = metadata.putArray("finalizers");
        job.getFinalizers().stream()
                .filter(name -> admission != null || !name.equals(Names.FINALIZER))
                .forEach(finalizers::add);
        if (admission != null && !job.hasFinalizer(Names.FINALIZER) && !job.isMarkedForDeletion()) {
            finalizers.add(Names.FINALIZER);
        }
        if (admission != null) {
            boolean suspends = admission.suspends();
            ObjectNode spec = patch.putObject("spec")
                    .put("suspend", suspends)
                    .put("activeDeadlineSeconds", suspends ? admission.ownDeadlineS() : admission.deadlineS())
                    // By default, a pod's replacement would run beside it while it is being deleted.
                    .put("podReplacementPolicy", "Failed");
            if (!Jobs.hasEverStarted(job) && Jobs.isSuspended(job)) {
                gate(job, spec.putObject("template"));
            }
        }
        return client.resource(job).patch(MERGE, patch.toString());
    }

    /** Lets the scheduler have a pod, on that site's nodes alone. */
    void start(Pod pod, String site, Map<String, String> annotations) {
        ObjectNode patch = patchOf(pod);
        annotations.forEach(patch.withObjectProperty("metadata").putObject("annotations")::put);
        ObjectNode spec = patch.putObject("spec");
        spec.putObject("nodeSelector").put(Names.SITE, site);
        putOthersGates(pod.getSpec().getSchedulingGates(), spec);
        client.resource(pod).patch(MERGE, patch.toString());
    }

    /** Keeps the pod's ending from counting for its Job, as Kubernetes does for the pods of a Job that is suspended. */
    void untrack(Pod pod) {
        ObjectNode patch = patchOf(pod);
        var finalizers = patch.withObjectProperty("metadata").putArray("finalizers");
        pod.getFinalizers().stream()
                .filter(name -> !name.equals(Names.TRACKING))
                .forEach(finalizers::add);
        client.resource(pod).patch(MERGE, patch.toString());
    }

    /** It also shortens the grace of a pod that is already being deleted. */
    void delete(Pod pod, long graceS) {
        client.resource(pod).withGracePeriod(graceS).delete();
    }

    /** A template can change only until its Job first starts, so nothing that depends on the attempt goes into it. */
    private static void gate(Job job, ObjectNode template) {
        template.putObject("metadata")
                .putObject("labels")
                .put(Names.JOB_UID, job.getMetadata().getUid());
        ObjectNode spec = template.putObject("spec");
        putOthersGates(Jobs.template(job).getSchedulingGates(), spec);
        spec.withArrayProperty("schedulingGates").addObject().put("name", Names.GATE);
    }

    private static void putOthersGates(List<PodSchedulingGate> gates, ObjectNode spec) {
        var kept = spec.putArray("schedulingGates");
        gates.stream()
                .map(PodSchedulingGate::getName)
                .filter(name -> !name.equals(Names.GATE))
                .forEach(name -> kept.addObject().put("name", name));
    }

    private static ObjectNode patchOf(HasMetadata object) {
        ObjectNode patch = Json.STRICT.createObjectNode();
        patch.putObject("metadata").put("resourceVersion", object.getMetadata().getResourceVersion());
        return patch;
    }
}
