package dev.tollgate.pricing;

import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What the other cells have said of their pressure, and which of them have been told of this one's. */
final class Peers {
    private static final double[] NOTHING = {};

    private record Heard(PressureReport report, double atS) {}

    private final Map<Integer, Heard> heard = new TreeMap<>();
    private final BitSet told = new BitSet();
    private double[] news = NOTHING;

    void hear(int cell, PressureReport report, double nowS) {
        heard.put(cell, new Heard(report, nowS));
    }

    /** A silent cell's pressure fades as this one's would with no queries. */
    void sum(Pressure sum, UsualValue usualValue, double nowS) {
        sum.clear();
        for (Heard one : heard.values()) {
            sum.add(one.report, usualValue.multiple(one.report.usualValue()), nowS - one.atS);
        }
    }

    void haveNews() {
        told.clear();
        news = NOTHING;
    }

    /** Each cell is told once. If that is lost, the next news soon follows. */
    double[] newsFor(int cell, Supplier<double[]> writer) {
        if (told.get(cell)) {
            return NOTHING;
        }
        told.set(cell);
        news = news.length == 0 ? writer.get() : news;
        return news;
    }
}
