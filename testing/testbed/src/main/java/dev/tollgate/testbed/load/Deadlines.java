package dev.tollgate.testbed.load;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Input;
import dev.tollgate.model.Query;
import dev.tollgate.model.Topology;
import dev.tollgate.model.TraceLine;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Judges each query that has a deadline, by the rule that a replay is scored with. */
public final class Deadlines {
    /** For the decision, and for a floor to take effect. */
    private static final double GRACE_S = 1;

    /** How a query's part in the load ended. */
    enum Ending {
        FINISHED,
        REFUSED,
        GAVE_UP,
        FAILED,
        /** Its replacement is judged in its place. */
        REPLACED,
        /** The load ended first. */
        STOPPED
    }

    /** Null unless a tenant has a default deadline. */
    private final @Nullable Estate estate;

    private final Map<String, Long> outcomes = new TreeMap<>();
    private long queries;
    private double value;
    private double missedValue;
    private double missedWithFloorValue;
    private double openValue;
    private double work;
    private double onTimeWork;
    private double openWork;

    Deadlines(Topology topology) {
        boolean defaults = topology.tenants().stream().anyMatch(tenant -> tenant.defaultDeadline() != null);
        estate = defaults ? Estate.of(topology) : null;
    }

    /** From its arrival. A query that needs longer than its deadline even at full speed is on time if it had full speed. */
    public static double allowedS(TraceLine line, double finishWithinS) {
        return Math.max(finishWithinS, line.runsS()) + GRACE_S;
    }

    /** The load's clients say that a query can slow, unless the trace says otherwise. */
    @Nullable
    Double finishWithinS(Query query) {
        return estate == null
                ? query.finishWithinS()
                : estate.rulesOf(query.tenant())
                        .finishWithinS(query.canSlow() == null ? query.withCanSlow(true) : query);
    }

    /** Called once for each query of the load. {@code tookS} counts from when it was due to be sent. */
    void judge(TraceLine line, Ending ending, double floor, double tookS) {
        Double finishWithinS = finishWithinS(line.query());
        if (finishWithinS != null && ending != Ending.REPLACED) {
            count(line, ending, floor, tookS > allowedS(line, finishWithinS));
        }
    }

    synchronized @Nullable DeadlineReport report() {
        return queries == 0
                ? null
                : new DeadlineReport(
                        queries,
                        new TreeMap<>(outcomes),
                        percent(missedValue, value),
                        percent(missedWithFloorValue, value),
                        percent(openValue, value),
                        percent(onTimeWork, work),
                        percent(openWork, work));
    }

    private synchronized void count(TraceLine line, Ending ending, double floor, boolean overdue) {
        double itsValue = line.query().value();
        double itsWork = line.runsS()
                * line.query().inputs().stream().mapToDouble(Input::cores).sum();
        queries++;
        value += itsValue;
        work += itsWork;
        String outcome;
        if (ending == Ending.FINISHED && !overdue) {
            outcome = "on_time";
            onTimeWork += itsWork;
        } else if (ending == Ending.STOPPED && !overdue) {
            outcome = "not_yet_due";
            openValue += itsValue;
            openWork += itsWork;
        } else {
            boolean late = ending == Ending.FINISHED || ending == Ending.STOPPED;
            outcome = late ? "late" : ending.name().toLowerCase(Locale.ROOT);
            missedValue += itsValue;
            missedWithFloorValue += floor > 0 ? itsValue : 0;
        }
        outcomes.merge(outcome, 1L, Long::sum);
    }

    private static double percent(double part, double whole) {
        return whole == 0 ? 0 : 100 * part / whole;
    }
}
