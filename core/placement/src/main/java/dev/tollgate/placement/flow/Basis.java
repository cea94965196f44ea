package dev.tollgate.placement.flow;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shares inputs among known columns by the simplex method for piecewise linear costs. Each input has a key column that
 * takes whatever its others leave. Each further column in use is balanced by one resource whose load is pinned to the
 * end of a segment, so the matrix is only as large as the number of splits: for most queries it is empty.
 */
final class Basis {
    /** A gain this small, against the prices that it is the difference of, is a rounding error. */
    static final double NOISE = 1e-11;

    private final ResourceCosts market;
    private final Effort effort;
    private final Step step;
    private final Factors factors = new Factors();
    private final List<Column> keys = new ArrayList<>();
    private final List<Column> extras = new ArrayList<>();
    private final List<Curve> pins = new ArrayList<>();
    private double[] vector = new double[8];
    private int cursor;
    /** Differences between prices for one unit that are smaller than this are ignored. */
    private double priceNoise;

    Basis(ResourceCosts market, Effort effort) {
        this.market = market;
        this.effort = effort;
        step = new Step(market, effort);
    }

    /** Starts with each input wholly in one column. The market must already carry those loads. */
    void start(Column[] firstColumns) {
        keys.clear();
        extras.clear();
        pins.clear();
        cursor = 0;
        priceNoise = 0;
        for (Column column : firstColumns) {
            column.share = 1;
            column.basic = true;
            keys.add(column);
        }
    }

    /** What the input pays at present prices, which is the same in each of its columns in use. */
    double priceOf(int input) {
        return market.priceOf(keys.get(input));
    }

    /** Finds the best shares among the columns. False if it had to stop first; the shares are valid even so. */
    boolean optimize(List<Column> columns) {
        while (!effort.isSpent()) {
            if (!releasePin() && !enterColumn(columns)) {
                return true;
            }
            step.take();
            if (!exchange() || !reprice()) {
                return false;
            }
        }
        return false;
    }

    /** Whether any of the columns is cheaper by more than a rounding error. */
    boolean canImprove(List<Column> columns) {
        return nextCheaper(columns) != null;
    }

    /** Prepares a step that frees the resource whose dual value lies farthest outside the slopes on its two sides. */
    private boolean releasePin() {
        Curve worst = null;
        double worstGain = 0;
        for (Curve pin : pins) {
            double gain = Math.max(pin.price - pin.slope(pin.segment + 1), pin.slope(pin.segment) - pin.price);
            if (gain > worstGain && gain > priceNoise) {
                worst = pin;
                worstGain = gain;
            }
        }
        if (worst == null) {
            return false;
        }
        boolean upward = worst.price > worst.slope(worst.segment + 1);
        Arrays.fill(vector, 0, pins.size(), 0);
        vector[worst.row] = upward ? 1 : -1;
        shiftExtras(1);
        pins.remove(worst.row);
        worst.row = Curve.LOOSE;
        worst.segment += upward ? 1 : 0;
        market.setPrice(worst, worst.slope(worst.segment));
        return true;
    }

    /** Prepares a step into the next column that is cheaper than what its input pays. */
    private boolean enterColumn(List<Column> columns) {
        Column entering = nextCheaper(columns);
        if (entering == null) {
            return false;
        }
        Column key = keys.get(entering.input);
        Arrays.fill(vector, 0, pins.size(), 0);
        addPinned(key, 1);
        addPinned(entering, -1);
        shiftExtras(size(entering));
        step.shift(key, entering, 1);
        entering.basic = true;
        extras.add(entering);
        return true;
    }

    private @Nullable Column nextCheaper(List<Column> columns) {
        for (int tried = 0; tried < columns.size(); tried++) {
            cursor = cursor < columns.size() ? cursor : 0;
            Column column = columns.get(cursor);
            if (!column.basic) {
                effort.spend(4L * column.resources.length);
                double paid = priceOf(column.input);
                if (market.priceOf(column) < paid - NOISE * Math.abs(paid) - priceNoise * size(column)) {
                    return column;
                }
            }
            cursor++;
        }
        return null;
    }

    /** Moves the extra columns so that the pinned loads change by what the vector holds. */
    private void shiftExtras(double scale) {
        factors.solve(vector);
        for (int index = 0; index < extras.size(); index++) {
            scale = Math.max(scale, Math.abs(vector[index]) * size(extras.get(index)));
        }
        for (int index = 0; index < extras.size(); index++) {
            Column extra = extras.get(index);
            if (Math.abs(vector[index]) * size(extra) > 1e-13 * scale) {
                step.shift(keys.get(extra.input), extra, vector[index]);
            }
        }
    }

    private static double size(Column column) {
        double size = 0;
        for (double amount : column.amounts) {
            size += amount;
        }
        return size;
    }

    private void addPinned(Column column, double sign) {
        for (int entry = 0; entry < column.resources.length; entry++) {
            int row = market.curve(column.resources[entry]).row;
            if (row != Curve.LOOSE) {
                vector[row] += sign * column.amounts[entry];
            }
        }
    }

    /** Takes whatever stopped the step out of the basis. */
    private boolean exchange() {
        Column emptied = step.emptied();
        Curve pinned = step.pinned();
        if (pinned != null) {
            pins.add(pinned);
        } else if (emptied != null) {
            emptied.basic = false;
            if (!extras.remove(emptied)) {
                promoteExtraOf(emptied.input);
            }
        }
        return pins.size() == extras.size();
    }

    private void promoteExtraOf(int input) {
        for (int index = 0; index < extras.size(); index++) {
            if (extras.get(index).input == input) {
                keys.set(input, extras.remove(index));
                return;
            }
        }
    }

    /** Gives the pinned resources the prices at which all the columns in use of an input cost the same. */
    private boolean reprice() {
        int size = pins.size();
        if (vector.length <= size) {
            vector = new double[2 * size];
        }
        for (int row = 0; row < size; row++) {
            pins.get(row).row = row;
        }
        factors.clear(size);
        priceNoise = 0;
        for (int index = 0; index < size; index++) {
            Column extra = extras.get(index);
            vector[index] = enterInMatrix(keys.get(extra.input), index, -1) - enterInMatrix(extra, index, 1);
        }
        effort.spend(40L + 40L * size);
        if (!factors.factor(effort)) {
            return false;
        }
        factors.solveTransposed(vector);
        for (int row = 0; row < size; row++) {
            market.setPrice(pins.get(row), vector[row]);
            notePrice(vector[row]);
        }
        if (!market.fits()) {
            // Saving cost is wasted work until the flow fits.
            priceNoise = Math.max(priceNoise, 1e-9 * market.penalty());
        }
        return true;
    }

    private void notePrice(double price) {
        priceNoise = Math.max(priceNoise, 1e-13 * Math.abs(price));
    }

    /** Returns the price of the column's resources that are not pinned. */
    private double enterInMatrix(Column column, int index, double sign) {
        double price = 0;
        for (int entry = 0; entry < column.resources.length; entry++) {
            Curve curve = market.curve(column.resources[entry]);
            if (curve.row == Curve.LOOSE) {
                price += column.amounts[entry] * curve.price;
                notePrice(curve.price);
            } else {
                factors.add(curve.row, index, sign * column.amounts[entry]);
            }
        }
        return price;
    }
}
