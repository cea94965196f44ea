package dev.tollgate.placement.flow;

import dev.tollgate.model.Estate;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Resource;
import dev.tollgate.model.Site;
import dev.tollgate.placement.AvailableCapacity;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/** The estate as it might be, for comparison with how it is. */
public final class FreeCapacities {
    private FreeCapacities() {}

    /** Nothing runs, and everything works. */
    static AvailableCapacity asBuilt(Estate estate) {
        return new Empty(resource -> estate.resource(resource).capacity(), resource -> true, false);
    }

    /** Likewise, with no site draining, and less what the room sets aside for other tenants. */
    static AvailableCapacity asBuilt(Estate estate, AvailableCapacity room) {
        return asBuilt(estate, room, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** Likewise, for a tenant that has so much of its limits left. */
    public static AvailableCapacity asBuilt(Estate estate, AvailableCapacity room, long kbpsLeft, long microUsdLeft) {
        return new Empty(
                resource -> Math.max(0, builtCapacity(estate, resource) - room.setAside(resource)),
                resource -> true,
                true,
                kbpsLeft,
                microUsdLeft);
    }

    private static long builtCapacity(Estate estate, int index) {
        Resource resource = estate.resource(index);

        Site site = resource.isOnServers() ? estate.site(resource.from()) : null;
        if (site == null || site.state() != Site.State.DRAINING || !estate.isOpen(index)) {
            return resource.capacity();
        }
        String name = NamedResources.nameIn(resource.name());
        return name == null ? 1000L * site.servers() * site.coresPerServer() : site.thousandthsOf(name);
    }

    /** Nothing runs, and what can be reached is healthy. */
    static AvailableCapacity asBuiltWithinReach(Estate estate, AvailableCapacity room) {
        return new Empty(asBuilt(estate, room)::capacity, room::reachable, true);
    }

    /** Nothing runs, what is broken stays so, and so do the guarantees of other tenants. */
    static AvailableCapacity idle(AvailableCapacity room) {
        return new Empty(
                resource -> Math.max(0, room.capacity(resource) - room.setAside(resource)), room::reachable, false);
    }

    /** What runs goes on, and what is unreachable comes back in full health. */
    static AvailableCapacity reconnected(Estate estate, AvailableCapacity room) {
        return new Reconnected(estate, room);
    }

    private record Empty(
            IntToLongFunction capacities, IntPredicate reach, boolean drainsAreOver, long kbpsLeft, long microUsdLeft)
            implements AvailableCapacity {
        Empty(IntToLongFunction capacities, IntPredicate reach, boolean drainsAreOver) {
            this(capacities, reach, drainsAreOver, Long.MAX_VALUE, Long.MAX_VALUE);
        }

        @Override
        public long capacity(int resource) {
            return capacities.applyAsLong(resource);
        }

        @Override
        public long used(int resource) {
            return 0;
        }

        @Override
        public boolean isEmpty() {
            return true;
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
