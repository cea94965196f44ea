package dev.tollgate.kubernetes;

import static java.util.Objects.requireNonNullElse;

import io.fabric8.kubernetes.api.model.Container;
import io.fabric8.kubernetes.api.model.PodSpec;
import io.fabric8.kubernetes.api.model.Quantity;
import io.fabric8.kubernetes.api.model.ResourceRequirements;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one pod takes of a node, counted as Kubernetes's scheduler counts it. */
record PodSize(long millicores, long memoryBytes, long gpus) {
    static final PodSize NONE = new PodSize(0, 0, 0);

    /** Far over any query's limit, and small enough to add up. */
    private static final BigDecimal MOST = BigDecimal.valueOf(1L << 52);

    static PodSize of(PodSpec pod) {
        PodSize sidecars = NONE;
        PodSize whileStarting = NONE;
        for (Container init : pod.getInitContainers()) {
            PodSize withThis = sidecars.plus(of(init.getResources()));
            whileStarting = whileStarting.max(withThis);
            sidecars = "Always".equals(init.getRestartPolicy()) ? withThis : sidecars;
        }
        PodSize whileRunning = sidecars;
        for (Container container : pod.getContainers()) {
            whileRunning = whileRunning.plus(of(container.getResources()));
        }
        return whileRunning.max(whileStarting).withOwn(pod.getResources()).plus(of(pod.getOverhead()));
    }

    PodSize max(PodSize other) {
        return new PodSize(
                Math.max(millicores, other.millicores),
                Math.max(memoryBytes, other.memoryBytes),
                Math.max(gpus, other.gpus));
    }

    boolean covers(PodSize other) {
        return max(other).equals(this);
    }

    private PodSize plus(PodSize other) {
        return new PodSize(millicores + other.millicores, memoryBytes + other.memoryBytes, gpus + other.gpus);
    }

    /** A pod's own request replaces its containers' sum. Its own limit counts only where they ask for nothing. */
    private PodSize withOwn(@Nullable ResourceRequirements own) {
        if (own == null) {
            return this;
        }
        PodSize limits = of(own.getLimits());
        return of(own.getRequests())
                .max(new PodSize(
                        millicores > 0 || own.getRequests().containsKey("cpu") ? millicores : limits.millicores,
                        memoryBytes > 0 || own.getRequests().containsKey("memory") ? memoryBytes : limits.memoryBytes,
                        gpus));
    }

    /** A limit stands for a missing request. */
    private static PodSize of(@Nullable ResourceRequirements resources) {
        Map<String, Quantity> asked = new HashMap<>();
        if (resources != null) {
            asked.putAll(resources.getLimits());
            asked.putAll(resources.getRequests());
        }
        return of(asked);
    }

    private static PodSize of(@Nullable Map<String, Quantity> given) {
        Map<String, Quantity> amounts = requireNonNullElse(given, Map.of());
        return new PodSize(
                sum(amounts, "cpu"::equals, 1000),
                sum(amounts, "memory"::equals, 1),
                sum(amounts, name -> name.endsWith("/gpu"), 1));
    }

    private static long sum(Map<String, Quantity> amounts, Predicate<String> names, int perUnit) {
        return amounts.entrySet().stream()
                .filter(entry -> names.test(entry.getKey()))
                .map(entry -> entry.getValue().getNumericalAmount().multiply(BigDecimal.valueOf(perUnit)))
                .reduce(BigDecimal.ZERO, BigDecimal::add)
                .min(MOST)
                .setScale(0, RoundingMode.CEILING)
                .longValue();
    }
}
