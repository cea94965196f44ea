package dev.tollgate.pricing;

import static dev.tollgate.pricing.Pressure.SIGNALS;

import java.util.Arrays;

/**
 * The difference between two {@link PressureReport}s, as a report of only the resources that have changed. Every rate
 * fades all the time, but most of a cell's rates are a small part of what sets the price, and so seldom move it.
 */
final class PressureChanges {
    /** A rate is told again once it is out by this share of all cells' together. */
    private static final double TOLERANCE = 0.01;

    private static final double[] ZEROS = new double[SIGNALS];

    private final int[] resources;
    private final double[] rates;
    private int count;

    private PressureChanges(PressureReport one, PressureReport other) {
        resources = new int[one.resources().length + other.resources().length];
        rates = new double[resources.length * SIGNALS];
    }

    /**
     * What must be told of the present report to a cell that has the earlier one. A resource that is gone has rates of 0.
     *
     * @param remote the other cells' rates, in units of which so many make one of the reports'
     */
    static PressureReport between(PressureReport told, PressureReport present, Pressure remote, double remoteUnits) {
        PressureChanges changes = new PressureChanges(told, present);
        forEach(told, present, (resource, before, beforeAt, now, nowAt) -> {
            double[] latest = nowAt < 0 ? ZEROS : now;
            for (int signal = 0; signal < SIGNALS; signal++) {
                double rate = latest[Math.max(0, nowAt) + signal];
                double error = Math.abs(rate - (beforeAt < 0 ? 0 : before[beforeAt + signal]));
                if (error > TOLERANCE * (rate + remote.rate(resource, signal) / remoteUnits)) {
                    changes.add(resource, latest, Math.max(0, nowAt));
                    return;
                }
            }
        });
        return changes.report(present.usualValue());
    }

    static PressureReport applied(PressureReport changes, PressureReport earlier) {
        PressureChanges whole = new PressureChanges(earlier, changes);
        forEach(earlier, changes, (resource, before, beforeAt, now, nowAt) -> {
            if (nowAt < 0) {
                whole.add(resource, before, beforeAt);
            } else if (!Arrays.equals(now, nowAt, nowAt + SIGNALS, ZEROS, 0, SIGNALS)) {
                whole.add(resource, now, nowAt);
            }
        });
        return whole.report(changes.usualValue());
    }

    private interface Pair {
        /** Each place is where the resource's rates start, or negative if that report has none. */
        void accept(int resource, double[] before, int beforeAt, double[] now, int nowAt);
    }

    /** Both list their resources in order. */
    private static void forEach(PressureReport earlier, PressureReport later, Pair pair) {
        int[] before = earlier.resources();
        int[] now = later.resources();
        for (int one = 0, other = 0; one < before.length || other < now.length; ) {
            boolean inBefore = one < before.length && (other == now.length || before[one] <= now[other]);
            boolean inNow = other < now.length && (one == before.length || now[other] <= before[one]);
            int resource = inBefore ? before[one] : now[other];
            pair.accept(
                    resource,
                    earlier.rates(),
                    inBefore ? SIGNALS * one++ : -1,
                    later.rates(),
                    inNow ? SIGNALS * other++ : -1);
        }
    }

    private void add(int resource, double[] figures, int at) {
        System.arraycopy(figures, at, rates, count * SIGNALS, SIGNALS);
        resources[count++] = resource;
    }

    private PressureReport report(double usualValue) {
        return new PressureReport(usualValue, Arrays.copyOf(resources, count), Arrays.copyOf(rates, count * SIGNALS));
    }
}
