package dev.tollgate.analysis.report;

import static java.util.Objects.requireNonNull;

import dev.tollgate.model.Estate;
import dev.tollgate.model.Placement;
import dev.tollgate.model.Resource;
import dev.tollgate.model.TraceLine;
import dev.tollgate.replay.speeds.Needs;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How much of each site and link is in use, whether it is reserved or spare. Samples would miss what runs between them. */
final class Fills {
    /** A query whose floor is under 1. */
    private static final class Paced {
        final Needs needs;
        final Needs named;
        final double admittedS;
        double speed;
        double sinceS;
        int slowedBy = Estate.NONE;

        Paced(Needs needs, Needs named, double sinceS) {
            this.named = named;
            admittedS = sinceS;
            this.needs = needs;
            this.sinceS = sinceS;
        }
    }

    private final Estate estate;
    private final Periods periods;
    private final double[][] means;
    private final Load[] atFullSpeed;
    private final double[] pacedUse;
    private final Map<String, Paced> paced = new HashMap<>();

    Fills(Estate estate, Periods periods) {
        this.estate = estate;
        this.periods = periods;
        means = new double[estate.resourceCount()][periods.count()];
        atFullSpeed = new Load[estate.resourceCount()];
        Arrays.setAll(atFullSpeed, resource -> new Load());
        pacedUse = new double[estate.resourceCount()];
    }

    void admitted(TraceLine line, Placement placement, double atS) {
        Needs needs = new Needs(placement.needs(line.query()), estate);
        if (placement.floor() < 1) {
            paced.put(line.query().id(), new Paced(needs, Needs.named(placement, estate), atS));
            return;
        }
        addToMeans(Needs.named(placement, estate), 1, atS, atS + line.runsS());
        addAtFullSpeed(needs, 1, atS, atS + line.runsS());
    }

    /** The replay itself tells when a query ends whose floor is under 1. */
    void endEarly(Holdings.Holding replaced, double atS) {
        if (replaced.placement().floor() == 1) {
            Needs needs = new Needs(replaced.placement().needs(replaced.line().query()), estate);
            addAtFullSpeed(needs, -1, atS, replaced.untilS());
            addToMeans(Needs.named(replaced.placement(), estate), -1, atS, replaced.untilS());
        }
    }

    private void addAtFullSpeed(Needs needs, int sign, double fromS, double untilS) {
        addToMeans(needs, sign, fromS, untilS);
        for (int index = 0; index < needs.count(); index++) {
            atFullSpeed[needs.resource(index)].add(fromS, untilS, sign * needs.amount(index));
        }
    }

    void speedChanged(TraceLine line, double speed, double atS) {
        Paced run = requireNonNull(paced.get(line.query().id()));
        setSpeed(run, speed, atS);
        if (speed < 1) {
            run.slowedBy = fullest(run.needs, atS);
        }
    }

    /** Returns what last held the query back, or null if it always had full speed. */
    @Nullable
    Resource ended(TraceLine line, double atS) {
        Paced run = paced.remove(line.query().id());
        if (run == null) {
            return null;
        }
        setSpeed(run, 0, atS);
        addToMeans(run.named, 1, run.admittedS, atS);
        return run.slowedBy == Estate.NONE ? null : estate.resource(run.slowedBy);
    }

    /** By period, as shares of the capacity. */
    double[] meansOf(int resource) {
        return means[resource];
    }

    private void setSpeed(Paced run, double speed, double atS) {
        addToMeans(run.needs, run.speed, run.sinceS, atS);
        run.needs.addTo(pacedUse, speed - run.speed);
        run.speed = speed;
        run.sinceS = atS;
    }

    /** That which has least room for the query, for its need. */
    private int fullest(Needs needs, double atS) {
        int fullest = Estate.NONE;
        double least = Double.POSITIVE_INFINITY;
        for (int index = 0; index < needs.count(); index++) {
            int resource = needs.resource(index);
            double free = (double) (estate.resource(resource).capacity() - atFullSpeed[resource].at(atS))
                    - pacedUse[resource];
            double room = free / (double) Math.max(1, needs.amount(index));
            if (room < least) {
                least = room;
                fullest = resource;
            }
        }
        return fullest;
    }

    private void addToMeans(Needs needs, double speed, double fromS, double untilS) {
        for (int period = periods.indexOf(fromS); speed != 0 && period <= periods.indexOf(untilS); period++) {
            double part = speed * periods.shareOf(period, fromS, untilS);
            for (int index = 0; index < needs.count(); index++) {
                int resource = needs.resource(index);
                long capacity = Math.max(1, estate.resource(resource).capacity());
                means[resource][period] += part * needs.amount(index) / capacity;
            }
        }
    }
}
