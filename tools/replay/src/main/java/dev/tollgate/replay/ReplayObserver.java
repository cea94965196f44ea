package dev.tollgate.replay;

import dev.tollgate.model.CapacityView;
import dev.tollgate.model.Decision;
import dev.tollgate.model.TraceLine;

/** Follows a replay. Times are the trace's own. */
public interface ReplayObserver {
    ReplayObserver NONE = new ReplayObserver() {};

    /** Called once for each query, in order of {@code atS}, the time at which the decision became durable. */
    default void decided(TraceLine line, Decision decision, double atS) {}

    /** How often {@link #sampled} is called; 0 for never. */
    default double samplePeriodS() {
        return 0;
    }

    /** What is reserved, and each owner's prices. */
    default void sampled(double atS, CapacityView view) {}
}
