package dev.tollgate.pricing;

import dev.tollgate.model.Query;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * How long queries really hold their reservations, by tenant, planned time and cores. A query pays for that time, so one that
 * misstates its duration gains nothing for long.
 */
final class RunTimes {
    private static final int MOST_KINDS = 20_000;
    /** Past this many running queries, the rest are not timed. */
    private static final int MOST_TIMED = 20_000;
    /** Planned times within about a sixth of each other are of one class. Cores tell apart those that all plan alike. */
    private static final double CLASSES_PER_E = 6;
    /** In place of a class: all the tenant's queries. */
    private static final int ANY = Integer.MAX_VALUE;

    private static final double SHORTEST_S = 1e-3;

    private record Kind(String tenant, int timeClass, int sizeClass) {
        static Kind of(Query query) {
            return new Kind(query.tenant(), (int) Math.round(CLASSES_PER_E * StrictMath.log(query.durationS())), (int)
                    StrictMath.log1p(query.cores()));
        }

        static Kind anyOf(Query query) {
            return new Kind(query.tenant(), ANY, ANY);
        }
    }

    /** A sum in which older samples fade. */
    private static final class Mean {
        double sum;
        double count;
    }

    private static final class Run {
        final Query query;
        final double startS;
        double overdueAtS;

        Run(Query query, double startS, double overdueAtS) {
            this.query = query;
            this.startS = startS;
            this.overdueAtS = overdueAtS;
        }
    }

    private final Tuning tuning;
    private final Map<String, Run> running = new HashMap<>();
    /** Real over planned time. For {@link #ANY} it is the logarithm, so that one odd plan does not taint the others. */
    private final Map<Kind, Mean> ratios = new LinkedHashMap<>();

    RunTimes(Tuning tuning) {
        this.tuning = tuning;
    }

    /** Changes nothing, so planners may call it side by side. */
    double expectedS(Query query) {
        double tenantRatio = StrictMath.exp(mean(Kind.anyOf(query), 0));
        return query.durationS() * mean(Kind.of(query), tenantRatio);
    }

    void started(Query query, double nowS) {
        if (running.size() < MOST_TIMED) {
            running.put(query.id(), new Run(query, nowS, nowS + tuning.overdueMultiple() * expectedS(query)));
        }
    }

    void ended(Query query, double nowS) {
        Run run = running.remove(query.id());
        if (run != null) {
            learn(run, nowS);
        }
    }

    /** A tenant whose queries never end would otherwise never be found out. */
    void learnFromOverdue(double nowS) {
        for (Run run : running.values()) {
            if (nowS > run.overdueAtS) {
                run.overdueAtS = run.startS + tuning.overdueMultiple() * (nowS - run.startS);
                if (nowS - run.startS > expectedS(run.query)) {
                    learn(run, nowS);
                }
            }
        }
    }

    private void learn(Run run, double nowS) {
        Query query = run.query;
        double realS = Math.max(SHORTEST_S, nowS - run.startS);
        // One run can at most double what is expected of its kind.
        double cappedS = Math.min(realS, tuning.runMemoryQueries() * expectedS(query));
        add(Kind.of(query), cappedS / query.durationS());
        add(Kind.anyOf(query), StrictMath.log(cappedS / query.durationS()));
    }

    private double mean(Kind kind, double prior) {
        Mean mean = ratios.get(kind);
        double weight = tuning.planWeightQueries();
        return mean == null ? prior : (mean.sum + weight * prior) / (mean.count + weight);
    }

    /** The kind that has gone longest without a sample is forgotten first. */
    private void add(Kind kind, double sample) {
        Mean known = ratios.remove(kind);
        Mean mean = known == null ? new Mean() : known;
        double kept = 1 - 1 / tuning.runMemoryQueries();
        mean.sum = kept * mean.sum + sample;
        mean.count = kept * mean.count + 1;
        ratios.put(kind, mean);
        if (ratios.size() > MOST_KINDS) {
            ratios.remove(ratios.keySet().iterator().next());
        }
    }
}
