package dev.tollgate.pricing;

import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;

/**
 * What a floor pays for the room that far more urgent queries need at their peak. The share of their value that is shut out
 * is taken as the square of the share of that room which is gone.
 *
 * @param heldS for how many seconds of that value it pays
 */
record Toll(Peaks peaks, int upToClass, Levels levels, AvailableCapacity room, double heldS) implements Costs {
    @Override
    public double cost(int resource, double amount) {
        double wanted = peaks.wanted(upToClass, resource);
        long unpriced = wanted == 0 ? 0 : room.unpriced(resource);
        if (wanted == 0 || amount <= unpriced) {
            return 0;
        }
        double capacity = (double) room.capacity(resource);
        double kept = Math.min(wanted, capacity);
        double beyond = capacity * (1 - levels.fill(resource, room)) - kept;
        double before = Math.max(0, unpriced - beyond) / kept;
        double after = Math.max(0, amount - beyond) / kept;
        return heldS * peaks.valuePerS(upToClass, resource) * (after * after - before * before);
    }

    @Override
    public double usdWeight() {
        return 0;
    }
}
