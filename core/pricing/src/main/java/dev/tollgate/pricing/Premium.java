package dev.tollgate.pricing;

import dev.tollgate.placement.AvailableCapacity;
import dev.tollgate.placement.Costs;

/**
 * What a floor pays for the room that far more urgent queries need at their peak. The share of their value that is shut out
 * is taken as the square of the share of that room which is gone.
 *
 * @param paidS for how many seconds of that value it pays
 */
record Premium(Peaks peaks, int upToClass, Levels levels, AvailableCapacity room, double paidS) implements Costs {
    @Override
    public double cost(int resource, double amount) {
        double wanted = peaks.wanted(upToClass, resource);
        if (wanted == 0) {
            return 0;
        }
        double capacity = (double) room.capacity(resource);
        double kept = Math.max(1, Math.min(wanted, capacity));
        double open = capacity * (1 - levels.fill(resource, room)) - kept;
        double goneBefore = Math.max(0, (double) room.unpriced(resource) - open) / kept;
        double goneAfter = Math.max(goneBefore, (amount - open) / kept);
        return paidS * peaks.valuePerS(upToClass, resource) * (goneAfter * goneAfter - goneBefore * goneBefore);
    }

    @Override
    public double usdWeight() {
        return 0;
    }

    @Override
    public Costs following(AvailableCapacity other) {
        return new Premium(peaks, upToClass, levels, other, paidS);
    }
}
