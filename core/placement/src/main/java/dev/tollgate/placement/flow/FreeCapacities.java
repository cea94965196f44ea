package dev.tollgate.placement.flow;

import dev.tollgate.model.Estate;
import dev.tollgate.placement.AvailableCapacity;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** The estate as it might be, for comparison with how it is. */
final class FreeCapacities {
    private FreeCapacities() {}

    /** Nothing runs, and everything works. */
    static AvailableCapacity asBuilt(Estate estate) {
        return new Empty(resource -> estate.resource(resource).capacity(), resource -> true);
    }

    /** Likewise, less what the room sets aside for other tenants. */
    static AvailableCapacity asBuilt(Estate estate, AvailableCapacity room) {
        return new Empty(resource -> estate.resource(resource).capacity() - room.setAside(resource), resource -> true);
    }

    /** Nothing runs, and what can be reached is healthy. */
    static AvailableCapacity asBuiltWithinReach(Estate estate, AvailableCapacity room) {
        return new Empty(asBuilt(estate, room)::capacity, room::reachable);
    }

    /** Nothing runs, and what is broken stays so. */
    static AvailableCapacity idle(AvailableCapacity room) {
        return new Empty(room::capacity, room::reachable);
    }

    /** What runs goes on, and what is unreachable comes back in full health. */
    static AvailableCapacity reconnected(Estate estate, AvailableCapacity room) {
        return new Reconnected(estate, room);
    }

    private record Empty(IntToLongFunction capacities, IntPredicate reach) implements AvailableCapacity {
        @Override
        public long capacity(int resource) {
            return capacities.applyAsLong(resource);
        }

        @Override
        public long used(int resource) {
            return 0;
        }

        @Override
        public long free(int resource) {
            return capacity(resource);
        }

        @Override
        public boolean reachable(int resource) {
            return reach.test(resource);
        }
    }

    private record Reconnected(Estate estate, AvailableCapacity room) implements AvailableCapacity {
        @Override
        public long capacity(int resource) {
            return room.reachable(resource)
                    ? room.capacity(resource)
                    : estate.resource(resource).capacity();
        }

        @Override
        public long used(int resource) {
            return room.used(resource);
        }

        @Override
        public long free(int resource) {
            return room.reachable(resource) ? room.free(resource) : Math.max(0, capacity(resource) - used(resource));
        }

        @Override
        public boolean reachable(int resource) {
            return true;
        }
    }
}
