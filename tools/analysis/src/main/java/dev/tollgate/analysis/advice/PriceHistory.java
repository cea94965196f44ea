package dev.tollgate.analysis.advice;

import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Estate;
import java.util.ArrayList;
import java.util.List;

/** The prices and the free capacity that one replay went through. */
final class PriceHistory {
    /** About 30 MB. */
    private static final int MOST_FIGURES = 4_000_000;

    private static final int MOST_SAMPLES = 5000;

    /** By resource index: the price of holding one millicore or kbit/s for a second, and how many are free. */
    record Moment(double atS, float[] prices, float[] free) {}

    private final Estate estate;
    private final double periodS;
    private final List<Moment> moments = new ArrayList<>();

    PriceHistory(Estate estate, double spanS) {
        this.estate = estate;
        periodS = Math.max(0.5, spanS / Math.min(MOST_SAMPLES, MOST_FIGURES / estate.resourceCount()));
        Moment idle = new Moment(Double.NEGATIVE_INFINITY, figures(), figures());
        for (int resource = 0; resource < estate.resourceCount(); resource++) {
            idle.free()[resource] = (float) estate.resource(resource).capacity();
        }
        moments.add(idle);
    }

    double periodS() {
        return periodS;
    }

    void add(double atS, CapacityView view) {
        Moment moment = new Moment(atS, figures(), figures());
        for (CapacityView.ResourceView one : view.resources()) {
            int resource = estate.resourceIndex(one.name());
            if (one.capacity() > 0 && Double.isFinite(one.price())) {
                moment.prices()[resource] = (float) (one.price() / one.capacity());
                moment.free()[resource] = (float) Math.max(0, one.capacity() - one.reserved());
            }
        }
        moments.add(moment);
    }

    Moment idle() {
        return moments.get(0);
    }

    /** The last that was sampled by then. */
    Moment at(double atS) {
        int low = 0;
        for (int high = moments.size(); high - low > 1; ) {
            int middle = (low + high) >>> 1;
            if (moments.get(middle).atS() <= atS) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return moments.get(low);
    }

    double[] meanPrices() {
        double[] means = new double[estate.resourceCount()];
        for (Moment moment : moments) {
            for (int resource = 0; resource < means.length; resource++) {
                means[resource] += moment.prices()[resource] / moments.size();
            }
        }
        return means;
    }

    private float[] figures() {
        return new float[estate.resourceCount()];
    }
}
