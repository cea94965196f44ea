package dev.tollgate.benchmarks.planner;

import dev.tollgate.model.Estate;
import dev.tollgate.placement.AvailableCapacity;

/** A room that changes only when it is told to. */
record EstateSnapshot(long[] capacities, long[] uses, long[] frees, boolean[] reach) implements AvailableCapacity {
    static EstateSnapshot of(Estate estate, AvailableCapacity room) {
        EstateSnapshot copy = idle(estate);
        for (int resource = 0; resource < estate.resourceCount(); resource++) {
            copy.capacities[resource] = room.capacity(resource);
            copy.uses[resource] = room.used(resource);
            copy.frees[resource] = room.free(resource);
            copy.reach[resource] = room.reachable(resource);
        }
        return copy;
    }

    static EstateSnapshot idle(Estate estate) {
        int count = estate.resourceCount();
        EstateSnapshot idle = new EstateSnapshot(new long[count], new long[count], new long[count], new boolean[count]);
        for (int resource = 0; resource < count; resource++) {
            idle.capacities[resource] = estate.resource(resource).capacity();
            idle.reach[resource] = true;
            idle.fill(resource, 0);
        }
        return idle;
    }

    /** For setting one up. */
    void fill(int resource, double share) {
        use(resource, Math.round(share * capacities[resource]) - uses[resource]);
    }

    void use(int resource, long more) {
        uses[resource] += more;
        frees[resource] = Math.max(0, capacities[resource] - uses[resource]);
    }

    @Override
    public long capacity(int resource) {
        return capacities[resource];
    }

    @Override
    public long used(int resource) {
        return uses[resource];
    }

    @Override
    public long free(int resource) {
        return frees[resource];
    }

    @Override
    public boolean reachable(int resource) {
        return reach[resource];
    }
}
