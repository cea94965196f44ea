package dev.tollgate.pricing;

import dev.tollgate.model.Query;
import java.util.HashMap;
import java.util.Map;

/**
 * How long queries really hold their reservations, by tenant, planned time and cores. A query pays for that time, so one that
 * misstates its duration gains nothing for long.
 */
final class RunTimes {
    /** One tenant can have about a quarter of them. */
    private static final int MOST_KINDS = 20_000;
    /** Past this many running queries, the rest are not timed. */
    private static final int MOST_TIMED = 20_000;
    /** Of the queries that start in a second, this many are all timed, of as many more every second one, and so on. */
    private static final int ALL_TIMED_IN_A_SECOND = 2000;
    /** Planned times within about a sixth of each other are of one class. Cores tell apart those that all plan alike. */
    private static final double CLASSES_PER_E = 6;
    /** More than any query's cores come to. */
    private static final int SIZE_CLASSES = 32;

    private static final double SHORTEST_S = 1e-3;

    /** A holder starts after its admission, and its completion takes a while to come. */
    private static final double REPORT_LAG_S = 1;

    /** A sum in which older samples fade. */
    private final class Mean {
        double sum;
        double count;

        void add(double sample) {
            double kept = 1 - 1 / tuning.runMemoryQueries();
            sum = kept * sum + sample;
            count = kept * count + 1;
        }

        double from(double prior) {
            return (sum + tuning.planWeightQueries() * prior) / (count + tuning.planWeightQueries());
        }
    }

    /** One tenant's real times over its planned ones. */
    private final class Ratios {
        final Map<Integer, Mean> byKind = new HashMap<>();
        /** Over all kinds. It is of logarithms, so that one odd plan does not taint the others. */
        final Mean logarithms = new Mean();

        double usual = 1;

        double of(int kind) {
            Mean mean = byKind.get(kind);
            return mean == null ? usual : mean.from(usual);
        }

        void add(int kind, double ratio) {
            Mean mean = byKind.get(kind);
            if (mean == null) {
                mean = new Mean();
                byKind.put(kind, mean);
                kinds++;
            }
            mean.add(ratio);
            logarithms.add(StrictMath.log(ratio));
            usual = StrictMath.exp(logarithms.from(0));
        }
    }

    private static final class Run {
        final Query query;
        final int kind;
        final double floor;
        final double startS;
        double overdueAfterS;
        double reportedS = Double.NaN;
        boolean cutShort;

        Run(Query query, int kind, double floor, double startS, double overdueAfterS) {
            this.query = query;
            this.kind = kind;
            this.floor = floor;
            this.startS = startS;
            this.overdueAfterS = overdueAfterS;
        }

        /** It is infinite for a query on spare alone. */
        double overdueAtS() {
            return startS + overdueAfterS / floor;
        }

        /** What it has had, at full speed. That is no less than its floor gave it, but for a query's first moments. */
        double doneS(double nowS) {
            double atFloorS = floor * (nowS - startS);
            return Double.isNaN(reportedS) ? atFloorS : Math.max(reportedS, atFloorS - REPORT_LAG_S);
        }

        /**
         * What it needed, at full speed. A floor that went unused was not needed: if it counted, each late run would raise
         * the next one's floor. A holder that reports too little only lowers its own floors, and pays for what it had.
         */
        double neededS(double nowS) {
            return Double.isNaN(reportedS) ? doneS(nowS) : reportedS;
        }
    }

    private final Tuning tuning;
    private final Overruns overruns;
    private final Map<String, Run> running = new HashMap<>();
    private final ByTenant<Ratios> ratios = new ByTenant<>(Ratios::new);
    /** Of all tenants together, or more. */
    private int kinds;
    /** No running query is overdue before this. */
    private double overdueAtS = Double.POSITIVE_INFINITY;

    private long second;
    private int startedInSecond;

    RunTimes(Tuning tuning, Overruns overruns) {
        this.overruns = overruns;
        this.tuning = tuning;
    }

    /** Changes nothing, so planners may call it side by side. */
    double expectedS(Query query) {
        return expectedS(query, kindOf(query));
    }

    void started(Query query, double floor, double nowS) {
        if (query.replaces() != null) {
            cutShort(query.replaces());
        }
        if (isSampled(nowS) && running.size() < MOST_TIMED) {
            int kind = kindOf(query);
            Run run = new Run(query, kind, floor, nowS, tuning.overdueMultiple() * expectedS(query, kind));
            running.put(query.id(), run);
            overdueAtS = Math.min(overdueAtS, run.overdueAtS());
        }
    }

    /** Timing every query would take a tenth of a busy leader's thread, and teach no more than a sample does. */
    private boolean isSampled(double nowS) {
        if (second != (long) nowS) {
            second = (long) nowS;
            startedInSecond = 0;
        }
        int earlier = startedInSecond++;
        return earlier % (1 + earlier / ALL_TIMED_IN_A_SECOND) == 0;
    }

    void cutShort(String id) {
        Run run = running.get(id);
        if (run != null) {
            run.cutShort = true;
        }
    }

    void reported(String id, double fullSpeedS) {
        Run run = running.get(id);
        if (run != null) {
            run.reportedS = fullSpeedS;
        }
    }

    /** A query on spare alone that gave up, or does not report, says nothing of how long it needed. */
    void ended(Query query, double nowS) {
        Run run = running.remove(query.id());
        if (run != null && (run.floor > 0 || !Double.isNaN(run.reportedS))) {
            learn(run, nowS);
            if (!run.cutShort) {
                learnOverrun(run, run.neededS(nowS) / query.durationS());
            }
        }
    }

    private void learnOverrun(Run run, double ratio) {
        if (Double.isNaN(run.reportedS)) {
            overruns.addUnreported(run.query.tenant(), ratio, run.floor == 1);
        } else {
            overruns.add(run.query.tenant(), ratio);
        }
    }

    /** A tenant whose queries never end would otherwise never be found out. */
    void learnFromOverdue(double nowS) {
        if (nowS < overdueAtS) {
            return;
        }
        overdueAtS = Double.POSITIVE_INFINITY;
        for (Run run : running.values()) {
            double doneS = run.doneS(nowS);
            if (doneS > run.overdueAfterS) {
                run.overdueAfterS = tuning.overdueMultiple() * doneS;
                if (doneS > expectedS(run.query, run.kind)) {
                    learn(run, nowS);
                }
            }
            overdueAtS = Math.min(overdueAtS, run.overdueAtS());
        }
    }

    private double expectedS(Query query, int kind) {
        Ratios known = ratios.get(query.tenant());
        return query.durationS() * (known == null ? 1 : known.of(kind));
    }

    private void learn(Run run, double nowS) {
        Ratios own = ratios.forUpdate(run.query.tenant());
        double ratio = Math.max(SHORTEST_S, run.doneS(nowS)) / run.query.durationS();
        // One run can at most double what is expected of its kind.
        own.add(run.kind, Math.min(ratio, tuning.runMemoryQueries() * own.of(run.kind)));
        while (kinds > MOST_KINDS) {
            ratios.forgetStalerHalf();
            kinds = ratios.all().stream().mapToInt(left -> left.byKind.size()).sum();
        }
    }

    private static int kindOf(Query query) {
        int timeClass = (int) Math.round(CLASSES_PER_E * StrictMath.log(query.durationS()));
        return SIZE_CLASSES * timeClass + (int) StrictMath.log(1 + query.cores());
    }
}
