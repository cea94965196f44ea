package dev.tollgate.pricing;

import java.util.Arrays;

/** Every {@link Signal} of every resource, in usual values a second. Those of several cells add up. */
final class Pressure {
    static final int SIGNALS = Signal.values().length;

    /** Less than this is dropped, which keeps gossip short and the arithmetic clear of subnormal numbers. */
    private static final double NEGLIGIBLE = 1e-7;

    private final Tuning tuning;
    private double[] rates = {};

    Pressure(Tuning tuning) {
        this.tuning = tuning;
    }

    int resources() {
        return rates.length / SIGNALS;
    }

    /** An estate only grows, and its resources keep their indexes. */
    void resize(int resources) {
        rates = Arrays.copyOf(rates, resources * SIGNALS);
    }

    double rate(int resource, Signal signal) {
        return rate(resource, signal.place);
    }

    double rate(int resource, int place) {
        return rates[resource * SIGNALS + place];
    }

    void add(int resource, Signal signal, double value) {
        rates[resource * SIGNALS + signal.place] += value / signal.memoryS(tuning);
    }

    /** Adds a report's rates as they would be now, had no query come since. */
    void add(PressureReport report, double weight, double ageS) {
        double[] kept = keptAfter(ageS);
        for (int line = 0; line < report.resources().length; line++) {
            for (int signal = 0; signal < SIGNALS; signal++) {
                rates[report.resources()[line] * SIGNALS + signal] +=
                        weight * kept[signal] * report.rates()[line * SIGNALS + signal];
            }
        }
    }

    void fade(double elapsedS) {
        double[] kept = keptAfter(elapsedS);
        for (int index = 0; index < rates.length; index++) {
            rates[index] = rates[index] < NEGLIGIBLE ? 0 : rates[index] * kept[index % SIGNALS];
        }
    }

    void clear() {
        Arrays.fill(rates, 0);
    }

    /** Its unit is the mean value, which tells another cell how much these queries have counted for. */
    PressureReport report(UsualValue usualValue) {
        int[] resources = new int[resources()];
        double[] some = new double[rates.length];
        int count = 0;
        for (int resource = 0; resource < resources.length; resource++) {
            double sum = 0;
            for (int signal = 0; signal < SIGNALS; signal++) {
                sum += rates[resource * SIGNALS + signal];
            }
            if (sum > 0) {
                for (int signal = 0; signal < SIGNALS; signal++) {
                    some[count * SIGNALS + signal] = rates[resource * SIGNALS + signal] / usualValue.meanMultiple();
                }
                resources[count++] = resource;
            }
        }
        return new PressureReport(
                usualValue.mean(), Arrays.copyOf(resources, count), Arrays.copyOf(some, count * SIGNALS));
    }

    private double[] keptAfter(double seconds) {
        double[] kept = new double[SIGNALS];
        for (Signal signal : Signal.values()) {
            kept[signal.place] = StrictMath.exp(-seconds / signal.memoryS(tuning));
        }
        return kept;
    }
}
