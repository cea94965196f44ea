package dev.tollgate.replay.baselines;

import dev.tollgate.model.Estate;
import dev.tollgate.replay.speeds.Needs;
import dev.tollgate.replay.speeds.Run;
import dev.tollgate.replay.speeds.Sharing;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Sets every speed afresh in each round, with a view of the whole estate. Its queries have no floor. */
final class CentralSharing implements Sharing {
    /** Amounts are by resource index. */
    interface Rule {
        /** The speed of a query that comes between rounds. */
        double startingSpeed(Needs needs, double[] free);

        /**
         * A speed for each query.
         *
         * @param runs in order of rank
         * @param room what is not reserved, which the rule may overwrite
         */
        double[] speeds(List<Run> runs, double[] room);
    }

    /** In millicores or kbit/s, so that rounding does not keep out a query that fits exactly. */
    private static final double ROUNDING = 1e-3;

    private final Rule rule;
    private final NavigableSet<Run> runs = new TreeSet<>(Run.BY_RANK);
    private final double[] unreserved;
    private double[] free;

    CentralSharing(Estate estate, Rule rule) {
        this.rule = rule;
        unreserved = IntStream.range(0, estate.resourceCount())
                .mapToDouble(resource -> estate.resource(resource).capacity() + ROUNDING)
                .toArray();
        free = unreserved.clone();
    }

    /** The highest speed that fits, from 0 to 1. */
    static double fittingSpeed(Needs needs, double[] free) {
        double speed = 1;
        for (int index = 0; index < needs.count(); index++) {
            if (needs.amount(index) > 0) {
                speed = Math.min(speed, free[needs.resource(index)] / (double) needs.amount(index));
            }
        }
        return Math.max(0, speed);
    }

    @Override
    public void reserve(Needs amounts) {
        boolean fits = fittingSpeed(amounts, free) == 1;
        amounts.addTo(unreserved, -1);
        amounts.addTo(free, -1);
        if (!fits) {
            setSpeeds();
        }
    }

    @Override
    public void release(Needs amounts) {
        amounts.addTo(unreserved, 1);
        amounts.addTo(free, 1);
    }

    @Override
    public void join(Run run) {
        runs.add(run);
        run.setSpeed(rule.startingSpeed(run.needs(), free));
        run.needs().addTo(free, -run.speed());
    }

    @Override
    public void leave(Run run) {
        runs.remove(run);
        run.needs().addTo(free, run.speed());
    }

    @Override
    public void shareOut() {
        new ArrayList<>(runs).forEach(Run::giveUpIfHopeless);
        setSpeeds();
    }

    private void setSpeeds() {
        List<Run> inOrder = new ArrayList<>(runs);
        double[] speeds = rule.speeds(inOrder, unreserved.clone());
        free = unreserved.clone();
        for (int place = 0; place < speeds.length; place++) {
            Run run = inOrder.get(place);
            run.needs().addTo(free, -speeds[place]);
            if (run.speed() != speeds[place]) {
                run.setSpeed(speeds[place]);
            }
        }
    }
}
