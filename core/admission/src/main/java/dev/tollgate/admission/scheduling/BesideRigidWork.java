package dev.tollgate.admission.scheduling;

import dev.tollgate.admission.state.Room;
import dev.tollgate.ledger.Claims;
import dev.tollgate.placement.AvailableCapacity;

/**
 * The room that can be reserved without stopping any preemptible work, at the usual prices.
 *
 * @param usable the same room, with the tenant's limits
 */
record BesideRigidWork(Room room, AvailableCapacity usable) implements AvailableCapacity {
    static boolean isDisplacedBy(Claims claims, Room room) {
        for (int claim = 0; claim < claims.size(); claim++) {
            int resource = claims.resources()[claim];
            if (room.spareDemand().rigid(resource) > 0 && claims.amounts()[claim] > room.spareToShare(resource, null)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public long free(int resource) {
        return Math.min(usable.free(resource), room.spareToShare(resource, null));
    }

    @Override
    public long unpriced(int resource) {
        return Math.min(usable.unpriced(resource), free(resource));
    }

    @Override
    public long capacity(int resource) {
        return usable.capacity(resource);
    }

    @Override
    public long used(int resource) {
        return usable.used(resource);
    }

    @Override
    public long ownUse(int resource) {
        return usable.ownUse(resource);
    }

    @Override
    public long aboveFloors(int resource) {
        return usable.aboveFloors(resource);
    }

    @Override
    public long setAside(int resource) {
        return usable.setAside(resource);
    }

    @Override
    public boolean inUse(int resource) {
        return usable.inUse(resource);
    }

    @Override
    public long kbpsLeft() {
        return usable.kbpsLeft();
    }

    @Override
    public long microUsdLeft() {
        return usable.microUsdLeft();
    }

    @Override
    public boolean reachable(int resource) {
        return usable.reachable(resource);
    }
}
