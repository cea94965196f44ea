package dev.tollgate.benchmarks.scale;

import dev.tollgate.admission.Tracer.Phase;
import java.util.EnumMap;
import java.util.Map;

/** Nanoseconds of a leader's thread, by phase. */
final class PhaseTimes {
    private final Map<Phase, double[]> nanos = new EnumMap<>(Phase.class);

    void add(Phase phase, double more) {
        nanos.computeIfAbsent(phase, unused -> new double[1])[0] += more;
    }

    void addAll(PhaseTimes other, double scale) {
        other.nanos.forEach((phase, time) -> add(phase, scale * time[0]));
    }

    double of(Phase phase) {
        return nanos.getOrDefault(phase, new double[1])[0];
    }

    void clear() {
        nanos.values().forEach(time -> time[0] = 0);
    }
}
