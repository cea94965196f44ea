package dev.tollgate.pricing;

import dev.tollgate.placement.AvailableCapacity;
import java.util.ArrayList;
import java.util.List;

/** Every resource's {@link BurstCurve}. */
final class BurstCurves {
    private final Curves curves;
    private final List<BurstCurve> all = new ArrayList<>();

    BurstCurves(Curves curves) {
        this.curves = curves;
        amend();
    }

    void amend() {
        while (all.size() < curves.count()) {
            all.add(new BurstCurve(curves.get(all.size())));
        }
    }

    void noteCalm(AvailableCapacity room) {
        for (int resource = 0; resource < all.size(); resource++) {
            if (room.capacity(resource) > 0) {
                get(resource).calmFill = Curves.fill(resource, room);
            }
        }
    }

    void notePeaks(AvailableCapacity room) {
        for (int resource = 0; resource < all.size(); resource++) {
            if (room.capacity(resource) > 0) {
                get(resource).peakFill = Math.max(get(resource).peakFill, Curves.fill(resource, room));
            }
        }
    }

    void closeBurst(boolean mattered) {
        for (BurstCurve curve : all) {
            if (mattered && curves.scale().value() > 0) {
                curve.learnFromBurst(curves.scale().value());
            }
            curve.peakFill = 0;
        }
    }

    BurstCurve get(int resource) {
        return all.get(resource);
    }

    int count() {
        return all.size();
    }
}
