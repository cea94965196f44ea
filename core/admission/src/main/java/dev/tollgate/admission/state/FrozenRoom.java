package dev.tollgate.admission.state;

import dev.tollgate.ledger.LedgerView;
import dev.tollgate.placement.AvailableCapacity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A copy of the room, which other threads can plan against while the leader goes on changing the original. */
public final class FrozenRoom implements Room {
    private final LedgerView ledger;
    private final ResourceState[] states;
    private final FrozenDemand demand;

    /** By site, worked out on demand. Threads that race here write the same figure. */
    private final @Nullable Long[] overdrafts;

    public FrozenRoom(ResourceStates live) {
        ledger = live.ledger();
        states = live.freeze();
        demand = live.spareDemand().freeze();
        overdrafts = new Long[live.estate().siteCount()];
    }

    @Override
    public LedgerView ledger() {
        return ledger;
    }

    @Override
    public int count() {
        return states.length;
    }

    @Override
    public ResourceState get(int resource) {
        return states[resource];
    }

    @Override
    public List<ResourceState> poolsOf(ResourceState site) {
        return Copies.of(site.pools, this);
    }

    @Override
    public long overdraftOf(ResourceState site) {
        Long known = overdrafts[site.resource().from()];
        if (known == null) {
            known = Room.super.overdraftOf(site);
            overdrafts[site.resource().from()] = known;
        }
        return known;
    }

    @Override
    public long aboveFloors(int resource) {
        return demand.total(resource);
    }

    /** The spare that better ranks leave. Unlike {@link UnpricedRoom#atRank}, it has nothing of a tenant's rights. */
    public AvailableCapacity spareAtRank(AvailableCapacity limited, double rank) {
        return new UnpricedRoom(
                limited, resource -> capacity(resource) - states[resource].idle() + demand.takenBefore(resource, rank));
    }

    @Override
    public SpareDemand spareDemand() {
        throw new UnsupportedOperationException("Tenants' rights to spare are known only on the leader's own thread.");
    }
}
