package dev.tollgate.kubernetes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.tollgate.formats.Documents;
import dev.tollgate.formats.Json;
import dev.tollgate.model.Holder;
import dev.tollgate.model.Input;
import dev.tollgate.model.InvalidInputException;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Query;
import io.fabric8.kubernetes.api.model.PodSpec;
import io.fabric8.kubernetes.api.model.batch.v1.Job;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a Job asks for in one attempt. Every copy of the controller makes the same of the same Job.
 *
 * @param query its ID lacks the suffix of its home, and ends in a digest, so an edited Job never meets its old query
 */
record JobQuery(Query query, int pods, PodSize pod) {
    /** With a holder's name, a query that an operator cancels keeps its room until the pods have gone. */
    static final String HOLDER = "kubernetes";

    private static final String BUILT_IN = "kubernetes.io/job-controller";
    private static final int MAX_WAIT_S = 3600;
    private static final List<String> ANNOTATIONS =
            List.of("duration-s", "inputs", "value", "finish-within-s", "preemptible", "result-site", "max-usd");

    /** An input as a Job gives it. The cores are the pods'. */
    record Data(
            @Nullable String name,
            @Nullable List<String> sites,
            @Nullable Double gb,
            @Nullable Double outputGb,
            @Nullable List<String> allowedSites) {}

    /** Throws an {@link InvalidInputException} that names the annotation or field of the Job. */
    static JobQuery of(Job job, JobState state, Settings settings, boolean countsMemory) {
        Map<String, String> annotations = annotationsOf(job);
        checkSpec(job);
        PodSize pod = PodSize.of(Jobs.template(job)).max(requireNonNullElse(state.leastPod(), PodSize.NONE));
        if (pod.millicores() == 0) {
            throw new InvalidInputException(
                    "spec.template.spec.containers", "request no cpu. Set resources.requests.cpu.");
        }
        int pods = Jobs.podsAtOnce(job);
        Map<String, Double> resources = new HashMap<>();
        resources.put(NamedResources.MEMORY_GB, countsMemory ? pod.memoryBytes() / 1e9 * pods : 0);
        resources.put("gpus", (double) pod.gpus() * pods);
        List<String> sites = sitesOf(job, settings);
        Double durationS = number(annotations, "duration-s");
        if (durationS == null) {
            throw annotation("duration-s", "is required. Give the planned running time in seconds.");
        }
        List<Input> inputs = inputs(annotations.get("inputs"), sites, pod.millicores() / 1e3 * pods, resources);
        Timing timing = Timing.of(job, settings);
        checkLease(timing);
        Query.Builder builder = Query.builder(state.idPrefix(job), durationS, inputs)
                .tenant(job.getMetadata().getNamespace())
                .labels(Map.of(Holder.LABEL, HOLDER, "job", job.getMetadata().getName()))
                .value(requireNonNullElse(number(annotations, "value"), 1.0))
                .finishWithinS(number(annotations, "finish-within-s"))
                .preemptible(isPreemptible(annotations))
                .resultSite(annotations.get("result-site"))
                .maxUsd(number(annotations, "max-usd"))
                .computeSites(sites)
                .singleSite(true)
                .canSlow(false)
                .maxWaitS(MAX_WAIT_S)
                .leaseS((double) timing.leaseS());
        Query query = after(state.queuedAfterS(), built(builder));
        String digest = UUID.nameUUIDFromBytes(Json.bytes(query)).toString().substring(0, 8);
        return new JobQuery(query.withId(query.id() + digest), pods, pod);
    }

    /** Where its data is, so that the cell which owns the likeliest room decides. */
    String homeSite() {
        List<String> copies = query.inputs().get(0).sites();
        return copies.get(Math.floorMod(query.labels().getOrDefault("job", "").hashCode(), copies.size()));
    }

    /** Tollgate counts a deadline from when it was asked, which may be long after the attempt began. */
    boolean isOverdue(JobState state, long ageS) {
        Double withinS = query.finishWithinS();
        return withinS != null && ageS - state.queuedAfterS() + query.durationS() > withinS;
    }

    /** A deadline counts from the Job's creation, however often it is queued. */
    private static Query after(long spentS, Query query) {
        Double withinS = query.finishWithinS();
        if (withinS != null && withinS - spentS < query.durationS()) {
            throw annotation("finish-within-s", "can no longer be met. Raise or remove it, or delete the Job.");
        }
        return withinS == null ? query : query.withFinishWithinS(withinS - spentS);
    }

    private static Query built(Query.Builder builder) {
        try {
            return builder.build();
        } catch (InvalidInputException fault) {
            String name = fault.field().replace('_', '-');
            throw ANNOTATIONS.contains(name) ? annotation(name, fault.problem()) : fault;
        }
    }

    private static Map<String, String> annotationsOf(Job job) {
        Map<String, String> own = new HashMap<>();
        job.getMetadata().getAnnotations().forEach((key, value) -> {
            if (key.startsWith(Names.PREFIX) && !key.equals(Names.STATE)) {
                String name = key.substring(Names.PREFIX.length());
                if (!ANNOTATIONS.contains(name)) {
                    throw annotation(
                            name,
                            name.equals("tenant")
                                    ? "cannot be set. A Job's tenant is its namespace."
                                    : "is unknown. Use one of: " + String.join(", ", ANNOTATIONS) + ".");
                }
                own.put(name, value);
            }
        });
        return own;
    }

    private static void checkSpec(Job job) {
        PodSpec template = Jobs.template(job);
        if (!Jobs.isSuspended(job) || (Jobs.hasEverStarted(job) && !Jobs.isGated(template))) {
            throw new InvalidInputException(
                    "spec.suspend", "was false without an admission. Create the Job anew, with suspend: true.");
        }
        if (template.getNodeName() != null && !template.getNodeName().isEmpty()) {
            throw new InvalidInputException("spec.template.spec.nodeName", "cannot be set. Use a nodeSelector.");
        }
        if (!requireNonNullElse(job.getSpec().getManagedBy(), BUILT_IN).equals(BUILT_IN)) {
            throw new InvalidInputException("spec.managedBy", "cannot be set. Kubernetes itself must run the Job.");
        }
        if (Jobs.podsAtOnce(job) < 1) {
            throw new InvalidInputException("spec.parallelism", "is 0. The Job is queued once you raise it.");
        }
    }

    private static void checkLease(Timing timing) {
        if (timing.graceS() > Query.MAX_LEASE_S || timing.leaseS() > Query.MAX_LEASE_S) {
            throw new InvalidInputException(
                    timing.deletionS() > timing.graceS()
                            ? "spec.parallelism"
                            : "spec.template.spec.terminationGracePeriodSeconds",
                    "would need a lease of over a day. Lower it.");
        }
    }

    private static List<String> sitesOf(Job job, Settings settings) {
        String chosen = Jobs.template(job).getNodeSelector().get(Names.SITE);
        if (chosen != null && !settings.sites().contains(chosen)) {
            throw new InvalidInputException(
                    "spec.template.spec.nodeSelector",
                    "names the site '" + chosen + "'. Use one of: " + String.join(", ", settings.sites()) + ".");
        }
        return chosen == null ? settings.sites() : List.of(chosen);
    }

    /** All of a Job runs at one site, so its first input can stand for all of its work. */
    private static List<Input> inputs(
            @Nullable String text, List<String> sites, double cores, Map<String, Double> resources) {
        Input work;
        try {
            work = Input.of(sites, 0, cores).withResources(resources);
        } catch (InvalidInputException fault) {
            throw new InvalidInputException("spec.template.spec.containers", "request too much: " + fault.getMessage());
        }
        if (text == null) {
            return List.of(work);
        }
        List<Input> inputs = new ArrayList<>();
        for (Data data : parse(text)) {
            try {
                inputs.add(input(data, inputs.isEmpty() ? work : Input.of(sites, 0, 0)));
            } catch (InvalidInputException fault) {
                throw fault.within(Names.PREFIX + "inputs[" + inputs.size() + "]");
            }
        }
        return inputs;
    }

    private static Data[] parse(String text) {
        try {
            return Documents.parse(text.getBytes(UTF_8), Data[].class);
        } catch (InvalidInputException fault) {
            throw annotation(
                    "inputs" + fault.field(), fault.problem() + " Write a list, such as [{sites: [fra], gb: 40}].");
        }
    }

    private static Input input(@Nullable Data data, Input work) {
        if (data == null || data.sites() == null || data.gb() == null) {
            throw new InvalidInputException("", "needs sites and gb, as in {sites: [fra], gb: 40}.");
        }
        return new Input(
                requireNonNullElse(data.name(), ""),
                data.sites(),
                data.gb(),
                work.cores(),
                requireNonNullElse(data.outputGb(), 0.0),
                false,
                null,
                data.allowedSites(),
                null,
                work.resources());
    }

    private static @Nullable Double number(Map<String, String> annotations, String name) {
        String text = annotations.get(name);
        if (text == null) {
            return null;
        }
        if (!text.matches("\\s*-?\\d{1,20}(\\.\\d{1,20})?([eE][-+]?\\d{1,2})?\\s*")) {
            throw annotation(name, "is not a number. Write one with no unit, such as \"600\".");
        }
        return new BigDecimal(text.strip()).doubleValue();
    }

    private static boolean isPreemptible(Map<String, String> annotations) {
        String text = annotations.getOrDefault("preemptible", "false");
        if (!text.equals("true") && !text.equals("false")) {
            throw annotation("preemptible", "must be \"true\" or \"false\".");
        }
        return text.equals("true");
    }

    private static InvalidInputException annotation(String name, String problem) {
        return new InvalidInputException(Names.PREFIX + name, problem);
    }
}
