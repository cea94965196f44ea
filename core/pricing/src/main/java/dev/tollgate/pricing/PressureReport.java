package dev.tollgate.pricing;

import java.nio.DoubleBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One cell's own {@link Pressure}, as it tells the other cells and its next leader.
 *
 * @param usualValue the unit of the rates
 * @param resources those that have any
 * @param rates by those resources, and then by {@link Signal}
 */
record PressureReport(double usualValue, int[] resources, double[] rates) {
    static final PressureReport EMPTY = new PressureReport(0, new int[0], new double[0]);

    /** The first figure. No gossip or note of the first release starts with it. */
    private static final double FORMAT = -1;

    private static final int HEADER = 2;
    private static final int PER_RESOURCE = 1 + Pressure.SIGNALS;
    /** Far above any real figure, and far below where a sum or product could overflow. */
    private static final double LARGEST = 1e15;

    /** Null if the figures are of another release or policy, or are not sound. */
    static @Nullable PressureReport read(double[] figures, int resourceCount) {
        if (figures.length < HEADER || figures[0] != FORMAT || (figures.length - HEADER) % PER_RESOURCE != 0) {
            return null;
        }
        int[] resources = new int[(figures.length - HEADER) / PER_RESOURCE];
        for (int at = 1; at < figures.length; at++) {
            if (!(figures[at] >= 0 && figures[at] <= LARGEST)) {
                return null;
            }
        }
        for (int line = 0; line < resources.length; line++) {
            resources[line] = (int) figures[HEADER + line];
            if (resources[line] >= resourceCount) {
                return null;
            }
        }
        return new PressureReport(
                figures[1], resources, Arrays.copyOfRange(figures, HEADER + resources.length, figures.length));
    }

    double[] write() {
        DoubleBuffer out = DoubleBuffer.allocate(HEADER + resources.length * PER_RESOURCE);
        out.put(FORMAT).put(usualValue);
        for (int resource : resources) {
            out.put(resource);
        }
        return out.put(rates).array();
    }
}
