package dev.tollgate.placement.flow;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One move of shares among columns. It goes on across the ends of segments for as long as the cost falls. */
final class Step {
    /** A rate this small, against the terms that it is the sum of, is a rounding error. */
    static final double NOISE = 1e-10;

    private final ResourceCosts market;
    private final Effort effort;
    private final List<Column> columns = new ArrayList<>();
    private final List<Curve> curves = new ArrayList<>();
    private @Nullable Column emptied;
    private @Nullable Curve pinned;

    Step(ResourceCosts market, Effort effort) {
        this.market = market;
        this.effort = effort;
    }

    /** Moves a share from one column to another at the rate. */
    void shift(Column from, Column to, double rate) {
        include(from, -rate);
        include(to, rate);
    }

    /** Goes as far as pays. Unless rounding has defeated it, one of {@link #emptied} and {@link #pinned} says why it stopped. */
    void take() {
        emptied = null;
        pinned = null;
        double slope = collectRates();
        Column first = firstToEmpty();
        if (first != null) {
            move(lengthUntil(first, slope));
        }
        for (Curve curve : curves) {
            curve.rate = 0;
            curve.grossRate = 0;
        }
        for (Column column : columns) {
            column.rate = 0;
        }
        curves.clear();
        columns.clear();
    }

    @Nullable
    Column emptied() {
        return emptied;
    }

    @Nullable
    Curve pinned() {
        return pinned;
    }

    private void include(Column column, double rate) {
        if (!columns.contains(column)) {
            columns.add(column);
        }
        double sum = column.rate + rate;
        column.rate = Math.abs(sum) < NOISE * Math.abs(rate) ? 0 : sum;
    }

    /** Returns how fast the total cost changes at first. */
    private double collectRates() {
        for (Column column : columns) {
            for (int entry = 0; entry < column.resources.length; entry++) {
                Curve curve = market.curve(column.resources[entry]);
                double rate = column.rate * column.amounts[entry];
                if (rate != 0 && curve.row == Curve.LOOSE) {
                    if (curve.grossRate == 0) {
                        curves.add(curve);
                    }
                    curve.rate += rate;
                    curve.grossRate += Math.abs(rate);
                }
            }
        }
        double slope = 0;
        for (Curve curve : curves) {
            if (Math.abs(curve.rate) < NOISE * curve.grossRate) {
                curve.rate = 0;
            }
            slope += curve.rate * curve.price;
        }
        return slope;
    }

    private @Nullable Column firstToEmpty() {
        Column first = null;
        for (Column column : columns) {
            if (column.rate < 0 && (first == null || column.share / -column.rate < first.share / -first.rate)) {
                first = column;
            }
        }
        return first;
    }

    private double lengthUntil(Column first, double slope) {
        double longest = first.share / -first.rate;
        while (true) {
            effort.spend(4L * curves.size());
            Curve next = null;
            double length = longest;
            for (Curve curve : curves) {
                double toEnd = lengthToEndOfSegment(curve);
                if (toEnd < length) {
                    length = toEnd;
                    next = curve;
                }
            }
            if (next == null) {
                emptied = first;
                return longest;
            }
            int beyond = next.segment + (next.rate > 0 ? 1 : -1);
            double jump = next.rate * (next.slope(beyond) - next.price);
            slope += jump;
            if (jump > 0 && slope >= -NOISE * jump) {
                next.segment = Math.min(next.segment, beyond);
                pinned = next;
                return Math.max(0, length);
            }
            next.segment = beyond;
            market.setPrice(next, next.slope(beyond));
        }
    }

    private static double lengthToEndOfSegment(Curve curve) {
        if (curve.rate > 0) {
            return (curve.end(curve.segment) - curve.load) / curve.rate;
        }
        return curve.rate < 0 && curve.segment > 0
                ? (curve.end(curve.segment - 1) - curve.load) / curve.rate
                : Double.POSITIVE_INFINITY;
    }

    private void move(double length) {
        for (Column column : columns) {
            column.share = Math.max(0, column.share + length * column.rate);
        }
        for (Curve curve : curves) {
            curve.load += length * curve.rate;
            market.noteLoaded(curve);
        }
        if (emptied != null) {
            emptied.share = 0;
        }
    }
}
