package dev.tollgate.admission.scheduling;

import dev.tollgate.model.Estate;
import dev.tollgate.model.NamedResources;
import dev.tollgate.model.Query;
import dev.tollgate.model.Resource;
import dev.tollgate.placement.AvailableCapacity;

/**
 * The room for a query that runs on spare cores and links, and holds named resources. Those cannot be taken back from work
 * that is slowed or paused, so it reserves them as any query does: out of what is free, and at their price.
 *
 * @param spare gives the cores and links, which have no price
 * @param reservable gives the named resources
 */
record SpareAndResources(Estate estate, AvailableCapacity spare, AvailableCapacity reservable)
        implements AvailableCapacity {

    static AvailableCapacity of(Query query, Estate estate, AvailableCapacity spare, AvailableCapacity reservable) {
        return NamedResources.areAskedBy(query) ? new SpareAndResources(estate, spare, reservable) : spare;
    }

    @Override
    public long capacity(int resource) {
        return sourceOf(resource).capacity(resource);
    }

    @Override
    public long used(int resource) {
        return sourceOf(resource).used(resource);
    }

    @Override
    public long ownUse(int resource) {
        return sourceOf(resource).ownUse(resource);
    }

    @Override
    public long free(int resource) {
        return sourceOf(resource).free(resource);
    }

    @Override
    public long unpriced(int resource) {
        return isNamed(resource) ? 0 : capacity(resource);
    }

    @Override
    public long kbpsLeft() {
        return spare.kbpsLeft();
    }

    @Override
    public long microUsdLeft() {
        return spare.microUsdLeft();
    }

    @Override
    public boolean reachable(int resource) {
        return sourceOf(resource).reachable(resource);
    }

    private AvailableCapacity sourceOf(int resource) {
        return isNamed(resource) ? reservable : spare;
    }

    private boolean isNamed(int resource) {
        return estate.resource(resource).kind() == Resource.Kind.NAMED;
    }
}
