package dev.tollgate.admission.state;

import dev.tollgate.ledger.LedgerView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A copy of the room, which other threads can plan against while the leader goes on changing the original. */
public final class FrozenRoom implements Room {
    private final LedgerView ledger;
    private final ResourceState[] states;
    private final long[] aboveFloors;
    private final Map<Integer, List<ResourceState>> pools = new HashMap<>();

    public FrozenRoom(ResourceStates live) {
        ledger = live.ledger();
        states = live.freeze();
        aboveFloors = live.spareDemand().totals();
        live.pools()
                .forEach((site, ofSite) -> pools.put(
                        site, ofSite.stream().map(pool -> states[pool.index]).toList()));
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
        return pools.getOrDefault(site.index, List.of());
    }

    @Override
    public long aboveFloors(int resource) {
        return resource < aboveFloors.length ? aboveFloors[resource] : 0;
    }

    @Override
    public SpareDemand spareDemand() {
        throw new UnsupportedOperationException("Spare capacity is planned on the leader's own thread.");
    }
}
